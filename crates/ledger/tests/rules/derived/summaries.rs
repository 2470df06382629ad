//! The log's rules for summaries.

mod guesses;

use super::*;
use crate::exclusions::{driver, switch_to_rules_3, under, under_rules_2, withdraw};
use crate::resolutions::resolve;

/// Under rules 4. Earlier ones have one fewer.
pub const PAGES: usize = 22;

impl Log {
    /// The page that is due, if it were of a generation with these batches and exclusions.
    fn page(&self, batches: Ranges, exclusions: Position) -> Entry {
        self.page_by(ALL, batches, exclusions)
    }

    pub fn page_by(&self, seats: &[u8], batches: Ranges, exclusions: Position) -> Entry {
        let SummaryDue { from, draft, next } = self.state.summary_due(&self.network, self.first()).unwrap();
        let (generation, pages) = draft.map_or((next, 0), |draft| (draft.generation, draft.pages));
        let batch = Summary { generation, batches: batches.clone(), exclusions, pages }.page(pages);
        let Entry::Derivation(plain) = self.derivation(FIRST, batch, batches, ALL) else { unreachable!() };
        let update = Some(Update { from: from.map(|from| from.generation), exclusions, goes_on: false });
        Entry::Derivation(self.attest(FIRST, seats, Derivation { update, ..plain.statement }))
    }

    pub fn summarise(&mut self, pages: usize, batches: Range<u64>, exclusions: Position) {
        let pages = pages.min(self.network.clone().under(self.state.rules()).summary_pages().len());
        (0..pages).for_each(|_| _ = self.apply(&self.page(batches.clone().into(), exclusions)).unwrap());
    }

    pub fn summary(&self) -> Option<Summary> {
        self.first().summary(self.state.roster()).cloned()
    }

    fn pages_held(&self) -> u64 {
        self.state.partitions().map(|it| it.derived_within_reach(self.state.roster()).count()).sum()
    }
}

/// Three batches of fifty drivers, with a summary of two. Also gives the position of the first.
fn summarised() -> (Log, Position) {
    summarised_in(Log::founded_on)
}

fn summarised_under_rules_3() -> (Log, Position) {
    summarised_in(|charter| under(Rules(3), charter))
}

fn summarised_in(found: fn(Charter) -> Log) -> (Log, Position) {
    let mut charter = charter(4, 0);
    charter.parameters.partition_rows = 4096;
    let mut log = found(charter);
    let [saved, ..] = [0, 50, 100].map(|first| log.save(first..first + 50, ALL));
    let is_unasked = log.state.has(Feature::StandingSummaries);
    assert_eq!(log.state.summary_due(&log.network, log.first()).is_some(), is_unasked);
    let demand = Demand { kind: Kind::Summary, made_ms: log.now.time_ms };
    let demanded = log.apply(&Entry::Demand(Signed::new(&log.network, &log.member(FIRST, 0), demand)));
    assert_eq!(demanded.err(), is_unasked.then_some(Rejection::Malformed));
    log.summarise(PAGES, 0..2, Position(0));
    (log, saved)
}

#[test]
fn a_generation_is_fixed_by_its_first_page_and_replaces_the_one_before_with_its_last() {
    let (mut log, _) = summarised();
    let (first, ahead) = (log.summary().unwrap(), Position(log.state.position().0 + 1));
    for (batches, exclusions) in [(1..3, Position(0)), (0..4, Position(0)), (0..3, ahead)] {
        assert_eq!(log.apply(&log.page(batches.into(), exclusions)), Err(Rejection::Outdated));
    }
    let rival = log.page((0..2).into(), Position(0));
    log.summarise(PAGES - 1, 0..3, Position(0));
    for wrong in [rival, log.page((0..2).into(), Position(0)), log.page((0..3).into(), Position(1))] {
        assert_eq!(log.apply(&wrong), Err(Rejection::Outdated));
    }
    assert_eq!(log.summary(), Some(first));
    log.summarise(1, 0..3, Position(0));
    assert_eq!((log.summary().unwrap().batches, log.pages_held()), ((0..3).into(), PAGES as u64));
    assert!(borsh::from_slice::<State>(&borsh::to_vec(&log.state).unwrap()).unwrap() == log.state);
}

#[test]
fn under_rules_3_a_committee_that_gets_zeros_for_an_upload_gets_only_a_summary_that_leaves_it_out() {
    let (mut log, saved) = summarised_under_rules_3();
    let stale = log.summary().unwrap();
    log.summarise(3, 0..3, Position(0));
    let (begun, withdrawn) = (log.page((0..3).into(), Position(0)), withdraw(&mut log, 0, saved));
    assert_eq!(log.summary().as_ref(), Some(&stale));
    log.epoch(0..4);
    assert_eq!((log.summary(), log.pages_held()), (None, 0));
    for refused in [begun, log.page((0..3).into(), saved), log.resharing_of(FIRST, [0, 1], stale.numbers(), ALL)] {
        assert_eq!(log.apply(&refused), Err(Rejection::Outdated));
    }

    (0..3).for_each(|batch| log.carry_in(FIRST, 1, batch, ALL));
    assert_eq!(log.stride(Stride::Seat), Err(Rejection::NotReady));
    assert_eq!(log.state.summary_due(&log.network, log.first()).unwrap().from, Some(&stale));
    log.summarise(PAGES, 0..2, withdrawn);
    let fresh = log.summary().unwrap();
    log.apply(&log.resharing_of(FIRST, [0, 1], fresh.numbers(), ALL)).unwrap();
    log.stride(Stride::Seat).unwrap();
    assert_eq!(log.summary(), Some(fresh));
}

/// A driver's last withdrawal overtakes its upload, which a summary then takes in. Gives that upload's position.
fn summarise_an_overtaken_upload(log: &mut Log, leaver: u32) -> Position {
    for _ in 0..Withdrawal::LAST {
        let saved = log.save(leaver..leaver + 1, ALL);
        withdraw(log, leaver, saved);
    }
    let (withdrawn, late) = (log.state.position(), log.save(leaver..leaver + 1, ALL));
    log.summarise(PAGES, 0..log.first().extent.batches, withdrawn);
    late
}

#[test]
fn a_summary_that_is_handed_over_leaves_out_an_erased_upload_that_was_saved_after_its_withdrawal() {
    let (mut log, _) = summarised();
    let late = summarise_an_overtaken_upload(&mut log, 200);
    log.epoch(0..4);
    let (exclusions, summary) = (log.state.exclusions(), log.summary().unwrap());
    assert!(exclusions.is_erased(1, &driver(200), late));
    assert!(exclusions.excludes(summary.exclusions, &driver(200), late));
}

#[test]
fn the_switch_to_rules_3_drops_only_the_summaries_that_may_count_such_an_upload() {
    let (mut log, _) = summarised_in(under_rules_2);
    summarise_an_overtaken_upload(&mut log, 200);
    let spoilt = log.summary().unwrap();
    log.summarise(3, 0..spoilt.batches.count(), spoilt.exclusions);
    switch_to_rules_3(&mut log);
    let due = log.state.summary_due(&log.network, log.first()).unwrap();
    assert_eq!((due.from, due.draft, log.pages_held()), (None, None, 0));

    let (mut log, saved) = summarised_in(under_rules_2);
    let withdrawn = withdraw(&mut log, 0, saved);
    log.summarise(PAGES, 0..3, withdrawn);
    let sound = log.summary().unwrap();
    switch_to_rules_3(&mut log);
    assert_eq!(log.summary(), Some(sound));
}

#[test]
fn under_rules_3_an_erasure_does_not_wait_for_an_update_and_the_next_committee_then_starts_from_empty() {
    let (mut log, saved) = summarised_under_rules_3();
    let withdrawn = withdraw(&mut log, 0, saved);
    log.epoch(0..4);
    (0..3).for_each(|batch| log.carry_in(FIRST, 1, batch, ALL));
    log.summarise(3, 0..2, withdrawn);
    for stride in [Stride::Seat, Stride::Release(0)] {
        log.wait(PATIENCE_MS);
        log.stride(stride).unwrap();
    }
    let due = log.state.summary_due(&log.network, log.first()).unwrap();
    assert_eq!((due.from, due.draft, due.next), (None, None, 2));
}

#[test]
fn a_loss_drops_the_generations_that_count_the_batch_and_voids_what_was_begun() {
    for (batch, pages_left) in [(2, PAGES as u64), (1, 0)] {
        let (mut log, _) = summarised();
        log.summarise(3, 0..3, Position(0));
        lose(&mut log, ALL, (batch..batch + 1).into());
        let target = lost(&log, 2, batch..batch + 1);
        exclude(&mut log, target, 3).unwrap();
        assert_eq!(log.pages_held(), pages_left);
        assert_eq!(log.apply(&log.page((0..3).into(), Position(0))), Err(Rejection::Outdated));
    }
}

#[test]
fn neither_half_of_a_split_goes_on_from_the_summary_of_the_whole() {
    let (mut log, _) = summarised();
    let pages = log.summary().unwrap().numbers();
    while log.epoch(0..9) == 1 {
        let tenures = [log.first().tenure, log.first().incoming().unwrap().tenure];
        log.apply(&log.resharing_of(FIRST, tenures, pages.clone(), ALL)).unwrap();
        log.hand_all_over_with(ALL);
        assert!(log.summary().is_some());
    }
    assert_eq!((log.pages_held(), log.state.partitions().flat_map(Partition::summary_generations).count()), (0, 0));
}

#[test]
fn under_rules_3_one_that_no_job_has_read_for_a_week_is_dropped_at_a_draw() {
    let (mut log, _) = summarised_under_rules_3();
    log.wait(Demand::LIFE_MS);
    log.epoch(0..4);
    assert_eq!((log.pages_held(), log.first().summary_generations().count()), (0, 0));
}

#[test]
fn under_rules_3_an_update_that_adds_rows_makes_way_for_one_that_only_subtracts_what_a_draw_erases() {
    for (end, goes_on) in [(2, true), (3, false)] {
        let (mut log, saved) = summarised_under_rules_3();
        let withdrawn = withdraw(&mut log, 0, saved);
        log.summarise(3, 0..end, withdrawn);
        log.epoch(0..4);
        assert_eq!(log.state.summary_due(&log.network, log.first()).unwrap().draft.is_some(), goes_on);
    }
}

#[test]
fn an_update_whose_pages_were_left_behind_is_begun_again_from_the_generation_that_was_handed_over() {
    let (mut log, _) = summarised();
    let sound = log.summary().unwrap();
    log.summarise(3, 0..3, Position(0));
    log.epoch(0..4);
    (0..3).for_each(|batch| log.carry_in(FIRST, 1, batch, ALL));
    log.apply(&log.resharing_of(FIRST, [0, 1], sound.numbers(), ALL)).unwrap();
    for stride in [Stride::Seat, Stride::Release(0)] {
        log.wait(PATIENCE_MS);
        log.stride(stride).unwrap();
    }
    let due = log.state.summary_due(&log.network, log.first()).unwrap();
    assert_eq!((due.from, due.draft), (Some(&sound), None));
}

fn is_erased(log: &Log, leaver: u32, saved: Position) -> bool {
    log.state.exclusions().is_erased(u64::MAX, &driver(leaver), saved)
}

impl Log {
    /// Ends a handoff in which the next committee gets the batches and some pages.
    fn hand_over_with_pages(&mut self, pages: Ranges) {
        let tenures = [self.first().tenure, self.first().incoming().unwrap().tenure];
        self.apply(&self.resharing_of(FIRST, tenures, pages, ALL)).unwrap();
        self.hand_all_over_with(ALL);
    }
}

#[test]
fn a_draw_erases_only_what_the_summary_has_had_subtracted_and_jobs_keep_reading_that() {
    let (mut log, saved) = summarised();
    let first = withdraw(&mut log, 0, saved);
    log.summarise(PAGES, 0..2, first);
    let (second, kept) = (withdraw(&mut log, 1, saved), log.summary().unwrap());
    log.epoch(0..4);
    assert_eq!([0, 1].map(|leaver| is_erased(&log, leaver, saved)), [true, false]);
    assert_eq!(log.summary().as_ref(), Some(&kept));
    assert!(log.state.summary_due(&log.network, log.first()).is_none());

    log.hand_over_with_pages(kept.numbers());
    assert_eq!(log.apply(&log.page((0..3).into(), saved)), Err(Rejection::Outdated));
    log.summarise(PAGES, 0..2, second);
    log.epoch(0..4);
    assert!(is_erased(&log, 1, saved) && log.summary().is_some());
}

#[test]
fn a_summary_that_is_never_updated_puts_an_erasure_off_by_one_epoch_and_then_goes() {
    let (mut log, saved) = summarised();
    withdraw(&mut log, 0, saved);
    log.epoch(0..4);
    log.hand_over_with_pages(log.summary().unwrap().numbers());
    assert!(!is_erased(&log, 0, saved) && log.summary().is_some());
    log.epoch(0..4);
    assert!(is_erased(&log, 0, saved));
    assert_eq!((log.summary(), log.pages_held()), (None, 0));
}

#[test]
fn release_waits_for_the_summary_though_its_committee_has_been_drawn_again() {
    let (mut log, _) = summarised();
    let pages = log.summary().unwrap().numbers();
    log.epoch(0..4);
    (0..3).for_each(|batch| log.carry_in(FIRST, 1, batch, ALL));
    log.wait(PATIENCE_MS);
    log.stride(Stride::Seat).unwrap();
    let resignation = Resignation { partition: FIRST, tenure: 1 };
    log.apply(&Entry::Resignation(Signed::new(&log.network, &log.member(FIRST, 0), resignation))).unwrap();
    log.wait(GRACE_MS);
    log.chime().unwrap();
    log.registration_of(0..4, &[]);
    assert_eq!((log.first().tenure, log.first().incoming().unwrap().tenure), (1, 2));
    assert_eq!(log.stride(Stride::Release(0)), Err(Rejection::NotReady));
    log.apply(&log.resharing_of(FIRST, [0, 1], pages, ALL)).unwrap();
    log.stride(Stride::Release(0)).unwrap();
    assert!(log.summary().is_some());
}

#[test]
fn the_switch_to_rules_4_keeps_a_summary_for_good_unless_it_is_confined() {
    for is_confined in [false, true] {
        let (mut log, saved) = summarised_under_rules_3();
        let before = log.summary();
        if is_confined {
            withdraw(&mut log, 0, saved);
            log.epoch(0..4);
        }
        resolve(&mut log, Resolution::Upgrade { rules: Rules(4), not_before_ms: 0 }, &[0, 1, 2]).unwrap();
        log.network = log.network.clone().under(Rules(4));
        assert_eq!(log.first().summary_generations().count(), usize::from(!is_confined));
        if !is_confined {
            log.wait(Demand::LIFE_MS);
            log.epoch(0..4);
            assert_eq!(log.summary(), before);
        }
    }
}

/// A job reads the summary only in its first minutes.
#[test]
fn the_sums_test_is_timed_from_its_own_start() {
    let mut log = Log::founded(4, 3);
    log.save(0..9, ALL);
    let request = JobRequest { declaration: Declaration::Sums, ..crate::jobs::weighing(&log, 0, None, 1).statement };
    log.apply(&Entry::Job(Signed::new(&log.network, &key("analyst", 0), request))).unwrap();
    let running = Vec::from_iter(log.state.jobs().under_way().map(|(job, ..)| (job.is_test, job.began_ms)));
    assert_eq!(running, [(true, log.now.time_ms)]);
}
