//! Other nodes' posts that wait to be checked.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ledgerline_committee::PublicKey;
use ledgerline_council::MAX_ENTRY_BYTES;
use ledgerline_sharing::Digest;

/// The bytes that may wait: one node's, and all.
const OF_ONE: usize = 2 * MAX_ENTRY_BYTES;
const OF_ALL: usize = 16 * MAX_ENTRY_BYTES;
/// What a post counts beyond its length.
const OVERHEAD: usize = 1 << 10;

pub struct Backlog<T> {
    /// Somebody is working off each of these.
    queues: BTreeMap<PublicKey, Queue<T>>,
    bytes: usize,
}

struct Queue<T> {
    posts: VecDeque<(Digest, usize, T)>,
    names: BTreeSet<Digest>,
    bytes: usize,
}

/// What has become of a post.
#[derive(Debug, PartialEq, Eq)]
pub enum Joined<T> {
    /// It has begun a queue, which the caller must work off.
    First,
    Behind,
    /// Its sender has a copy waiting, or too much. An honest one will post it again.
    Dropped,
    /// Others have used up the room.
    NoRoom(T),
}

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), bytes: 0 }
    }
}

impl<T> Backlog<T> {
    /// A copy in another node's queue counts for nothing, since that may be a liar's long one.
    pub fn join(&mut self, from: PublicKey, name: Digest, length: usize, post: T) -> Joined<T> {
        let size = length + OVERHEAD;
        let joined = match self.queues.get(&from) {
            Some(queue) if queue.names.contains(&name) || queue.bytes + size > OF_ONE => return Joined::Dropped,
            _ if self.bytes + size > OF_ALL => return Joined::NoRoom(post),
            Some(_) => Joined::Behind,
            None => Joined::First,
        };
        let new = Queue { posts: VecDeque::new(), names: BTreeSet::new(), bytes: 0 };
        let queue = self.queues.entry(from).or_insert(new);
        queue.posts.push_back((name, size, post));
        queue.names.insert(name);
        queue.bytes += size;
        self.bytes += size;
        joined
    }

    /// A node's next post. If it has none, its queue ends.
    pub fn next(&mut self, from: &PublicKey) -> Option<T> {
        let queue = self.queues.get_mut(from)?;
        let Some((name, size, post)) = queue.posts.pop_front() else {
            self.queues.remove(from);
            return None;
        };
        queue.names.remove(&name);
        queue.bytes -= size;
        self.bytes -= size;
        Some(post)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn post(backlog: &mut Backlog<u8>, from: u8, post: u8, length: usize) -> Joined<u8> {
        backlog.join(PublicKey([from; 32]), Digest::of("post", &post), length, post)
    }

    #[test]
    fn copies_are_checked_once_and_a_queue_that_is_worked_off_leaves_nothing() {
        let mut backlog = Backlog::default();
        let joined = [1, 1, 2, 1].map(|number| post(&mut backlog, 0, number, 500));
        assert_eq!(joined, [Joined::First, Joined::Dropped, Joined::Behind, Joined::Dropped]);
        assert_eq!([(); 3].map(|()| backlog.next(&PublicKey([0; 32]))), [Some(1), Some(2), None]);
        assert_eq!((backlog.bytes, post(&mut backlog, 0, 1, 500)), (0, Joined::First));
    }

    #[test]
    fn floods_take_bounded_room_and_have_no_other_nodes_post_dropped() {
        let mut backlog = Backlog::default();
        (1..=100).for_each(|from| (0..9).for_each(|number| _ = post(&mut backlog, from, number, 500_000)));
        assert!(backlog.bytes <= OF_ALL);
        assert_eq!(post(&mut backlog, 0, 0, 500_000), Joined::NoRoom(0));
    }
}
