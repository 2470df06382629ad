use ledgerline_ledger::*;

use crate::fixture::*;

/// The state, as if only empty blocks had come for so long.
fn after(log: &Log, ms: u64) -> Snapshot {
    let moment = Moment { time_ms: log.now.time_ms + ms, ..log.now };
    Snapshot { tip: Tip { moment, ..Tip::default() }, state: log.state.clone() }
}

#[test]
fn the_log_is_idle_once_nothing_has_changed_for_a_while_but_never_under_the_first_rules() {
    assert_eq!([14_999, 15_000].map(|ms| after(&Log::founded(4, 0), ms).is_idle()), [false, true]);
    let network = Network::founded_under(charter(4, 0), Rules::FIRST).unwrap().under(Rules::FIRST);
    let first = Log { state: State::founding(&network), network, ..Log::empty(4, 0) }.filled();
    assert!(!after(&first, 60_000).is_idle());
}

#[test]
fn it_is_not_while_a_registration_or_a_roll_call_is_open() {
    let (mut registering, mut calling) = (Log::founded(4, 0), Log::founded(4, 0));
    registering.now.time_ms += GRACE_MS;
    registering.apply(&registering.alarm(0)).unwrap();
    calling.tick(0);
    calling.tick(EPOCH_MS / 2);
    assert_eq!([registering, calling].map(|log| after(&log, 60_000).is_idle()), [false; 2]);
}

#[test]
fn it_is_while_a_job_waits_for_review_and_no_longer() {
    let mut log = crate::holds::founded();
    let job = log.ask(0, Declaration::Review);
    assert!(after(&log, 60_000).is_idle());
    (0..2).for_each(|group| _ = log.approve(group, job).unwrap());
    assert!(!after(&log, 60_000).is_idle());
}

#[test]
fn an_idle_state_has_a_few_chances_to_be_certified_and_then_one_in_five_minutes() {
    let log = Log::founded(4, 0);
    let due = |second: &u64| after(&log, second * 1000).is_due(after(&log, second * 1000 - 1000).tip);
    assert_eq!(Vec::from_iter((1..600).filter(due)), [4, 20, 80, 200, 500]);
}
