//! What a few councillors or one member group must not be able to put off for good, by doing only what the rules allow.

use std::collections::BTreeSet;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::*;

use crate::fixture::*;
use crate::minorities::SYBILS;

const ALL: [u8; 13] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12];

/// One node of each group, and so many more of the first that it wins nearly every seat that it may have.
fn everybody() -> impl Iterator<Item = u32> {
    (0..20).chain(SYBILS..SYBILS + 200)
}

fn id(node: u32) -> PublicKey {
    key("node", node).public()
}

impl Log {
    /// One partition with a batch, just handed over to a committee that has a member of the first group.
    fn crowded() -> Self {
        let mut log = Self::of_thirteen(20);
        log.epoch_of(everybody());
        log.hand_all_over_with(&ALL);
        log.save(0..1, &ALL);
        log
    }

    /// The committee that was drawn last.
    fn latest(&self) -> &Custody {
        self.first().custodies().last().unwrap()
    }

    /// Its members: those of the first group, and the others.
    fn camps(&self) -> (BTreeSet<u32>, BTreeSet<u32>) {
        let seated = everybody().filter(|&node| self.latest().committee.seat_of(&id(node)).is_some());
        seated.partition(|&node| (self.grouping)(node) == 0)
    }

    /// Makes the draw that the state calls for, if any, among the candidates who are not `silent`.
    pub fn draw_without(&mut self, silent: &[u32]) {
        self.chime();
        if matches!(self.state.draw(), Draw::Registering { .. }) {
            let answers = |node: &u32| self.state.roster().is_candidate(&id(*node)) && !silent.contains(node);
            for node in Vec::from_iter(everybody().filter(answers)) {
                self.apply(&self.join(node, self.state.position().0)).unwrap();
            }
            self.registration_of(0..0, &[]);
        }
    }

    fn first_group_gives_up_its_seat(&mut self) {
        self.ask_to_leave(self.camps().0.pop_first().expect("it has won the last one back"));
        self.wait(GRACE_MS);
        self.draw_without(&[]);
    }

    /// Whether the council comes to close its term in so many attempts, though the `idle` never say that they are ready.
    fn rotates_despite(&mut self, idle: &[u32], attempts: usize) -> bool {
        (0..attempts).any(|_| {
            self.answer_roll(0..60);
            self.tick(3_000);
            self.all_ready(&Vec::from_iter(self.nominees().into_iter().filter(|node| !idle.contains(node))));
            self.tick(200_000);
            matches!(self.rotation(), Rotation::Closing { .. })
        })
    }
}

#[test]
fn a_group_cannot_have_a_handoff_begun_again_and_again_by_giving_up_its_seat() {
    let mut log = Log::crowded();
    (0..2).for_each(|_| log.first_group_gives_up_its_seat());
    let tenure = log.latest().tenure;
    log.first_group_gives_up_its_seat();
    assert_eq!(log.latest().tenure, tenure);

    // Once it is done, the seat is given to another.
    log.hand_all_over_with(&ALL);
    log.draw_without(&[]);
    assert_eq!(log.latest().tenure, tenure + 1);
}

#[test]
fn nor_a_rescue_whose_committee_sits_before_it_has_anything() {
    let mut log = Log::crowded();
    let seat = |log: &mut Log| log.apply(&log.handover_in(FIRST, log.latest().tenure, Stride::Seat, &ALL)).unwrap();
    log.wait(GRACE_MS);
    log.apply(&log.alarm(0)).unwrap();
    log.draw_without(&Vec::from_iter(log.camps().1.into_iter().take(5)));
    seat(&mut log);
    log.first_group_gives_up_its_seat();
    seat(&mut log);
    let tenure = log.latest().tenure;
    log.first_group_gives_up_its_seat();
    assert_eq!(log.latest().tenure, tenure);
}

#[test]
fn a_handoff_is_begun_a_third_time_if_it_has_no_quorum_or_the_epoch_is_over() {
    for (lost, pause_ms, is_drawn) in [(4, GRACE_MS, false), (5, GRACE_MS, true), (2, EPOCH_MS, true)] {
        let mut log = Log::crowded();
        (0..2).for_each(|_| log.first_group_gives_up_its_seat());
        let tenure = log.latest().tenure;
        log.wait(pause_ms);
        ALL.iter().find(|&&seat| log.apply(&log.alarm(seat)).is_ok()).unwrap();
        log.draw_without(&Vec::from_iter(log.camps().1.into_iter().take(lost)));
        assert_eq!(log.latest().tenure > tenure, is_drawn, "{lost} lost");
    }
}

#[test]
fn a_group_cannot_keep_a_committee_for_ever_by_having_it_in_a_handoff_at_each_epoch() {
    let mut log = Log::crowded();
    let (others, epoch) = (log.camps().1, log.state.epoch());
    for _ in 0..2 {
        log.first_group_gives_up_its_seat();
        log.wait(EPOCH_MS);
        log.draw_without(&[]);
        log.hand_all_over_with(&ALL);
    }
    assert_eq!(log.state.epoch(), epoch + 2);
    assert_ne!(log.camps().1, others);
}

#[test]
fn an_idle_councillor_cannot_keep_its_seat_and_so_stop_the_rotation_behind_f_who_ask_to_leave() {
    let mut log = Log::rolling(60);
    (1..4).for_each(|liar| log.ask_to_leave(liar));
    assert!(log.rotates_despite(&[4], 2));
}

#[test]
fn nor_behind_f_who_were_slow_once() {
    let mut log = Log::rolling(60);
    assert!(!log.rotates_despite(&[9, 10, 11, 12], 1));
    assert!(log.rotates_despite(&[1], 3));
}

#[test]
fn whoever_passes_on_a_nodes_first_entry_cannot_put_it_in_another_group() {
    let mut log = Log::of_thirteen(20);
    let Entry::Node { contact, reached, .. } = log.join(21, 0) else { unreachable!() };
    let stolen = Entry::Node { vouch: log.vouch(0, id(21), Role::Node), contact, reached };
    assert_eq!(log.apply(&stolen), Err(Rejection::WrongVouch), "that group could now revoke it for good");
    log.apply(&log.join(21, 0)).unwrap();
}

#[test]
fn a_group_cannot_keep_a_node_from_being_reached_by_being_all_whom_it_asks() {
    let (log, crowd_first) = (Log::crowded(), Vec::from_iter((SYBILS..SYBILS + 200).chain(1..20).map(id)));
    let [asked, _] = Reached::whom_to_ask(log.state.roster(), &crowd_first, 12);
    assert_eq!(asked, Vec::from_iter([SYBILS].into_iter().chain(1..12).map(id)));
}

#[test]
fn nodes_can_come_back_after_a_registration_that_nobody_answered() {
    let mut log = Log::of_thirteen(20);
    log.epoch_of([]);
    let [present, absent] = Reached::whom_to_ask(log.state.roster(), &Vec::from_iter((13..20).map(id)), 12);
    assert!(present.is_empty() && absent.len() >= Reached::SIGNERS);
}

#[test]
fn a_storm_that_takes_an_eighth_of_the_nodes_and_f_of_the_leaders_is_repaired_by_the_rest() {
    let mut log = Log::grouped(800, |node| node % 20);
    let living = || (4..800).filter(|node| *node < 13 || node % 8 != 0);
    let wait = |log: &mut Log, ms: u64| {
        for step in [0, ms] {
            log.now = Moment { round: log.now.round + step / 1000, time_ms: log.now.time_ms + step, ..log.now };
            (4..13).for_each(|seat| log.end_block_of(seat));
        }
    };
    wait(&mut log, GRACE_MS);
    log.apply(&log.alarm(0)).unwrap();
    living().for_each(|node| _ = log.apply(&log.join(node, log.state.position().0)).unwrap());
    wait(&mut log, GRACE_MS);
    log.chime().unwrap();
    log.apply(&reveal(log.state.draw().awaited_round().unwrap())).unwrap();
    wait(&mut log, 1);
    log.answer_roll(living());
    wait(&mut log, 3_000);

    let (roster, nominees) = (log.state.roster(), log.rotation().nominees());
    assert!(nominees.len() == 13 && nominees.iter().all(|nominee| !roster.is_absent(&nominee.id)));
    assert!(log.state.partitions().all(|it| roster.serving(&it.custodies().last().unwrap().committee).count() == 13));
}

#[test]
fn one_member_that_vanishes_from_a_large_network_is_replaced() {
    let mut log = Log::of_thirteen(60);
    let gone = log.member(FIRST, 0).public();
    log.wait(GRACE_MS);
    log.apply(&log.alarm(1)).unwrap();
    log.registration_of(0..60, &[gone]);
    assert!(log.state.roster().is_absent(&gone));
    assert!(log.first().incoming().is_some(), "one vacancy waits for the next epoch");
}

#[test]
fn a_group_cannot_call_for_one_handoff_after_another() {
    let mut log = Log::crowded();
    for _ in 0..2 {
        let calls_for_one = |_: &_| {
            let has_a_seat = !log.camps().0.is_empty();
            has_a_seat.then(|| (log.first_group_gives_up_its_seat(), log.hand_all_over_with(&ALL))).is_some()
        };
        assert_eq!((0..10).take_while(calls_for_one).count(), 3, "one group keeps the partition in handoffs");
        // It has its chance again in the next epoch.
        log.wait(EPOCH_MS);
        log.draw_without(&[]);
        log.hand_all_over_with(&ALL);
    }
}

#[test]
fn a_partition_that_an_epoch_finds_in_a_handoff_gets_its_fresh_committee_when_that_ends() {
    let mut log = Log::crowded();
    log.first_group_gives_up_its_seat();
    (0..1).for_each(|batch| log.carry_in(FIRST, log.latest().tenure, batch, &ALL));
    let (others, epoch) = (log.camps().1, log.state.epoch());
    log.wait(EPOCH_MS);
    let (old, tenure) = (log.first().tenure, log.latest().tenure);
    log.apply(&log.handover_in(FIRST, tenure, Stride::Seat, &ALL)).unwrap();
    log.draw_without(&[]);
    assert_eq!((log.state.epoch(), log.latest().tenure), (epoch + 1, tenure));

    log.apply(&log.handover_in(FIRST, tenure, Stride::Release(old), &ALL)).unwrap();
    log.wait(GRACE_MS);
    log.draw_without(&[]);
    assert_ne!(log.camps().1, others, "the partition keeps its committee for another epoch");
    log.hand_all_over_with(&ALL);
    log.wait(GRACE_MS);
    assert_eq!((log.state.epoch(), log.state.chime(&log.network, log.now)), (epoch + 1, None));
}

#[test]
fn a_draw_among_far_fewer_nodes_than_usual_is_shown_until_all_are_drawn_again() {
    let mut log = Log::of_thirteen(20);
    let mut thin_after = |nodes| {
        log.epoch_of(0..nodes);
        log.hand_all_over_with(&ALL);
        log.state.thin_draw().map(|it| it.present)
    };
    assert_eq!([20, 13, 20, 20, 17].map(&mut thin_after), [None, Some(13), None, None, None]);
}

mod open_bugs {
    use super::*;

    /// K36. Seven groups bring most of the nodes, and fall silent. The other thirteen could fill a committee. No fix is possible.
    #[test]
    #[should_panic(expected = "groups with half of a committee have stopped the draws")]
    fn draws_go_on_without_groups_that_have_raised_the_turnout() {
        let mut log = Log::grouped(34, |index| if index < 13 { index } else { 13 + index % 7 });
        let epoch = log.state.epoch();
        log.epoch_of(0..34);
        assert_eq!(log.state.epoch(), epoch + 1);
        log.hand_all_over_with(&ALL);
        log.epoch_of(0..13);
        assert!(log.state.epoch() > epoch + 1, "groups with half of a committee have stopped the draws");
    }

    /// K51.
    #[test]
    #[should_panic(expected = "half the nodes are silenced without an alarm")]
    fn silencing_nodes_a_few_at_a_time_raises_the_alarm() {
        let mut log = Log::of_thirteen(32);
        let alarms = [32, 28, 25, 22, 20, 18, 16].map(|nodes| {
            log.epoch_of(0..nodes);
            log.hand_all_over_with(&ALL);
            log.state.thin_draw().is_some()
        });
        assert!(alarms.contains(&true), "half the nodes are silenced without an alarm");
    }
}
