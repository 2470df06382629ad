mod figures;
mod heirlooms;
mod lasting;
mod model;
mod packs;
mod rescues;
mod retirements;
mod summaries;
mod tables;

use std::ops::Range;

use ledgerline_ledger::*;
use ledgerline_query::ColumnSet::{self, Logarithms, Products};
use ledgerline_sharing::Digest;

use crate::exclusions::{exclude, lose, lost};
use crate::fixture::*;

const ALL: &[u8] = &[0, 1, 2, 3];
const PATIENCE_MS: u64 = 60_000;

impl Log {
    pub fn demand(&mut self, set: ColumnSet) -> Result<Position, Rejection> {
        let demand = Demand { kind: Kind::Columns(set), made_ms: self.now.time_ms };
        self.apply(&Entry::Demand(Signed::new(&self.network, &self.member(FIRST, 0), demand)))
    }

    pub fn derivation(&self, partition: PartitionId, batch: Derived, sources: Ranges, seats: &[u8]) -> Entry {
        let (tenure, made_ms) = (self.state.partition(partition).unwrap().tenure, self.now.time_ms);
        let transcript = Digest::of("transcript", &self.state.position());
        let derivation = Derivation { partition, tenure, made_ms, batch, sources, update: None, transcript };
        Entry::Derivation(self.attest(partition, seats, derivation))
    }

    fn derive(&mut self, set: ColumnSet, group: u32, sources: Range<u64>) -> Result<Position, Rejection> {
        self.apply(&self.derivation(FIRST, Derived::columns(set, group), sources.into(), ALL))
    }

    fn resharing_of(&self, partition: PartitionId, [from, tenure]: [u64; 2], batches: Ranges, seats: &[u8]) -> Entry {
        let load = Load { from: vec![from], batches, transcripts: Digest::of("transcripts", &self.state.position()) };
        let (made_ms, passed_over) = (self.now.time_ms, Seats::default());
        let resharing = Resharing { partition, tenure, made_ms, loads: vec![load], passed_over, sponsor: None };
        Entry::Resharing(self.signed(partition, tenure, seats, resharing))
    }

    fn disclaimer(&self, partition: PartitionId, tenure: u64, seat: usize, batches: Ranges) -> Entry {
        let id = self.state.partition(partition).unwrap().custody(tenure).unwrap().committee.members[seat].id;
        let member = (0..).map(|index| key("node", index)).find(|key| key.public() == id).unwrap();
        let disclaimer = Disclaimer { partition, tenure, made_ms: self.now.time_ms, batches };
        Entry::Disclaimer(Signed::new(&self.network, &member, disclaimer))
    }

    fn due(&self) -> Vec<Derived> {
        self.state.derived_due(self.first())
    }

    fn stride(&mut self, stride: Stride) -> Result<Position, Rejection> {
        self.apply(&self.handover_in(FIRST, 1, stride, ALL))
    }
}

fn products(groups: Range<u32>) -> Ranges {
    groups.map(|group| Derived::columns(Products, group).number()).collect()
}

/// Five batches, of which the first four are in two row groups that have their products.
fn with_products() -> Log {
    let mut log = Log::founded(4, 0);
    (0..5).for_each(|driver| _ = log.save(driver..driver + 1, ALL));
    log.demand(Products).unwrap();
    log.derive(Products, 0, 0..2).unwrap();
    log.derive(Products, 1, 2..4).unwrap();
    log
}

/// The same with an incoming committee, of tenure 1, that has all the saved batches.
fn in_a_handoff() -> Log {
    let mut log = with_products();
    log.epoch(0..4);
    (0..5).for_each(|batch| log.carry_in(FIRST, 1, batch, ALL));
    log
}

#[test]
fn only_a_set_in_demand_is_made_and_only_once_for_each_row_group_in_turn() {
    let mut log = with_products();
    assert_eq!(log.due(), [Derived::columns(Products, 2)]);
    for (set, group, sources) in [(Logarithms, 0, 0..2), (Products, 1, 2..4), (Products, 3, 4..5), (Products, 2, 3..5)]
    {
        assert_eq!(log.derive(set, group, sources), Err(Rejection::Outdated));
    }
    assert_eq!(log.derive(Products, 2, 4..6), Err(Rejection::Outdated));
    log.demand(Logarithms).unwrap();
    assert_eq!(log.derive(Logarithms, 0, 0..3), Err(Rejection::Outdated));
    log.derive(Logarithms, 0, 0..2).unwrap();
    assert_eq!(log.due(), [(Products, 2), (Logarithms, 1), (Logarithms, 2)].map(|it| Derived::columns(it.0, it.1)));
}

#[test]
fn a_set_that_no_job_has_read_for_a_week_is_dropped_at_a_draw() {
    let mut log = with_products();
    assert_eq!(log.demand(Products), Err(Rejection::Repeated));
    log.wait(Demand::RENEWAL_MS);
    log.demand(Products).unwrap();
    log.wait(Demand::LIFE_MS - Demand::RENEWAL_MS);
    log.epoch(0..4);
    assert_eq!(log.first().derived_within_reach(log.state.roster()), products(0..2));
    log.wait(Demand::RENEWAL_MS);
    log.epoch(0..4);
    assert!(log.first().derived_within_reach(log.state.roster()).is_empty());
}

#[test]
fn each_step_of_a_handoff_waits_for_derived_batches_only_while_they_keep_arriving() {
    let mut log = in_a_handoff();
    assert_eq!(log.due(), []);
    log.wait(PATIENCE_MS - 1);
    assert_eq!(log.stride(Stride::Seat), Err(Rejection::NotReady));
    log.apply(&log.resharing_of(FIRST, [0, 1], products(0..1), &ALL[1..])).unwrap();
    log.wait(PATIENCE_MS - 1);
    assert_eq!(log.stride(Stride::Seat), Err(Rejection::NotReady));
    log.apply(&log.resharing_of(FIRST, [0, 1], products(0..1), ALL)).unwrap();
    log.wait(1);
    log.stride(Stride::Seat).unwrap();
    assert_eq!(log.stride(Stride::Release(0)), Err(Rejection::NotReady));
    log.wait(PATIENCE_MS);
    log.stride(Stride::Release(0)).unwrap();
    assert_eq!(log.due(), [1, 2].map(|group| Derived::columns(Products, group)));
}

#[test]
fn derived_batches_that_trickle_in_hold_a_handoff_up_for_five_minutes_more_than_the_saved_ones_took() {
    let mut log = Log::founded(4, 0);
    log.demand(Products).unwrap();
    for group in 0..12 {
        log.save(group..group + 1, ALL);
        log.derive(Products, group, group.into()..u64::from(group) + 1).unwrap();
    }
    log.epoch(0..4);
    log.wait(100_000);
    (0..12).for_each(|batch| log.carry_in(FIRST, 1, batch, ALL));
    for group in 0..8 {
        log.apply(&log.resharing_of(FIRST, [0, 1], products(group..group + 1), ALL)).unwrap();
        assert_eq!(log.stride(Stride::Seat), Err(Rejection::NotReady));
        log.wait(50_000);
    }
    log.stride(Stride::Seat).unwrap();
    log.stride(Stride::Release(0)).unwrap();
}

#[test]
fn no_step_waits_for_a_derived_batch_that_has_too_few_holders_to_be_rescued() {
    let mut log = in_a_handoff();
    (0..3).for_each(|seat| _ = log.apply(&log.disclaimer(FIRST, 0, seat, products(0..2))).unwrap());
    assert!(log.first().in_doubt(log.state.roster()).is_empty() && log.first().holders().count() == 4);
    log.stride(Stride::Seat).unwrap();
    log.stride(Stride::Release(0)).unwrap();
    log.derive(Products, 0, 0..2).unwrap();
}

#[test]
fn seat_does_not_wait_if_the_sitting_committee_has_no_holder_to_spare() {
    let mut log = in_a_handoff();
    lose(&mut log, &[0], (0..1).into());
    log.stride(Stride::Seat).unwrap();
    log.apply(&log.resharing_of(FIRST, [0, 1], products(0..2), ALL)).unwrap();
    log.stride(Stride::Release(0)).unwrap();
}

#[test]
fn a_re_sharing_brings_only_derived_batches_that_its_senders_have_had_and_no_saved_ones_beside_them() {
    let mut log = in_a_handoff();
    let mut mixed = products(0..1);
    mixed.insert(0..1);
    for (from, batches) in [(0, products(1..3)), (1, products(0..1)), (0, mixed)] {
        assert!(log.apply(&log.resharing_of(FIRST, [from, 1], batches, ALL)).is_err());
    }
}

#[test]
fn a_loss_dissolves_its_row_group_and_voids_what_was_begun_from_it() {
    let mut log = with_products();
    log.demand(Logarithms).unwrap();
    let begun = log.derivation(FIRST, Derived::columns(Logarithms, 0), (0..2).into(), ALL);
    lose(&mut log, ALL, (0..1).into());
    let target = lost(&log, 2, 0..1);
    exclude(&mut log, target, 3).unwrap();
    assert_eq!(log.apply(&begun), Err(Rejection::Outdated));
    assert_eq!(log.first().derived_within_reach(log.state.roster()), products(1..2));
    assert_eq!(log.first().ungrouped(), Ranges::from_iter([1, 4]));
}
