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

/// Five of 32 groups lie. All their nodes miss a registration, and so does an honest one. Returns its slots, before and after.
fn liars_stay_away(nodes: u32) -> (usize, usize) {
    let mut charter = charter(nodes, 0);
    charter.groups = (0..32).map(|group| key("group", group).public()).collect();
    let (network, grouping) = (Network::new(charter).unwrap(), |node| node % 32);
    let mut log = Log { network, grouping, ..Log::empty(4, 0) }.filled();
    log.state.begin_slots();
    log.go_round();
    let (honest, lies) = (31, |node: &u32| (8..13).contains(&(node % 32)));
    let of_liars =
        |log: &Log| (0..nodes).zip(counts(log, nodes)).filter(|it| lies(&it.0)).map(|it| it.1).sum::<usize>();
    let before = counts(&log, nodes)[honest as usize];
    assert!(of_liars(&log) > SLOTS / 8);
    log.epoch_of((0..nodes).filter(|node| !lies(node) && *node != honest));
    log.end_block_of(0);
    assert_eq!(of_liars(&log), 0);
    (before, counts(&log, nodes)[honest as usize])
}

#[test]
fn liars_who_stay_away_lose_their_own_slots_and_not_an_honest_absentees() {
    assert_eq!(liars_stay_away(64), (16, 16));
}

#[test]
fn an_owner_that_dies_without_a_seat_is_missed_within_an_hour_however_long_the_epoch() {
    const REAL_HOUR_MS: u64 = 3_600_000;
    let mut charter = charter(NODES, 0);
    charter.parameters.epoch_ms = 24 * REAL_HOUR_MS;
    let [mut log, mut without_archive] = [charter.clone(), charter].map(Log::founded_on);
    log.state.begin_slots();
    let is_seated = |node| log.state.seats_of(key("node", node).public()).next().is_some();
    let dead = (0..NODES).rfind(|&node| !is_seated(node)).unwrap();
    log.run_for(REAL_HOUR_MS - EPOCH_MS);
    assert_eq!(log.chime(), None);
    log.epoch_of((0..NODES).filter(|&node| node != dead));
    assert!(log.state.roster().is_absent(&key("node", dead).public()) && log.first().incoming().is_none());
    without_archive.run_for(2 * REAL_HOUR_MS);
    assert_eq!(without_archive.chime(), None);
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

mod open_bugs {
    use super::*;

    /// With one node in each group, its group has as many slots absent as each of the liars'.
    #[test]
    #[should_panic(expected = "liars ended its hour")]
    fn liars_who_stay_away_from_a_small_roster_do_not_end_an_honest_absentees_hour() {
        let (before, after) = liars_stay_away(32);
        assert_eq!(before, after, "liars ended its hour");
    }
}
