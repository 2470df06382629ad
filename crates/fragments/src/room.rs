//! Telling the log when this node is short of disk, so that it is given no more slots than it can keep.

use ledgerline_ledger::archive::Catalogued;
use ledgerline_ledger::{Entry, SLOTS, Signed, SlotRoom};
use tokio::time::sleep;

use crate::Fragments;
use crate::serving::LEAST_ROOM;

pub(crate) async fn run(fragments: &Fragments) {
    let node = &fragments.node;
    loop {
        let (current, id) = (node.caught_up().await, node.id());
        let (mut objects, mut bytes) = (0, 0);
        for partition in current.state.partitions() {
            let Some(table) = partition.archive().table() else { continue };
            let all = fragments.catalogues.of(node.follower(), partition, table).await.unwrap_or_default();
            // Both halves of a split list the objects of the whole.
            for object in all.iter().filter(|object| object.scope.partition == partition.id) {
                (objects, bytes) = (objects + 1, bytes + fragment_bytes(object));
            }
        }
        if let Some(free) = node.free_bytes().ok().filter(|_| objects > 0) {
            let free = if node.ailments.disk_fails() { 0 } else { free.saturating_sub(LEAST_ROOM) };
            // Its seats may need the other half.
            let room = ((fragments.count() as u64 * (bytes / objects)).saturating_add(free) / 2 / bytes) as usize;
            if let Some(slots) = word(room, current.state.slots().of(&id).count(), current.state.slot_room(&id)) {
                let word = SlotRoom { registration: current.state.registration(), slots: slots as u16 };
                _ = node.submit(&Entry::SlotRoom(Signed::new(node.network(), &node.keys().signing, word))).await;
            }
        }
        sleep(fragments.hour() / 2).await;
    }
}

/// A row takes about 68 bytes with its part of the listings, headers and paths, and a file some part of a block more.
fn fragment_bytes(object: &Catalogued) -> u64 {
    object.rows * 68 / 256 + 4096
}

/// What a node should say that has room for so many slots, owns so many, and has last said so many. Ample room is no news.
fn word(room: usize, owned: usize, said: usize) -> Option<usize> {
    let room = if room >= 4 * (owned + 1) { SLOTS } else { room.min(SLOTS) };
    let is_news = 8 * room < 7 * said || room > 2 * said || (room == SLOTS && said < SLOTS);
    is_news.then_some(room)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_speaks_when_its_room_nears_what_it_owns_and_again_only_after_a_large_change() {
        assert_eq!([900, 12, 11, 0].map(|room| word(room, 2, SLOTS)), [None, None, Some(11), Some(0)]);
        assert_eq!(
            [85, 90, 200, 201, 404].map(|room| word(room, 100, 100)),
            [Some(85), None, None, Some(201), Some(SLOTS)]
        );
    }
}
