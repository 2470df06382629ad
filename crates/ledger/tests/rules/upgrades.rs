//! The switch from one number of the rules to the next.

use ledgerline_ledger::*;

use crate::fixture::*;
use crate::jobs::{outcome, weighing};
use crate::resolutions::resolve;
use crate::verdicts::wrong_opening;

const UPGRADE: Resolution = Resolution::Upgrade { rules: Rules(2), not_before_ms: 0 };
const MAJORITY: &[u32] = &[0, 1, 2];
const QUORUM: &[u8] = &[0, 1, 2];

/// A log of the first release, in which everybody signs as that did.
pub fn old_log() -> Log {
    let network = Network::founded_under(charter(4, 0), Rules::FIRST).unwrap().under(Rules::FIRST);
    Log { state: State::founding(&network), network, ..Log::empty(4, 0) }.filled()
}

pub fn switch(log: &mut Log) {
    resolve(log, UPGRADE, MAJORITY).unwrap();
    log.network = log.network.clone().under(Rules(2));
}

fn petition(network: &Network, resolution: Resolution) -> Vec<u8> {
    let sign = |resolved: Resolved, &group: &u32| resolved.signed_by(network, &key("group", group));
    borsh::to_vec(&Item::Entry(MAJORITY.iter().fold(Resolved::new(resolution), sign).into())).unwrap()
}

#[test]
fn a_majority_switches_the_rules_once_at_one_position_and_not_before_its_time() {
    let mut log = old_log();
    assert_eq!(resolve(&mut log, UPGRADE, &[0, 1]), Err(Rejection::TooFewSignatures { given: 2, needed: 3 }));
    let timed = Resolution::Upgrade { rules: Rules(2), not_before_ms: log.now.unix_ms() + 1000 };
    assert_eq!(resolve(&mut log, timed.clone(), MAJORITY), Err(Rejection::NotDue));
    log.wait(1000);
    resolve(&mut log, timed, MAJORITY).unwrap();

    let at = log.state.position().0;
    assert_eq!([1, at, at + 1].map(|at| log.state.rules_at(Position(at))), [1, 1, 2].map(Rules));
    let to = |rules| Resolution::Upgrade { rules: Rules(rules), not_before_ms: 0 };
    let outcomes = [1, 2, Rules::current().0 + 1].map(|rules| resolve(&mut log, to(rules), MAJORITY));
    assert_eq!(outcomes, [Rejection::Repeated, Rejection::Repeated, Rejection::NeedsUpgrade].map(Err));
}

#[test]
fn a_new_network_has_todays_rules_from_its_start_and_its_name_says_so() {
    let (new, old) = (Network::new(charter(4, 0)).unwrap(), old_log().network);
    assert_eq!([&new, &old].map(|it| State::founding(it).rules()), [Rules::current(), Rules::FIRST]);
    assert_ne!(new.id(), old.id());
}

#[test]
fn a_state_keeps_its_rules_as_it_travels_and_one_of_later_rules_is_not_read() {
    let mut log = old_log();
    let old = log.state.clone();
    switch(&mut log);
    let states = [old.clone(), log.state.clone(), old];
    assert_eq!(borsh::from_slice::<[State; 3]>(&borsh::to_vec(&states).unwrap()).unwrap(), states);

    let mut later = borsh::to_vec(&State::default()).unwrap();
    later[size_of::<Position>()] += 1;
    assert!(borsh::from_slice::<State>(&later).unwrap_err().to_string().contains("the state is of rules"));
}

/// A job with one round in the log, of which the home may open so many.
fn under_way(log: &mut Log, openings: u32) -> JobId {
    let request = weighing(log, 0, None, 1);
    let job = request.id(&log.network);
    log.apply(&Entry::Job(request)).unwrap();
    log.apply(&Entry::Opening(log.attest(FIRST, QUORUM, Opening { job, round: openings - 1 }))).unwrap();
    log.apply(&first_milestone(log, job)).unwrap();
    job
}

fn first_milestone(log: &Log, job: JobId) -> Entry {
    Entry::Milestone(log.attest(FIRST, QUORUM, Milestone { job, round: 0, progress: vec![7] }))
}

#[test]
fn a_running_job_begins_again_on_its_version_however_late_and_nothing_of_the_old_engine_counts() {
    let mut log = old_log();
    let job = under_way(&mut log, 1);
    let (stage, milestone) = (log.state.jobs().get(&job).unwrap().stage, first_milestone(&log, job));
    let answer = Entry::Outcome(log.attest(FIRST, QUORUM, outcome(&log, job)));
    log.save(0..3, QUORUM);
    log.wait(400 * 86_400_000);
    switch(&mut log);

    let event = Event::Upgraded { rules: Rules(2), opened: vec![(job, vec![7])] };
    assert_eq!(log.filed.last().unwrap().record.event, event);
    let again = log.state.jobs().get(&job).unwrap();
    assert_eq!((again.stage, again.milestones, again.progress.len()), (stage, 0, 0));
    assert_eq!(log.state.to_abort(log.now), None);
    assert_eq!([log.apply(&milestone), log.apply(&answer)], [Err(Rejection::BadSignature); 2]);
    log.apply(&first_milestone(&log, job)).unwrap();
    log.apply(&Entry::Outcome(log.attest(FIRST, QUORUM, outcome(&log, job)))).unwrap();
}

#[test]
fn the_switch_lets_nobody_cancel_a_job_of_which_the_log_lacks_an_opened_round() {
    let mut log = old_log();
    let jobs = [1, 2].map(|openings| under_way(&mut log, openings));
    switch(&mut log);
    let cancel =
        |job| log.apply(&Entry::Cancel(Signed::new(&log.network, &key("analyst", 0), Cancellation(job)))).err();
    assert_eq!(jobs.map(cancel), [None, Some(Rejection::BeingOpened)]);
}

#[test]
fn evidence_counts_only_under_the_rules_of_its_signatures() {
    let accusations = |log: &Log| {
        let verdict = wrong_opening(log);
        let finding = Finding::of(&log.network, &verdict).unwrap();
        let jurors = [1, 2].map(|seat| log.member(FIRST, seat));
        let jurors = jurors.map(|key| (key.public(), key.sign(&finding.digest(&log.network)))).into();
        let warrant = Signed::new(&log.network, &key("node", 1), Warrant::of_block(&log.network, &[b"rubbish"]));
        let breach = Accusation::Breach(Breach::new(warrant, b"rubbish").into());
        [Accusation::Proved(verdict.into()), Accusation::Sworn { finding, jurors }, breach].map(Entry::Verdict)
    };
    let counts = |log: &Log, entry: &Entry| log.state.clone().apply(&log.network, &Plain, log.now, entry).is_ok();
    let mut log = old_log();
    let old = accusations(&log);
    assert!(old.iter().all(|entry| counts(&log, entry)));
    switch(&mut log);
    assert!(!old.iter().any(|entry| counts(&log, entry)));
    assert!(accusations(&log).iter().all(|entry| counts(&log, entry)));
}

#[test]
fn whoever_proposes_the_upgrade_is_not_named_though_it_is_rubbish_under_the_old_rules() {
    let mut log = old_log();
    let entry = petition(&log.network, UPGRADE);
    let [as_old_program, as_new] = [Rules::FIRST, Rules(2)].map(|rules| {
        let network = log.network.clone().under(rules);
        let warrant = Signed::new(&network, &key("node", rules.0.into()), Warrant::of_block(&network, &[&entry]));
        Entry::Verdict(Accusation::Breach(Breach::new(warrant, &entry).into()))
    });
    assert_eq!(log.apply(&as_new), Err(Rejection::NotProved));
    log.apply(&as_old_program).expect("the first release would have named it, and its blocks must replay alike");
    switch(&mut log);
    assert_eq!(log.apply(&as_new), Err(Rejection::NotProved));
}

#[test]
fn a_later_kind_of_entry_is_rubbish_under_the_old_rules_even_if_it_goes_on_beyond_its_head() {
    let signatures = (0..1000).map(|group| (key("group", group).public(), ledgerline_committee::Signature([0; 64])));
    let entry = Item::Entry(Resolved { resolution: UPGRADE, signatures: signatures.collect() }.into());
    let judge = |log: Log| is_rubbish(&log.network, &borsh::to_vec(&entry).unwrap());
    assert_eq!([old_log(), Log::empty(4, 0)].map(judge), [true, false]);
}

#[test]
fn an_entry_has_one_spelling_that_the_council_takes() {
    const SIGNATURE_BYTES: usize = 32 + 64;
    for (network, is_strict) in [(old_log().network, false), (Log::empty(4, 0).network, true)] {
        let entry = petition(&network, Resolution::RaiseBound(1 << 30));
        let (mut reordered, signatures) = (entry.clone(), entry.len() - 3 * SIGNATURE_BYTES);
        reordered[signatures..].rotate_left(SIGNATURE_BYTES);
        assert_eq!(borsh::from_slice::<Item>(&reordered).unwrap(), borsh::from_slice(&entry).unwrap());
        assert_eq!([is_rubbish(&network, &entry), is_rubbish(&network, &reordered)], [false, is_strict]);
        assert!(!is_unknown(&reordered));
    }
}

const DAY_MS: u64 = 86_400_000;

fn switch_to_rules_3(log: &mut Log) {
    resolve(log, Resolution::Upgrade { rules: Rules(3), not_before_ms: 0 }, MAJORITY).unwrap();
}

fn day_of(log: &Log, batch: Position) -> Option<u32> {
    (0..20).find(|&first| {
        log.state.saved_on(ledgerline_query::Days { first, end: first + 1 }, log.state.position())(batch)
    })
}

#[test]
fn the_first_releases_batches_have_the_day_of_the_switch_whichever_a_node_has_replayed() {
    for switch in [switch, switch_to_rules_3] {
        let mut log = old_log();
        log.wait(3 * DAY_MS);
        let early = log.save(0..3, QUORUM);
        log.state = borsh::from_slice(&borsh::to_vec(&log.state).unwrap()).unwrap();
        let replayed = log.save(3..5, QUORUM);
        switch(&mut log);
        assert_eq!([early, replayed].map(|batch| day_of(&log, batch)), [Some(3); 2]);
    }
}

#[test]
fn rules_3_bring_every_state_that_the_second_release_misdated_to_the_sound_one() {
    let mut log = old_log();
    let mut batches = Vec::new();
    for day in 1..=4 {
        log.wait(DAY_MS);
        batches.push(log.save(day..day + 1, QUORUM));
        if day == 3 {
            switch(&mut log);
            batches.push(log.save(0..1, QUORUM));
        }
    }
    let sound = borsh::to_vec(&log.state).unwrap();
    let run = |day: u32, first: Position, logbooks: u64| (day, first, 8 * logbooks, logbooks);
    let table = |runs: &[_]| borsh::to_vec(&[runs, &[run(4, batches[4], 1)]].concat()).unwrap();
    let right = table(&[run(3, Position(0), 4)]);
    let at = sound.windows(right.len()).position(|bytes| bytes == right).unwrap();
    switch_to_rules_3(&mut log);
    let mended = log.state.clone();
    assert_eq!(Vec::from_iter(batches.iter().flat_map(|&batch| day_of(&log, batch))), [3, 3, 3, 3, 4]);

    for spoilt in [
        table(&[run(3, batches[2], 5)]),
        table(&[run(2, batches[1], 1), run(3, batches[2], 5)]),
        table(&[run(1, batches[0], 1), run(2, batches[1], 1), run(3, Position(0), 4)]),
    ] {
        log.state = borsh::from_slice(&[&sound[..at], &spoilt, &sound[at + right.len()..]].concat()).unwrap();
        switch_to_rules_3(&mut log);
        assert_eq!(log.state, mended);
    }
}

#[test]
fn a_kind_of_entry_that_a_release_lacked_is_rubbish_under_its_rules() {
    for (rules, entries, resolutions) in [(1, 26, 7), (2, 33, 10), (3, 34, 10), (4, 39, 12)] {
        let network = old_log().network.under(Rules(rules));
        let later_entries = (entries..=u8::MAX).map(|kind| vec![0, kind]);
        for head in later_entries.chain((resolutions..=u8::MAX).map(|kind| vec![0, 16, kind])) {
            assert!(is_rubbish(&network, &[head, vec![1; 1 << 17]].concat()));
        }
    }
}

#[test]
fn a_call_that_the_log_has_taken_is_carried_out_though_the_groups_have_changed_since() {
    let mut log = old_log();
    switch(&mut log);
    let signed = |not_before_ms| {
        let upgrade = Resolved::new(Resolution::Upgrade { rules: Rules(3), not_before_ms });
        MAJORITY.iter().fold(upgrade, |it, &group| it.signed_by(&log.network, &key("group", group)))
    };
    let (called, other) = (signed(0), signed(1));
    log.apply(&Entry::Proposal(called.clone())).unwrap();
    for group in [10, 11] {
        resolve(&mut log, Resolution::Admit(key("group", group).public()), MAJORITY).unwrap();
    }
    assert_eq!(log.apply(&other.into()).err(), Some(Rejection::TooFewSignatures { given: 3, needed: 4 }));
    log.apply(&called.into()).unwrap();
    assert_eq!(log.state.rules(), Rules(3));
}
