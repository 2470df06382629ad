use ledgerline_committee::PublicKey;
use ledgerline_ledger::*;

use crate::fixture::*;
use crate::jobs::{outcome, weighing};
use crate::resolutions::resolve;
use crate::schedule::{abort_all, open, reach};

const ALL: &[u8] = &[0, 1, 2, 3];
pub const DAY_MS: u64 = 86_400_000;

pub fn driver(index: u32) -> PublicKey {
    key("driver", index).public()
}

/// The number of the batch that was saved at a position, and its record.
fn receipt(log: &Log, saved: Position) -> (u64, Proved) {
    let (mut tree, batches) =
        (Tree::default(), || log.filed.iter().filter(|it| it.history == History::Partition(FIRST)));
    batches().for_each(|filed| tree.push(filed.record.leaf()));
    let Filed { index, record, .. } = batches().find(|filed| filed.record.position == saved).unwrap().clone();
    (index, Proved { record, path: tree.path(index, tree.count()).unwrap() })
}

pub fn withdrawal(log: &Log, signer: u32, enrolled: u32, from: Position) -> Entry {
    let enrolment = Enrolment::new(&log.network, &key("enrolment", 0), driver(enrolled));
    let (batch, receipt) = receipt(log, from);
    let withdrawal = Withdrawal { enrolment, batch, receipt, through: log.state.position(), made_ms: log.now.time_ms };
    Entry::Exclusion(Exclusion::ByDriver(Signed::new(&log.network, &key("driver", signer), withdrawal)))
}

pub fn withdraw(log: &mut Log, driver: u32, from: Position) -> Position {
    log.apply(&withdrawal(log, driver, driver, from)).unwrap()
}

pub fn exclude(log: &mut Log, target: Target, groups: u32) -> Result<Position, Rejection> {
    let petition = petition(log, target, groups);
    log.apply(&match &petition.resolution {
        Target::Unreadable { partition, batches, .. } if log.state.has(Feature::Recounts) => {
            let recount = log.state.partition(*partition).unwrap().recount(batches);
            Entry::Recount(petition.clone(), log.date(*partition, ALL, recount))
        }
        _ => petition.into(),
    })
}

pub fn petition(log: &Log, target: Target, groups: u32) -> Resolved<Target> {
    let sign = |resolved: Resolved<_>, group| resolved.signed_by(&log.network, &key("group", group));
    (0..groups).fold(Resolved::new(target), sign)
}

pub fn ask(log: &mut Log, version: Option<Position>, without_lost: bool) -> Result<(JobId, Position), Rejection> {
    let request = JobRequest { without_lost, ..weighing(log, 0, version, 1).statement };
    let request = Signed::new(&log.network, &key("analyst", 0), request);
    log.apply(&Entry::Job(request.clone())).map(|position| (request.id(&log.network), position))
}

fn answer(log: &mut Log, job: JobId) {
    log.apply(&Entry::Outcome(log.attest(FIRST, ALL, outcome(log, job)))).unwrap();
}

/// The version of a job that is asked and answered now.
pub fn version(log: &mut Log) -> Position {
    let (job, version) = ask(log, None, false).unwrap();
    answer(log, job);
    version
}

/// Whether a version made now would leave out an upload.
pub fn is_excluded(log: &Log, index: u32, saved: Position) -> bool {
    log.state.exclusions().excludes(log.state.position(), &driver(index), saved)
}

/// Has some members say that they have lost some batches.
pub fn lose(log: &mut Log, seats: &[u8], missing: Ranges) {
    for &seat in seats {
        let (tenure, as_of, batches) = (log.first().tenure, log.state.position(), log.first().extent.batches);
        let claim = Holding { partition: FIRST, tenure, as_of, batches, missing: missing.clone() };
        log.apply(&Entry::Holding(Signed::new(&log.network, &log.member(FIRST, seat), claim))).unwrap();
    }
}

/// A petition that is begun now, for batches with fewer holders than `needed`.
pub fn lost(log: &Log, needed: usize, batches: std::ops::Range<u64>) -> Target {
    Target::Lost { partition: FIRST, outage: Outage::in_state(&log.state, needed), batches: batches.into() }
}

pub fn give_up(log: &mut Log, batches: std::ops::Range<u64>) -> Result<Position, Rejection> {
    exclude(log, lost(log, 3, batches), 3)
}

#[test]
fn only_its_enrolled_driver_withdraws_an_upload_and_a_replay_takes_no_later_one() {
    let mut log = Log::founded(4, 0);
    let saved = log.save(0..2, ALL);
    assert_eq!(log.apply(&withdrawal(&log, 1, 0, saved)), Err(Rejection::NotEnrolled));
    let (used, held_back) = (withdrawal(&log, 0, 0, saved), withdrawal(&log, 1, 1, saved));
    log.apply(&used).unwrap();
    let again = log.save(0..1, ALL);
    assert_eq!(log.apply(&used), Err(Rejection::Repeated));
    log.wait(DAY_MS);
    assert_eq!(log.apply(&held_back), Err(Rejection::Expired));
    assert_eq!([(0, saved), (0, again), (1, saved)].map(|(who, at)| is_excluded(&log, who, at)), [true, false, false]);
}

#[test]
fn a_withdrawal_that_is_held_back_takes_no_upload_that_was_saved_since() {
    let mut log = Log::founded(4, 0);
    let saved = log.save(0..1, ALL);
    // With a second batch beside it, the receipt's proof outlasts a third.
    log.save(1..2, ALL);
    let held_back = withdrawal(&log, 0, 0, saved);
    let later = log.save(0..1, ALL);
    log.apply(&held_back).unwrap();
    assert_eq!([saved, later].map(|at| is_excluded(&log, 0, at)), [true, false]);
    withdraw(&mut log, 0, later);
    assert!(is_excluded(&log, 0, later));
}

#[test]
fn a_driver_cannot_have_versions_refused_that_hold_nothing_of_its_own() {
    let mut log = Log::founded(4, 0);
    let (others, old) = (log.save(0..1, ALL), version(&mut log));
    let saved = log.save(1..2, ALL);
    assert_eq!(log.apply(&withdrawal(&log, 1, 1, others)), Err(Rejection::Malformed));
    let Entry::Exclusion(Exclusion::ByDriver(mut signed)) = withdrawal(&log, 1, 1, saved) else { unreachable!() };
    signed.statement.receipt.record.position = others;
    let backdated = Signed::new(&log.network, &key("driver", 1), signed.statement);
    assert_eq!(log.apply(&Entry::Exclusion(Exclusion::ByDriver(backdated))), Err(Rejection::Outdated));

    withdraw(&mut log, 1, saved);
    log.epoch(0..4);
    ask(&mut log, Some(old), false).unwrap();
}

#[test]
fn exclusions_wait_for_enough_distinct_drivers_and_never_change_an_earlier_version() {
    let mut log = Log::founded(4, 3);
    let saved = log.save(0..4, ALL);
    withdraw(&mut log, 0, saved);
    let replacement = log.save(0..1, ALL);
    assert_eq!([saved, replacement].map(|at| is_excluded(&log, 0, at)), [false, true]);
    withdraw(&mut log, 0, replacement);
    let (kept, before) = (log.save(0..1, ALL), withdraw(&mut log, 1, saved));
    let listed = log.state.exclusions().of(before);
    assert!(!is_excluded(&log, 1, saved));

    let too_few = Rejection::TooFewSignatures { given: 2, needed: 3 };
    assert_eq!(exclude(&mut log, Target::Driver(driver(2)), 2), Err(too_few));
    exclude(&mut log, Target::Driver(driver(2)), 3).unwrap();
    assert_eq!(exclude(&mut log, Target::Driver(driver(2)), 3), Err(Rejection::Repeated));
    assert_eq!([0, 1, 2, 3].map(|who| is_excluded(&log, who, saved)), [true, true, true, false]);
    assert_eq!([replacement, kept].map(|at| is_excluded(&log, 0, at)), [true, false]);
    assert_eq!([1, 2].map(|who| log.state.exclusions().is_revoked(&driver(who))), [false, true]);
    assert_eq!(log.state.exclusions().of(before), listed);
}

#[test]
fn drivers_who_are_left_out_already_are_no_cover_for_a_withdrawal() {
    type Step = fn(&mut Log, u32, Position);
    let revoked: Step = |log, who, _| _ = exclude(log, Target::Driver(driver(who)), 3).unwrap();
    let withdrawn: Step = |log, who, saved| _ = withdraw(log, who, saved);
    for (first, again) in [(revoked, withdrawn), (withdrawn, revoked)] {
        let mut log = Log::founded(4, 3);
        let saved = log.save(0..6, ALL);
        (0..3).for_each(|who| first(&mut log, who, saved));
        (0..2).for_each(|who| again(&mut log, who, saved));
        withdraw(&mut log, 3, saved);
        withdraw(&mut log, 4, saved);
        assert!(!is_excluded(&log, 3, saved));
        withdraw(&mut log, 5, saved);
        assert!(is_excluded(&log, 3, saved) && log.state.exclusions().pending().is_empty());
    }
}

#[test]
fn drivers_who_withdraw_their_later_uploads_count_again() {
    let mut log = Log::founded(4, 3);
    for _ in 0..2 {
        let saved = log.save(0..3, ALL);
        (0..3).for_each(|who| _ = withdraw(&mut log, who, saved));
        assert!(is_excluded(&log, 0, saved));
    }
}

#[test]
fn a_lone_withdrawal_takes_effect_after_a_month() {
    let mut log = Log::founded(4, 10);
    let saved = log.save(0..1, ALL);
    withdraw(&mut log, 0, saved);
    for (days, is_due) in [(29, false), (1, true)] {
        log.wait(days * DAY_MS);
        log.epochs(Some(0..4));
        assert_eq!(is_excluded(&log, 0, saved), is_due);
    }
}

#[test]
fn one_driver_can_add_only_so_much_to_the_state_and_can_still_withdraw_all() {
    let mut log = Log::founded(4, 0);
    for _ in 0..Withdrawal::LAST {
        assert!(!log.state.exclusions().is_revoked(&driver(0)));
        let saved = log.save(0..1, ALL);
        withdraw(&mut log, 0, saved);
    }
    let late = log.save(0..1, ALL);
    assert_eq!(log.apply(&withdrawal(&log, 0, 0, late)), Err(Rejection::Repeated));
    assert!(log.state.exclusions().is_revoked(&driver(0)) && is_excluded(&log, 0, late));
}

#[test]
fn only_a_withdrawal_erases_and_only_the_versions_that_need_it_are_then_refused() {
    let mut log = Log::founded(4, 0);
    let (revoked, earlier) = (log.save(0..1, ALL), version(&mut log));
    let (saved, needing) = (log.save(1..2, ALL), version(&mut log));
    exclude(&mut log, Target::Driver(driver(0)), 3).unwrap();
    withdraw(&mut log, 1, saved);
    let (later, (pinned, _)) = (version(&mut log), ask(&mut log, Some(needing), false).unwrap());
    let (late, tenure) = (Entry::Outcome(log.attest(FIRST, ALL, outcome(&log, pinned))), log.first().tenure);

    log.epoch(0..4);
    let is_erased = |tenure, who, at| log.state.exclusions().is_erased(tenure, &driver(who), at);
    assert!(is_erased(tenure + 1, 1, saved) && !is_erased(tenure, 1, saved) && !is_erased(tenure + 1, 0, revoked));
    assert_eq!(log.apply(&late), Err(Rejection::NotRunning));
    assert_eq!(abort_all(&mut log), [(pinned, Abort::Erased)]);
    assert_eq!(ask(&mut log, Some(needing), false), Err(Rejection::Barred(Abort::Erased)));
    [earlier, later].into_iter().for_each(|version| _ = ask(&mut log, Some(version), false).unwrap());
}

pub fn under_rules_2(charter: Charter) -> Log {
    under(Rules(2), charter)
}

/// An empty log of some rules, in which everybody signs as those did.
pub fn under(rules: Rules, charter: Charter) -> Log {
    let network = Network::founded_under(charter, rules).unwrap().under(rules);
    Log { state: State::founding(&network), network, ..Log::empty(4, 0) }.filled()
}

pub fn switch_to_rules_3(log: &mut Log) {
    resolve(log, Resolution::Upgrade { rules: Rules(3), not_before_ms: 0 }, &[0, 1, 2]).unwrap();
    log.network = log.network.clone().under(Rules(3));
}

/// Revokes a driver, who then withdraws and is erased. Gives the versions before and after the revocation.
fn erase_a_revoked_driver(log: &mut Log) -> [Position; 2] {
    let (saved, before) = (log.save(0..2, ALL), version(log));
    exclude(log, Target::Driver(driver(0)), 3).unwrap();
    let after = version(log);
    withdraw(log, 0, saved);
    log.epoch(0..4);
    assert!(log.state.exclusions().is_erased(log.first().tenure + 1, &driver(0), saved));
    [before, after]
}

#[test]
fn an_erasure_refuses_no_version_that_a_revocation_had_left_the_trips_out_of() {
    let bars = |log: &Log, versions: [Position; 2]| versions.map(|it| log.state.exclusions().bars(it, false));
    let mut log = Log::founded(4, 0);
    let versions = erase_a_revoked_driver(&mut log);
    assert_eq!(bars(&log, versions), [Some(Abort::Erased), None]);

    let mut log = under_rules_2(charter(4, 0));
    let versions = erase_a_revoked_driver(&mut log);
    assert_eq!(bars(&log, versions), [Some(Abort::Erased); 2]);
    switch_to_rules_3(&mut log);
    assert_eq!(bars(&log, versions), [Some(Abort::Erased), None]);
}

#[test]
fn a_withdrawal_reaches_an_upload_from_before_an_earlier_one_but_only_once_after_the_last() {
    let mut log = Log::founded(4, 0);
    let mut saved = Vec::from_iter((0..Withdrawal::LAST + 2).map(|_| log.save(0..1, ALL)));
    for at in saved.split_off(1).into_iter().rev() {
        assert!(!is_excluded(&log, 0, at));
        withdraw(&mut log, 0, at);
        assert!(is_excluded(&log, 0, at));
        assert_eq!(log.apply(&withdrawal(&log, 0, 0, at)), Err(Rejection::Repeated));
    }
    assert_eq!(log.apply(&withdrawal(&log, 0, 0, saved[0])), Err(Rejection::Repeated));
}

#[test]
fn erasure_waits_for_a_job_that_was_admitted_before_the_withdrawal() {
    let mut log = Log::founded(4, 0);
    let (saved, (job, _)) = (log.save(0..1, ALL), ask(&mut log, None, false).unwrap());
    withdraw(&mut log, 0, saved);
    log.epochs(Some(0..4));
    assert!(!log.state.exclusions().is_erased(log.first().tenure, &driver(0), saved));
    answer(&mut log, job);
    log.epochs(Some(0..4));
    assert!(log.state.exclusions().is_erased(log.first().tenure, &driver(0), saved));
}

#[test]
fn a_job_that_is_being_opened_puts_an_erasure_off_once_and_then_stops() {
    let mut log = Log::founded(4, 0);
    let (saved, needing) = (log.save(0..1, ALL), version(&mut log));
    withdraw(&mut log, 0, saved);
    let (job, _) = ask(&mut log, Some(needing), false).unwrap();
    open(&mut log, job, 0).unwrap();
    log.epochs(Some(0..4));
    let is_erased = |log: &Log| log.state.exclusions().is_erased(log.first().tenure, &driver(0), saved);
    assert_eq!((is_erased(&log), abort_all(&mut log)), (false, vec![]));
    assert_eq!(ask(&mut log, Some(needing), false), Err(Rejection::Barred(Abort::Erased)));
    reach(&mut log, job, 0);
    assert_eq!(abort_all(&mut log), [(job, Abort::Erased)]);
    log.epochs(Some(0..4));
    assert!(is_erased(&log));
}

#[test]
fn nobody_works_on_a_version_that_has_lost_batches_even_to_open_a_round() {
    let mut log = Log::founded(4, 0);
    (0..2).for_each(|driver| _ = log.save(driver..driver + 1, ALL));
    let (job, _) = ask(&mut log, None, true).unwrap();
    open(&mut log, job, 0).unwrap();
    lose(&mut log, ALL, (0..1).into());
    give_up(&mut log, 0..1).unwrap();
    assert_eq!(log.state.jobs().under_way().count(), 0);
    assert_eq!(abort_all(&mut log), [(job, Abort::Lost)]);
}

#[test]
fn groups_give_up_only_batches_that_are_lost_and_jobs_must_then_ask_to_go_on_without_them() {
    let mut log = Log::founded(4, 0);
    (0..2).for_each(|driver| _ = log.save(driver..driver + 1, ALL));
    let (open, old) = ask(&mut log, None, true).unwrap();
    lose(&mut log, &[0], (0..1).into());
    assert_eq!(give_up(&mut log, 0..1), Err(Rejection::NotLost));
    lose(&mut log, &[1, 2], (0..1).into());
    assert_eq!(give_up(&mut log, 0..2), Err(Rejection::NotLost));
    give_up(&mut log, 0..1).unwrap();
    assert_eq!(give_up(&mut log, 0..1), Err(Rejection::Repeated));

    assert_eq!(abort_all(&mut log), [(open, Abort::Lost)]);
    assert_eq!(ask(&mut log, Some(old), true), Err(Rejection::Barred(Abort::Lost)));
    assert_eq!(ask(&mut log, None, false), Err(Rejection::Barred(Abort::Incomplete)));
    let (_, new) = ask(&mut log, None, true).unwrap();
    assert_eq!(log.state.exclusions().of(new), [Excluded::Lost(FIRST, (0..1).into())]);
    log.epoch(0..4);
    assert_eq!((log.first().holders().count(), log.first().incoming().unwrap().unshared()), (4, &(1..2).into()));
}

#[test]
fn signatures_for_a_loss_are_void_once_a_handoff_has_found_the_batches() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, ALL);
    let petition = lost(&log, 3, 0..1);
    log.epochs(Some(0..4));
    lose(&mut log, ALL, (0..1).into());
    assert_eq!(exclude(&mut log, petition, 3), Err(Rejection::NotLost));
}

#[test]
fn a_petition_for_batches_beyond_rescue_does_not_take_them_once_one_more_holder_is_back() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, ALL);
    lose(&mut log, &[0, 1, 2], (0..1).into());
    let petition = lost(&log, 2, 0..1);
    lose(&mut log, &[0], Ranges::default());
    assert_eq!(exclude(&mut log, petition, 3), Err(Rejection::NotLost));
}

#[test]
fn a_petition_that_is_kept_back_counts_for_no_later_outage() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, ALL);
    lose(&mut log, &[0, 1, 2], (0..1).into());
    let petition = lost(&log, 2, 0..1);
    lose(&mut log, &[0, 1, 2], Ranges::default());
    lose(&mut log, &[0, 1, 2], (0..1).into());
    assert_eq!(exclude(&mut log, petition, 3), Err(Rejection::NotLost));

    // Nor where the members were only away, and are away again.
    let mut log = Log::founded(4, 0);
    log.save(0..1, ALL);
    let registration_of_one = |log: &mut Log| {
        log.wait(EPOCH_MS);
        log.chime().unwrap();
        log.apply(&log.join(0, log.state.position().0)).unwrap();
        log.wait(GRACE_MS);
        log.chime().unwrap();
    };
    registration_of_one(&mut log);
    let petition = lost(&log, 2, 0..1);
    (1..4).for_each(|node| _ = log.apply(&log.join(node, log.state.position().0)).unwrap());
    registration_of_one(&mut log);
    assert_eq!(exclude(&mut log, petition, 3), Err(Rejection::NotLost));
    give_up(&mut log, 0..1).unwrap();
}

/// A decree may give the same positions and numbers to other batches.
#[test]
fn a_petition_counts_only_in_its_own_era() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, ALL);
    lose(&mut log, ALL, (0..1).into());
    let (petition, other_era) = (Resolved::new(lost(&log, 2, 0..1)), log.network.in_era(Era(1)));
    let signed = (0..3).fold(petition, |petition, group| petition.signed_by(&other_era, &key("group", group)));
    assert_eq!(log.apply(&signed.into()), Err(Rejection::BadSignature));
}

#[test]
fn a_petition_outlasts_the_departure_of_those_who_are_left_and_their_repeated_claims() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, ALL);
    lose(&mut log, &[0, 1, 2], (0..1).into());
    let petition = lost(&log, 2, 0..1);
    lose(&mut log, ALL, (0..1).into());
    log.epoch(0..3);
    exclude(&mut log, petition, 3).unwrap();
}

#[test]
fn a_partition_that_loses_everything_takes_no_batch_that_was_signed_before() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, ALL);
    let stale = Entry::Batch(log.date(FIRST, ALL, log.batch(0..1)));
    lose(&mut log, ALL, (0..1).into());
    give_up(&mut log, 0..1).unwrap();
    assert_eq!(log.apply(&stale), Err(Rejection::NotTheSuccessor));
    let saved = log.save(0..1, ALL);
    assert_eq!((log.first().forgotten.count(), log.first().first_saved), (1, Some(saved)));
}

#[test]
fn uploads_that_are_excluded_do_not_count_towards_a_new_version() {
    let mut log = Log::founded(4, 3);
    let (saved, _) = (log.save(0..3, ALL), version(&mut log));
    (0..2).for_each(|driver| _ = withdraw(&mut log, driver, saved));
    log.save(0..3, ALL);
    let (job, _) = ask(&mut log, None, false).unwrap();
    assert_eq!(log.state.jobs().get(&job).unwrap().stage, Stage::Waiting);
}

#[test]
fn an_edition_is_reprinted_only_until_an_exclusion_takes_effect() {
    let mut log = Log::founded(4, 3);
    let (saved, _) = (log.save(0..9, ALL), version(&mut log));
    (0..2).for_each(|driver| _ = withdraw(&mut log, driver, saved));
    let reprint = version(&mut log);
    withdraw(&mut log, 2, saved);
    let (job, _) = ask(&mut log, None, false).unwrap();
    assert_eq!(log.state.jobs().get(&job).unwrap().stage, Stage::Waiting);

    // Who is new in an edition never changes, or its reprints would differ by one driver.
    let has_withdrawn = |version| log.state.exclusions().has_withdrawn(version, &driver(0));
    assert_eq!([reprint, log.state.position()].map(has_withdrawn), [false, true]);
}

/// They would not be new in it, so every cell would be withheld.
#[test]
fn drivers_who_have_withdrawn_bring_no_edition_nearer_and_their_trips_end_the_reprints() {
    let mut log = Log::founded(4, 3);
    let (saved, _) = (log.save(0..9, ALL), version(&mut log));
    log.save(0..2, ALL);
    (0..3).for_each(|driver| _ = withdraw(&mut log, driver, saved));
    for newcomers in [9..12, 12..15] {
        log.save(0..3, ALL);
        let (job, _) = ask(&mut log, None, false).unwrap();
        for driver in newcomers {
            assert_eq!(log.state.jobs().get(&job).unwrap().stage, Stage::Waiting, "before driver {driver}");
            log.save(driver..driver + 1, ALL);
        }
        assert!(log.state.jobs().get(&job).unwrap().stage.version().is_some());
    }
}

#[test]
fn later_contributors_count_once_each_when_the_first_ones_withdraw() {
    for leavers in [6, 60] {
        let mut log = Log::founded(4, 3);
        log.save(100..103, ALL);
        version(&mut log);
        let saved = log.save(0..leavers + 2, ALL);
        (0..leavers).for_each(|driver| _ = withdraw(&mut log, driver, saved));
        log.save(leavers..leavers + 1, ALL);
        let (job, _) = ask(&mut log, None, false).unwrap();
        assert_eq!(log.state.jobs().get(&job).unwrap().stage, Stage::Waiting);
        log.save(103..104, ALL);
        assert!(log.state.jobs().get(&job).unwrap().stage.version().is_some(), "{leavers} have withdrawn");
    }
}

#[test]
fn empty_uploads_replace_nothing_and_neither_end_the_reprints_nor_bring_an_edition_nearer() {
    let mut log = Log::founded(4, 3);
    let (saved, _) = (log.save(0..9, ALL), version(&mut log));
    withdraw(&mut log, 0, saved);
    let mut empty = log.batch(0..9);
    empty.uploads.iter_mut().for_each(|upload| upload.runs.clear());
    log.apply(&Entry::Batch(log.date(FIRST, ALL, empty))).unwrap();
    let reprint = version(&mut log);
    assert_eq!(log.state.jobs().last_version().unwrap().since, Some(Position(0)));
    assert_eq!(log.state.exclusions().of(reprint), []);

    log.save(9..10, ALL);
    let (job, _) = ask(&mut log, None, false).unwrap();
    assert_eq!(log.state.jobs().get(&job).unwrap().stage, Stage::Waiting);
}

#[test]
fn uploads_are_numbered_afresh_only_from_the_loss_of_every_batch() {
    let mut log = Log::founded(4, 3);
    log.save(0..1, ALL);
    log.save(1..9, ALL);
    lose(&mut log, ALL, (0..1).into());
    give_up(&mut log, 0..1).unwrap();
    assert_eq!(log.state.numbered_since(&driver(0)), Position(0));
    lose(&mut log, ALL, (0..2).into());
    give_up(&mut log, 1..2).unwrap();
    assert_eq!(log.state.numbered_since(&driver(0)), log.state.position());
}

#[test]
fn both_halves_of_a_split_remember_that_the_whole_numbered_its_uploads_afresh() {
    let mut log = Log::founded(4, 0);
    log.save(0..9, ALL);
    lose(&mut log, ALL, (0..1).into());
    let loss = give_up(&mut log, 0..1).unwrap();
    assert_eq!(log.epochs([0..9, 0..9, 0..9]), [1, 1, 2]);
    assert!((0..9).any(|who| log.state.partition_of(&driver(who)).unwrap().id != FIRST));
    assert_eq!(Vec::from_iter((0..9).map(|who| log.state.numbered_since(&driver(who)))), [loss; 9]);
}

#[test]
fn an_edition_is_not_reprinted_after_a_loss() {
    let mut log = Log::founded(4, 3);
    log.save(0..1, ALL);
    log.save(1..9, ALL);
    version(&mut log);
    lose(&mut log, ALL, (0..1).into());
    give_up(&mut log, 0..1).unwrap();
    let (job, _) = ask(&mut log, None, true).unwrap();
    assert_eq!(log.state.jobs().get(&job).unwrap().stage, Stage::Waiting);
}

#[test]
fn an_edition_gets_its_routine_questions_after_a_loss() {
    let mut charter = charter(4, 3);
    charter.parameters.edition_ms = 60_000;
    let mut log = Log::founded_on(charter);
    log.save(0..1, ALL);
    log.save(1..9, ALL);
    lose(&mut log, ALL, (0..1).into());
    give_up(&mut log, 0..1).unwrap();
    let (job, _) = ask(&mut log, None, true).unwrap();
    answer(&mut log, job);
    for _ in Routine::questions() {
        let request = Routine::next(&log.network, &log.state, log.now.unix_ms()).unwrap();
        log.apply(&Entry::Job(request)).unwrap();
    }
    assert_eq!((log.state.jobs().open().len(), abort_all(&mut log)), (2, vec![]));
}

mod open_bugs {
    use super::*;

    /// K56.
    #[test]
    #[should_panic(expected = "one driver's withdrawal has ended a version")]
    fn an_old_version_outlives_a_withdrawal() {
        let mut log = Log::founded(4, 0);
        let (saved, old) = (log.save(0..9, ALL), version(&mut log));
        withdraw(&mut log, 0, saved);
        log.epoch(0..4);
        let asked = ask(&mut log, Some(old), false);
        assert_ne!(asked, Err(Rejection::Barred(Abort::Erased)), "one driver's withdrawal has ended a version");
    }

    /// K59.
    #[test]
    #[should_panic(expected = "an acknowledged upload is left out")]
    fn a_corrected_file_counts_once_it_is_acknowledged() {
        let mut log = Log::founded(4, 3);
        let saved = log.save(0..9, ALL);
        withdraw(&mut log, 0, saved);
        let corrected = log.save(0..1, ALL);
        assert!(!is_excluded(&log, 0, corrected), "an acknowledged upload is left out");
    }
}
