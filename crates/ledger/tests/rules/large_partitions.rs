//! Lazy repair, and the warning that a partition is filling up.

use ledgerline_committee::PublicKey;
use ledgerline_ledger::*;
use ledgerline_query::ColumnSet;

use crate::fixture::*;

const DAY_MS: u64 = 86_400_000;

impl Log {
    fn with_seats(seats: u32) -> Self {
        Self::with_seats_under(Rules::current(), seats)
    }

    fn with_seats_under(rules: Rules, seats: u32) -> Self {
        let mut charter = charter(seats + 3, 0);
        charter.parameters.committee_size = seats;
        let seat = |index| CouncilSeat { id: key("node", index).public(), ..charter.council[0] };
        charter.council = (0..seats).map(seat).collect();
        crate::exclusions::under(rules, charter)
    }

    fn grow_by(&mut self, mut rows: u64) {
        let all = Vec::from_iter(0..self.first().committee.n() as u8);
        while rows > 0 {
            let (driver, more) = (self.first().extent.batches as u32, rows.min(1 << 16));
            let mut batch = self.batch(driver..driver + 1);
            batch.uploads[0].runs = vec![more as u32];
            self.apply(&Entry::Batch(self.date(FIRST, &all, batch))).unwrap();
            rows -= more;
        }
    }

    fn all_nodes(&self) -> std::ops::Range<u32> {
        0..self.network.parameters().founding_nodes
    }

    /// Has a registration that so many of the first members miss. Says whether a repair begins.
    fn is_repaired_without(&mut self, lost: usize) -> bool {
        let silent: Vec<PublicKey> = self.first().committee.members[..lost].iter().map(|it| it.id).collect();
        self.wait(GRACE_MS);
        self.apply(&self.alarm(10 + lost as u8)).unwrap();
        self.registration_of(self.all_nodes(), &silent);
        self.first().incoming().is_some()
    }
}

#[test]
fn a_large_committee_waits_for_a_second_vacancy_and_under_rules_3_only_with_a_large_partition() {
    let large = (1 << 21) + 4;
    let cases = [(4, 22, 4, true), (4, 19, large, false), (3, 22, large, true), (3, 22, 1 << 21, false)];
    for (rules, seats, rows, waits) in cases.into_iter().chain([(3, 19, large, false)]) {
        let mut log = Log::with_seats_under(Rules(rules), seats);
        log.grow_by(rows);
        assert_eq!(log.is_repaired_without(1), !waits, "{seats} seats, {rows} rows");
        if waits {
            log.wait(GRACE_MS);
            assert_eq!(log.chime(), None);
            assert!(log.is_repaired_without(2));
        }
    }
}

#[test]
fn seat_waits_for_derived_batches_though_the_incoming_committee_does_without_a_member() {
    for (lost, waits) in [(1, true), (2, false)] {
        let (mut log, all) = (Log::with_seats(22), Vec::from_iter(0..22));
        log.grow_by(4);
        log.demand(ColumnSet::Products).unwrap();
        log.apply(&log.derivation(FIRST, Derived::columns(ColumnSet::Products, 0), (0..1).into(), &all)).unwrap();
        log.epoch(log.all_nodes());
        log.carry_in(FIRST, 1, 0, &all);
        let incoming = &log.first().incoming().unwrap().committee;
        let silent = Vec::from_iter(incoming.members[..lost].iter().map(|it| it.id));
        log.wait(GRACE_MS);
        log.apply(&log.alarm(10)).unwrap();
        log.registration_of(log.all_nodes(), &silent);
        let awaits = log.first().awaits_derived(log.state.rules(), Stride::Seat, log.state.roster(), log.now);
        assert_eq!((log.first().incoming().unwrap().tenure, awaits), (1, waits));
    }
}

#[test]
fn a_member_that_leaves_a_large_partition_is_replaced_at_once() {
    let mut log = Log::with_seats(22);
    log.grow_by(1 << 22);
    let leaver = log.all_nodes().find(|&it| key("node", it).public() == log.first().committee.members[0].id).unwrap();
    let mut contact = log.contact(leaver, log.state.position().0).statement;
    contact.leaving = true;
    let contact = Signed::new(&log.network, &key("node", leaver), contact);
    log.apply(&log.announce(log.vouch(leaver % 4, key("node", leaver).public(), Role::Node), contact)).unwrap();
    log.wait(GRACE_MS);
    log.chime().unwrap();
    log.registration_of(log.all_nodes(), &[key("node", leaver).public()]);
    assert!(log.first().incoming().is_some());
}

#[test]
fn the_groups_are_warned_six_weeks_before_a_partition_is_full() {
    let mut log = Log::with_seats(4);
    for day in 1..64 {
        log.grow_by(log.network.parameters().partition_rows / 64);
        log.wait(DAY_MS);
        log.chime().unwrap();
        log.registration_of(log.all_nodes(), &[]);
        let days_left = log.state.filling(&log.network, log.now).map(|it| it.days_left.unwrap());
        assert_eq!(days_left, Some(64 - day).filter(|&days| days < 42));
    }
}

mod open_bugs {
    use super::*;

    /// P19.
    #[test]
    #[should_panic(expected = "one seat stays vacant")]
    fn one_member_that_vanishes_from_a_committee_of_22_is_replaced() {
        let mut log = Log::with_seats(22);
        log.grow_by(4);
        assert!(log.is_repaired_without(1), "one seat stays vacant");
    }
}
