use ledgerline_ledger::*;
use ledgerline_sharing::Digest;

use crate::fixture::*;

const ALL: &[u8] = &[0, 1, 2, 3];
const BATCHES: History = History::Partition(FIRST);

/// The indices of the records that the state carries. They must be the very ones that were filed.
fn carried(log: &Log, history: History) -> Vec<u64> {
    let check = |(index, record): (u64, &Record)| {
        assert!(log.filed.iter().any(|filed| (filed.index, &filed.record) == (index, record)));
        index
    };
    log.state.unconfirmed(history).map(check).collect()
}

#[test]
fn a_batch_stays_in_the_state_until_the_next_or_a_handover() {
    let mut log = Log::founded(4, 0);
    for number in 0..3 {
        log.save(0..1, ALL);
        assert_eq!(carried(&log, BATCHES), [number]);
    }
    log.epoch(0..4);
    assert_eq!(carried(&log, BATCHES), [2]);
    log.hand_all_over_with(ALL);
    assert!(carried(&log, BATCHES).is_empty() && !log.state.has_uncarried(BATCHES));
}

#[test]
fn a_resharing_stays_until_its_committee_signs_at_a_later_time() {
    let (mut log, history) = (Log::founded(4, 0), History::Custody(FIRST, 0));
    (0..3).for_each(|_| _ = log.save(0..1, &ALL[..3]));
    (0..2).for_each(|batch| log.carry_in(FIRST, 0, batch, ALL));
    log.wait(1);
    log.save(0..1, ALL);
    assert_eq!(carried(&log, history), [0, 1]);
    log.carry_in(FIRST, 0, 2, ALL);
    assert_eq!(carried(&log, history), [2]);
}

#[test]
fn both_halves_of_a_split_carry_the_last_records_of_the_whole() {
    let mut log = Log::founded(4, 0);
    log.epochs([0..9, 0..9]);
    log.save(0..7, &ALL[..3]);
    log.carry_in(FIRST, log.first().tenure, 0, ALL);
    assert_eq!(log.epoch(0..9), 2);
    for half in log.state.partitions() {
        assert_eq!(carried(&log, History::Partition(half.id)), [0]);
        assert_eq!(carried(&log, History::Custody(half.id, half.tenure)), [0]);
    }
}

#[test]
fn the_state_keeps_nothing_of_a_released_committees_records() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, ALL);
    log.epochs(Some(0..4));
    let record = borsh::to_vec(&log.filed.last().unwrap().record).unwrap();
    let is_carried = |log: &Log| borsh::to_vec(&log.state).unwrap().windows(record.len()).any(|bytes| bytes == record);
    assert!(is_carried(&log));
    log.epochs(Some(0..4));
    assert!(!is_carried(&log));
}

#[test]
fn every_node_keeps_the_records_from_before_the_switch_until_the_committee_has_signed_again() {
    let network = Network::founded_under(charter(4, 0), Rules::FIRST).unwrap();
    let mut log = Log { state: State::founding(&network), network, ..Log::empty(4, 0) };
    (0..4).for_each(|index| _ = log.apply(&log.join(index, 0)).unwrap());
    log.apply(&reveal(3)).unwrap();
    log.save(0..1, ALL);
    crate::resolutions::resolve(&mut log, Resolution::Upgrade { rules: Rules(2), not_before_ms: 0 }, &[0, 1, 2])
        .unwrap();
    assert!(carried(&log, BATCHES).is_empty() && log.state.has_uncarried(BATCHES));
    log.save(0..1, ALL);
    assert!(carried(&log, BATCHES) == [1] && !log.state.has_uncarried(BATCHES));
}

#[test]
fn a_stand_in_is_good_for_the_halves_of_the_partition_that_made_it_and_not_for_its_sibling() {
    let mut log = Log::founded(4, 0);
    log.epochs([0..9, 0..9]);
    let whole = log.first().blank(0);
    assert_eq!(log.epoch(0..9), 2);
    let (lower, upper) = (log.first().blank(0), log.state.partition(PartitionId(1)).unwrap().range);
    assert!(!whole.omits_some_of(upper) && lower.omits_some_of(upper) && !lower.omits_some_of(log.first().range));
}

pub fn other_history(leaves: u64) -> Accumulator {
    let mut tree = Tree::default();
    (0..leaves).for_each(|leaf| tree.push(Digest::of("leaf", &leaf)));
    tree.accumulator(leaves).unwrap()
}

fn amendment(log: &Log, seats: &[u8], after: Accumulator) -> Entry {
    let (before, replaced) = (log.first().history.clone(), (0..1).into());
    let amendment = Amendment { history: BATCHES, tenure: 0, before, after, replaced };
    Entry::Amendment(log.signed(FIRST, 0, seats, amendment))
}

#[test]
fn a_quorum_may_amend_a_history_as_it_stands_but_not_its_length() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, ALL);
    let stale = amendment(&log, ALL, other_history(1));
    log.save(1..2, ALL);
    assert_eq!(log.apply(&stale), Err(Rejection::Outdated));
    assert_eq!(log.apply(&amendment(&log, ALL, other_history(1))), Err(Rejection::Malformed));
    let rootless = borsh::from_slice(&borsh::to_vec(&(2u64, Vec::<Digest>::new())).unwrap()).unwrap();
    assert_eq!(log.apply(&amendment(&log, ALL, rootless)), Err(Rejection::Malformed));
    let too_few = Err(Rejection::TooFewSignatures { given: 2, needed: 3 });
    assert_eq!(log.apply(&amendment(&log, &ALL[..2], other_history(2))), too_few);

    let sound = amendment(&log, &ALL[..3], other_history(2));
    log.apply(&sound).unwrap();
    assert_eq!((log.first().history.clone(), log.apply(&sound)), (other_history(2), Err(Rejection::Repeated)));
}

#[test]
fn the_last_members_who_could_rescue_the_batches_may_amend_too() {
    let mut log = Log::founded(8, 0);
    log.save(0..1, ALL);
    log.wait(GRACE_MS);
    log.apply(&log.alarm(3)).unwrap();
    log.registration_of(0..8, &[0, 1].map(|seat| log.member(FIRST, seat).public()));
    let too_few = Err(Rejection::TooFewSignatures { given: 1, needed: 2 });
    assert_eq!(log.apply(&amendment(&log, &[3], other_history(1))), too_few);
    log.apply(&amendment(&log, &[2, 3], other_history(1))).unwrap();
}

#[test]
fn no_committee_amends_anothers_resharings_nor_a_volume_that_is_not_begun() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, ALL);
    log.epoch(0..4);
    log.carry_in(FIRST, 1, 0, ALL);
    for history in [History::Custody(FIRST, 1), History::Public(0)] {
        let before = log.state.history(history).cloned().unwrap_or_default();
        let (after, replaced) = (other_history(1), (0..1).into());
        let amendment = log.signed(FIRST, 0, ALL, Amendment { history, tenure: 0, before, after, replaced });
        assert_eq!(log.apply(&Entry::Amendment(amendment)), Err(Rejection::NotAMember));
    }
}
