//! When the archive's slots pass from node to node. How they are dealt is tested with the archive.

use ledgerline_ledger::*;

use crate::fixture::*;
use crate::resolutions::resolve;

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

/// With so many seats, nodes and groups.
fn archiving_under(rules: Rules, (seats, nodes, groups): (u32, u32, u32)) -> Log {
    let mut charter = charter(nodes, 0);
    charter.parameters.committee_size = seats;
    let councillor = |node| CouncilSeat { id: key("node", node).public(), ..charter.council[0] };
    charter.council = (0..seats).map(councillor).collect();
    charter.groups = (0..groups).map(|group| key("group", group).public()).collect();
    let network = Network::founded_under(charter, rules).unwrap().under(rules);
    let grouping: fn(u32) -> u32 = if groups == 4 { |node| node % 4 } else { |node| node };
    let mut log = Log { state: State::founding(&network), network, grouping, ..Log::empty(4, 0) }.filled();
    log.state.begin_slots();
    log.go_round();
    log
}

fn stand_aside(log: &mut Log, nodes: impl IntoIterator<Item = u32>) {
    for node in nodes {
        log.ask_to_leave(node);
        log.end_block_of(0);
    }
}

fn owned(log: &Log) -> usize {
    Slot::all().filter(|&slot| log.state.slots().owner(slot).is_some()).count()
}

#[test]
fn nodes_that_nobody_can_replace_keep_their_slots_until_somebody_can() {
    for (seats, groups) in [(4, 4), (13, 13)] {
        let mut log = archiving_under(Rules::current(), (seats, seats, groups));
        let before = counts(&log, seats);
        stand_aside(&mut log, 0..seats);
        (0..8).for_each(|_| log.wait(HOUR_MS / 4));
        assert_eq!(counts(&log, seats), before);

        (seats..2 * seats).for_each(|node| {
            let vouch = log.vouch(node % groups, key("node", node).public(), Role::Node);
            let contact = Contact { voucher: vouch.signer, ..log.contact(node, 0).statement };
            log.apply(&log.announce(vouch, Signed::new(&log.network, &key("node", node), contact))).unwrap();
        });
        log.wait(HOUR_MS / 4);
        assert_eq!((counts(&log, seats).iter().sum::<usize>(), owned(&log)), (0, SLOTS));
    }
}

#[test]
fn however_many_stand_aside_every_slot_has_an_owner() {
    for size @ (_, nodes, _) in [(4, 5, 4), (4, 8, 4), (13, 13, 13), (13, 20, 20)] {
        let mut log = archiving_under(Rules::current(), size);
        for node in 0..nodes {
            stand_aside(&mut log, [node]);
            assert!(owned(&log) >= 3 * SLOTS / 4, "{size:?}: {} are owned without node {node}", owned(&log));
        }
    }
}

#[test]
fn a_stranded_node_keeps_its_slots_though_it_is_late_for_a_registration_but_not_if_it_misses_two() {
    let mut log = archiving_under(Rules::current(), (4, 4, 4));
    stand_aside(&mut log, [3]);
    let after_each = [(); 2].map(|()| {
        log.epoch_of(0..3);
        log.wait(HOUR_MS / 4);
        counts(&log, 4)[3]
    });
    assert_eq!(after_each, [256, 0]);
}

#[test]
fn slots_that_rules_4_left_to_nobody_have_owners_after_the_switch_and_their_last_are_waited_for() {
    let mut log = archiving_under(Rules(4), (4, 4, 4));
    stand_aside(&mut log, 1..4);
    assert_eq!(counts(&log, 4), [512, 0, 0, 0]);
    resolve(&mut log, Resolution::Upgrade { rules: Rules(5), not_before_ms: 0 }, &[0, 1, 2]).unwrap();
    log.network = log.network.clone().under(Rules(5));
    log.end_block_of(0);
    assert_eq!(owned(&log), SLOTS);
    assert!((1..4).all(|node| log.state.passed_slots(&key("node", node).public()).is_some_and(|it| it.slots >= 512)));
}

#[test]
fn the_log_counts_on_a_last_owner_until_that_says_that_it_has_handed_on_all_that_has_passed_from_it() {
    let mut log = archiving();
    let passed = |log: &Log, node| log.state.passed_slots(&key("node", node).public());
    let say = |log: &mut Log, node, passed| {
        log.apply(&Entry::HandedOn(Signed::new(&log.network, &key("node", node), passed))).map(drop)
    };
    log.apply(&log.join(NODES, 0)).unwrap();
    log.wait(HOUR_MS / 4);
    let early = passed(&log, 7).unwrap();
    stand_aside(&mut log, [7]);
    let all = passed(&log, 7).unwrap();
    assert_eq!((early.slots, all.slots), (4, 128));
    let outcomes = [(7, early), (NODES, all), (7, all), (7, all)].map(|(node, word)| say(&mut log, node, word).is_ok());
    assert_eq!((outcomes, passed(&log, 7)), ([false, false, true, false], None));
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

const HONEST: u32 = 31;

fn slots_of(log: &Log, node: u32) -> SlotSet {
    log.state.slots().of(&key("node", node).public())
}

/// Says that an absent node is there again.
fn come_back(log: &mut Log, node: u32) {
    log.apply(&log.join(node, log.state.position().0)).unwrap();
    log.end_block_of(0);
}

/// Five of 32 groups lie. All their nodes miss a registration, and so does an honest one. Also returns the slots that this had.
fn liars_stay_away(nodes: u32) -> (Log, SlotSet) {
    let mut charter = charter(nodes, 0);
    charter.groups = (0..32).map(|group| key("group", group).public()).collect();
    let (network, grouping) = (Network::new(charter).unwrap(), |node| node % 32);
    let mut log = Log { network, grouping, ..Log::empty(4, 0) }.filled();
    log.state.begin_slots();
    log.go_round();
    let lies = |node: &u32| (8..13).contains(&(node % 32));
    let of_liars =
        |log: &Log| (0..nodes).zip(counts(log, nodes)).filter(|it| lies(&it.0)).map(|it| it.1).sum::<usize>();
    let before = slots_of(&log, HONEST);
    assert!(of_liars(&log) > SLOTS / 8);
    log.epoch_of((0..nodes).filter(|node| !lies(node) && *node != HONEST));
    log.end_block_of(0);
    assert_eq!(of_liars(&log), 0);
    (log, before)
}

#[test]
fn liars_who_stay_away_lose_their_own_slots_and_not_an_honest_absentees() {
    let (log, before) = liars_stay_away(64);
    assert_eq!((before.count(), slots_of(&log, HONEST)), (16, before));
}

/// With one node in each group, the log cannot tell it from them.
#[test]
fn an_absentee_whose_hour_liars_have_cut_short_has_the_same_slots_again_when_it_returns() {
    let (mut log, before) = liars_stay_away(32);
    assert_eq!((slots_of(&log, HONEST).count(), owned(&log)), (0, SLOTS));
    assert!(log.state.lent_slots(&key("node", HONEST).public()).iter().copied().eq(before.iter()));
    log.wait(HOUR_MS / 2);
    come_back(&mut log, HONEST);
    assert_eq!((before.without(&slots_of(&log, HONEST)).count(), owned(&log)), (0, SLOTS));
    assert!(log.state.lent_slots(&key("node", HONEST).public()).is_empty() && log.state.survives_encoding());
}

#[test]
fn owners_that_restart_together_each_have_their_own_slots_again() {
    let mut log = archiving();
    let before = log.state.slots().clone();
    log.epoch_of(0..5);
    log.end_block_of(0);
    assert_eq!(counts(&log, NODES)[5..], [0; 3]);
    let had = |node| before.of(&key("node", node).public());
    [7, 5, 6].into_iter().for_each(|node| come_back(&mut log, node));
    assert!((5..NODES).all(|node| had(node).without(&slots_of(&log, node)).count() == 0));
}

#[test]
fn slots_go_back_to_none_that_returns_after_its_hour_or_only_to_leave() {
    let mut log = archiving();
    let before = slots_of(&log, 7);
    log.epoch_of(0..6);
    log.end_block_of(0);
    stand_aside(&mut log, [6]);
    assert!(log.state.lent_slots(&key("node", 6).public()).is_empty() && counts(&log, NODES)[6] == 0);
    log.wait(HOUR_MS);
    assert!(log.state.lent_slots(&key("node", 7).public()).is_empty());
    come_back(&mut log, 7);
    assert!(before.without(&slots_of(&log, 7)).count() >= 96);
}

#[test]
fn slots_go_back_to_no_group_beyond_its_cap() {
    let mut log = archiving_under(Rules::current(), (13, 20, 20));
    let cap = Slots::cap(13, 20);
    log.epoch_of(0..13);
    log.end_block_of(0);
    let vouch = log.vouch(19, key("node", 20).public(), Role::Node);
    let contact = Contact { voucher: vouch.signer, ..log.contact(20, 0).statement };
    log.apply(&log.announce(vouch, Signed::new(&log.network, &key("node", 20), contact))).unwrap();
    log.wait(HOUR_MS / 4);
    assert_eq!(counts(&log, 21)[19..], [0, cap]);
    come_back(&mut log, 19);
    assert_eq!(counts(&log, 21)[19..].iter().sum::<usize>(), cap);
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
