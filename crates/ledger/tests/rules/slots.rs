//! When the archive's slots pass from node to node. How they are dealt is tested with the archive.

use ledgerline_ledger::*;

use crate::fixture::*;

const NODES: u32 = 8;
/// A quarter of the epoch.
const HOUR_MS: u64 = EPOCH_MS / 4;

fn archiving() -> Log {
    let mut log = Log::founded(NODES, 0);
    log.state.begin_slots();
    log.go_round();
    log
}

fn counts(log: &Log, nodes: u32) -> Vec<usize> {
    assert!(log.state.survives_encoding());
    (0..nodes).map(|node| log.state.slots().of(&key("node", node).public()).count()).collect()
}

#[test]
fn a_network_without_an_archive_has_no_slots_and_one_with_spends_3_kb_on_them() {
    let mut log = Log::founded(NODES, 0);
    log.epoch_of(0..NODES);
    log.wait(HOUR_MS);
    assert!(log.state.slots().owners().is_empty());
    let before = borsh::object_length(&log.state).unwrap();
    log.state.begin_slots();
    log.go_round();
    assert_eq!(counts(&log, NODES), [128; 8]);
    assert!(borsh::object_length(&log.state).unwrap() - before < 3000);
}

#[test]
fn a_leavers_slots_pass_on_in_the_same_block() {
    let mut log = archiving();
    log.ask_to_leave(7);
    log.end_block_of(0);
    assert_eq!((counts(&log, NODES)[7], counts(&log, NODES).iter().sum()), (0, SLOTS));
}

#[test]
fn an_absent_owner_keeps_its_slots_for_an_hour_and_gets_no_more() {
    let mut log = archiving();
    log.epoch_of(0..7);
    log.ask_to_leave(6);
    log.wait(HOUR_MS - 1);
    assert_eq!(counts(&log, NODES)[6..], [0, 128]);
    log.wait(HOUR_MS / 4);
    assert_eq!((counts(&log, NODES)[7], counts(&log, NODES).iter().sum()), (0, SLOTS));
}

#[test]
fn absent_owners_of_over_an_eighth_of_the_slots_lose_them_at_the_draw() {
    let mut log = archiving();
    log.epoch_of(0..6);
    log.end_block_of(0);
    assert_eq!((&counts(&log, NODES)[6..], counts(&log, NODES).iter().sum()), (&[0, 0][..], SLOTS));
}

#[test]
fn whoever_silences_most_nodes_is_not_given_their_slots() {
    let mut log = archiving();
    log.epoch_of(0..2);
    assert!(matches!(log.state.draw(), Draw::Inquorate { .. }));
    (0..8).for_each(|_| log.wait(HOUR_MS));
    assert_eq!(counts(&log, NODES), [128; 8]);
}

#[test]
fn a_newcomer_is_given_32_slots_an_hour_without_any_registration() {
    let mut log = archiving();
    log.apply(&log.join(NODES, 0)).unwrap();
    let quarters = [(); 9].map(|()| {
        log.wait(HOUR_MS / 4);
        counts(&log, NODES + 1)[8]
    });
    assert_eq!(quarters, [32, 32, 32, 32, 64, 64, 64, 64, 96]);
}

#[test]
fn a_node_that_is_short_of_disk_sheds_slots_and_may_say_so_once_in_each_registration() {
    let mut log = archiving();
    let say = |log: &mut Log, node, slots| {
        let room = SlotRoom { registration: log.state.registration(), slots };
        log.apply(&Entry::SlotRoom(Signed::new(&log.network, &key("node", node), room))).map(drop)
    };
    let outcomes = [(0, 100), (0, 0), (NODES, 0)].map(|(node, slots)| say(&mut log, node, slots));
    assert_eq!(outcomes, [Ok(()), Err(Rejection::Repeated), Err(Rejection::NotAMember)]);
    log.wait(HOUR_MS);
    assert_eq!(counts(&log, NODES)[0], 100);
    log.epoch_of(0..NODES);
    say(&mut log, 0, SLOTS as u16).unwrap();
    log.wait(HOUR_MS);
    assert_eq!(counts(&log, NODES), [128; 8]);
}
