use ledgerline_ledger::*;
use ledgerline_sharing::Digest;

use crate::fixture::*;

fn holding(log: &Log, seat: u8, missing: &[u64]) -> Entry {
    let (as_of, batches) = (log.state.position(), log.first().extent.batches);
    let claim = Holding { partition: FIRST, tenure: 0, as_of, batches, missing: missing.iter().copied().collect() };
    Entry::Holding(Signed::new(&log.network, &log.member(FIRST, seat), claim))
}

fn resharing(log: &Log, batch: u64, seats: &[u8], passed_over: &[usize]) -> Entry {
    sponsored(log, batch, seats, passed_over, None)
}

fn sponsored(log: &Log, batch: u64, seats: &[u8], passed_over: &[usize], sponsor: Option<u8>) -> Entry {
    let resharing = Resharing {
        partition: FIRST,
        tenure: 0,
        made_ms: log.now.time_ms,
        loads: vec![Load {
            from: vec![0],
            batches: (batch..batch + 1).into(),
            transcripts: Digest::of("transcripts", &(batch, log.state.position())),
        }],
        passed_over: passed_over.iter().copied().collect(),
        sponsor,
    };
    Entry::Resharing(log.attest(FIRST, seats, resharing))
}

fn holders(log: &Log) -> Vec<usize> {
    log.first().holders().iter().collect()
}

#[test]
fn a_batch_needs_a_quorum_of_distinct_genuine_signatures() {
    let mut log = Log::founded(4, 0);
    let signed_by = |seats: &[u8]| log.date(FIRST, seats, log.batch(0..2));
    let (few, doubled, mut altered) = (signed_by(&[0, 1]), signed_by(&[0, 1, 1]), signed_by(&[0, 1, 2]));
    altered.statement.uploads.pop();
    assert_eq!(log.apply(&Entry::Batch(few)), Err(Rejection::TooFewSignatures { given: 2, needed: 3 }));
    assert_eq!(log.apply(&Entry::Batch(doubled)), Err(Rejection::BadSignature));
    assert_eq!(log.apply(&Entry::Batch(altered)), Err(Rejection::BadSignature));
    log.save(0..2, &[0, 1, 2]);
    assert_eq!(log.state.extent(), Extent { batches: 1, uploads: 2, logbooks: 2, rows: 16 });
}

#[test]
fn the_log_takes_one_successor_once() {
    let mut log = Log::founded(4, 0);
    let [one, rival] = [0..1, 1..2].map(|drivers| Entry::Batch(log.date(FIRST, &[0, 1, 2], log.batch(drivers))));
    log.apply(&one).unwrap();
    assert_eq!(log.apply(&one), Err(Rejection::Repeated));
    assert_eq!(log.apply(&rival), Err(Rejection::NotTheSuccessor));
    log.save(1..2, &[0, 1, 2]);
    assert_eq!(log.apply(&one), Err(Rejection::NotTheSuccessor));
}

#[test]
fn a_committee_saves_only_for_its_own_partition() {
    let mut log = Log::founded(14, 0);
    let strays = Entry::Batch(log.date(FIRST, &[0, 1, 2], log.batch(0..20)));
    assert_eq!(log.apply(&strays), Err(Rejection::WrongPartition));
    let usurped = Entry::Batch(log.date(PartitionId(1), &[0, 1, 2], log.batch(0..0)));
    assert_eq!(log.apply(&usurped), Err(Rejection::BadSignature));
}

#[test]
fn a_member_becomes_a_holder_by_catching_up_and_stops_by_losing_its_disk() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, &[0, 1, 2]);
    let caught_up = holding(&log, 3, &[]);
    log.save(1..2, &[1, 2, 3]);
    assert_eq!(holders(&log), [1, 2]);
    log.apply(&caught_up).unwrap();
    assert_eq!(holders(&log), [1, 2, 3]);
    log.apply(&holding(&log, 3, &[0, 1])).unwrap();
    assert_eq!(log.apply(&caught_up), Err(Rejection::Repeated));
    assert_eq!(holders(&log), [1, 2]);
}

#[test]
fn a_claim_says_nothing_of_batches_that_came_after_it() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, &[0, 1, 2]);
    let caught_up = holding(&log, 3, &[]);
    log.save(1..2, &[0, 1, 2]);
    log.apply(&caught_up).unwrap();
    assert_eq!([0, 1].map(|batch| log.first().holders_of(batch).count()), [4, 3]);
}

#[test]
fn a_new_sharing_drops_a_holder_only_if_all_its_signers_pass_that_holder_over() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, &[0, 1, 2]);
    assert_eq!(log.apply(&resharing(&log, 0, &[1, 2, 3], &[])), Err(Rejection::HolderLeftOut));
    assert_eq!(log.apply(&resharing(&log, 0, &[1, 2, 3], &[1])), Err(Rejection::HolderLeftOut));
    log.apply(&resharing(&log, 0, &[1, 2, 3], &[0])).unwrap();
    assert_eq!(holders(&log), [1, 2, 3]);
}

#[test]
fn a_new_sharing_needs_a_new_holder_and_voids_claims_on_the_old() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, &[0, 1, 2]);
    assert_eq!(log.apply(&resharing(&log, 0, &[0, 1, 2], &[])), Err(Rejection::NoNewHolder));
    assert_eq!(log.apply(&resharing(&log, 1, &[0, 1, 2, 3], &[])), Err(Rejection::Premature));
    log.apply(&holding(&log, 0, &[0])).unwrap();
    let (on_the_old, new) = (holding(&log, 0, &[]), resharing(&log, 0, &[1, 2, 3], &[]));
    log.apply(&new).unwrap();
    assert_eq!(log.apply(&on_the_old), Err(Rejection::Outdated));
    assert_eq!(log.apply(&new), Err(Rejection::Repeated));
    assert_eq!(holders(&log), [1, 2, 3]);
}

#[test]
fn one_entry_takes_many_loads_if_they_are_apart_and_some_batch_gains_a_holder() {
    let mut log = Log::founded(4, 0);
    (0..4).for_each(|driver| _ = log.save(driver..driver + 1, &[0, 1, 2, 3][..3 + driver as usize / 3]));
    let repair_pipeline = |log: &Log, loads: &[&[u64]]| {
        let load = |batches: &&[u64]| Load {
            from: vec![0],
            batches: batches.iter().copied().collect(),
            transcripts: Digest([7; 32]),
        };
        let (loads, made_ms, passed_over) = (loads.iter().map(load).collect(), log.now.time_ms, Seats::default());
        let resharing = Resharing { partition: FIRST, tenure: 0, made_ms, loads, passed_over, sponsor: None };
        Entry::Resharing(log.attest(FIRST, &[0, 1, 2, 3], resharing))
    };
    assert_eq!(log.apply(&repair_pipeline(&log, &[])), Err(Rejection::Malformed));
    assert_eq!(log.apply(&repair_pipeline(&log, &[&[0, 1], &[1, 2]])), Err(Rejection::Malformed));
    assert_eq!(log.apply(&repair_pipeline(&log, &[&[3]])), Err(Rejection::NoNewHolder));
    log.apply(&repair_pipeline(&log, &[&[0, 2], &[1, 3]])).unwrap();
    assert_eq!(holders(&log), [0, 1, 2, 3]);
}

#[test]
fn a_batch_is_saved_only_on_the_fresh_word_of_a_quorum() {
    let mut log = Log::founded(4, 0);
    let old = log.date(FIRST, &[0, 1, 2, 3], log.batch(0..1));
    log.now.time_ms += DatedSignature::LIFE_MS + 1;
    let renewed_by = |log: &Log, seats: &[u8]| {
        let mut batch = log.date(FIRST, seats, old.statement.clone());
        batch.signatures.extend(&old.signatures[seats.len()..]);
        batch
    };
    for seats in [&[][..], &[0, 1]] {
        assert_eq!(log.apply(&Entry::Batch(renewed_by(&log, seats))), Err(Rejection::Outdated));
    }
    let mut redated = old.clone();
    redated.signatures.iter_mut().for_each(|(_, signature)| signature.made_ms = log.now.time_ms);
    assert_eq!(log.apply(&Entry::Batch(redated)), Err(Rejection::BadSignature));
    log.apply(&Entry::Batch(renewed_by(&log, &[0, 1, 2]))).unwrap();
    assert_eq!(holders(&log), [0, 1, 2]);
}

#[test]
fn a_resharing_counts_only_for_a_moment_after_it_is_signed() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, &[0, 1, 2]);
    let (entry, made_ms) = (resharing(&log, 0, &[1, 2, 3], &[0]), log.now.time_ms);
    for (now_ms, why) in
        [(made_ms - 1, Rejection::Premature), (made_ms + Resharing::PASSING_OVER_MS + 1, Rejection::Outdated)]
    {
        log.now.time_ms = now_ms;
        assert_eq!(log.apply(&entry), Err(why));
    }
}

#[test]
fn one_that_passes_nobody_over_may_be_slow_to_reach_the_log() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, &[0, 1, 2]);
    let entry = resharing(&log, 0, &[0, 1, 2, 3], &[]);
    log.now.time_ms += Resharing::LIFE_MS + 1;
    assert_eq!(log.apply(&entry), Err(Rejection::Outdated));
    log.now.time_ms -= 1;
    log.apply(&entry).unwrap();
    assert_eq!(holders(&log), [0, 1, 2, 3]);
}

#[test]
fn no_resharing_voids_another_and_none_is_taken_twice() {
    let mut log = Log::founded(4, 0);
    log.save(0..1, &[0, 1, 2]);
    let first = resharing(&log, 0, &[0, 1, 2, 3], &[]);
    log.apply(&holding(&log, 3, &[0])).unwrap();
    let second = resharing(&log, 0, &[0, 1, 2, 3], &[]);
    for entry in [&second, &first] {
        log.apply(entry).unwrap();
        log.apply(&holding(&log, 3, &[0])).unwrap();
    }
    // By now its signers have put the other's shares in place of its own.
    log.now.time_ms += Resharing::LIFE_MS;
    assert_eq!(log.apply(&second), Err(Rejection::Repeated));
    log.now.time_ms += 1;
    assert_eq!(log.apply(&second), Err(Rejection::Outdated));
}

#[test]
fn the_state_does_not_grow_with_drivers_or_with_a_fickle_member() {
    let mut log = Log::founded(4, 10);
    for batch in 0..400 {
        log.save(batch * 5..batch * 5 + 5, &[0, 1, 2, 3][..3 + batch as usize % 2]);
    }
    let (_, last) = log.state.unconfirmed(History::Partition(FIRST)).last().unwrap();
    // The bits that count the drivers of samples take as much for one driver as for any number.
    let (size, of_samples) = (borsh::object_length(&log.state).unwrap(), 32 * 64 + 16);
    // So do the sketch of all drivers and the sizes of 32 stretches, in the section of rules 5.
    let of_rules_5 = 64 + (16 << 10) + (4 + 32 * 16);
    assert!(size - borsh::object_length(last).unwrap() - of_samples - of_rules_5 < 4286);
    assert_eq!(holders(&log), [0, 1, 2]);
}

/// 600 batches, each held by all but one seat in turn.
fn scattered() -> Log {
    let mut log = Log::founded(4, 0);
    for number in 0..600 {
        log.save(number..number + 1, &Vec::from_iter((0..4).filter(|&seat| u32::from(seat) != number % 4)));
    }
    log
}

#[test]
fn a_batch_that_a_quorum_signed_for_and_holds_is_never_taken_for_lost() {
    let mut log = scattered();
    for seat in 0..4 {
        let missing = Vec::from_iter((0..600).filter(|number| number % 4 == u64::from(seat)));
        log.apply(&holding(&log, seat, &missing)).unwrap();
    }
    let scarce = log.first().scarce(3, |committee| log.state.roster().serving(committee));
    assert_eq!(
        scarce.count(),
        0,
        "no repair session is led for these, and `group exclude --lost` gives them up: {scarce:?}"
    );
    assert!((0..4 * Custody::EXACT_RANGES as u64).all(|batch| log.first().holders_of(batch).count() == 3));
}

#[test]
fn a_holder_that_the_log_has_lost_track_of_is_not_dropped_unheard() {
    let mut log = scattered();
    let forgotten = (0..600).find(|&batch| batch % 4 == 1 && !log.first().holders_of(batch).contains(0)).unwrap();
    assert_eq!(log.apply(&resharing(&log, forgotten, &[1, 2, 3], &[])), Err(Rejection::HolderLeftOut));
}

#[test]
fn a_receipt_proves_its_position_against_any_later_state() {
    let mut log = Log::founded(4, 0);
    let positions: Vec<_> = (0..6).map(|driver| log.save(driver..driver + 1, &[0, 1, 2])).collect();
    let mut tree = Tree::default();
    log.filed.iter().for_each(|filed| tree.push(filed.record.leaf()));
    let mut receipt = Proved { record: log.filed[2].record.clone(), path: tree.path(2, 6).unwrap() };
    assert_eq!(receipt.clone().verify(&log.first().history, 2).unwrap().position, positions[2]);
    receipt.record.position = positions[1];
    assert_eq!(receipt.verify(&log.first().history, 2), None);
}

#[test]
fn a_sponsor_must_sign_and_its_fellows_must_have_seen_all_that_it_has_lost() {
    let mut log = Log::founded(4, 0);
    (0..3).for_each(|driver| _ = log.save(driver..driver + 1, &[0, 1, 2]));
    for absent in [2, 200] {
        assert_eq!(log.apply(&sponsored(&log, 0, &[0, 1, 3], &[2], Some(absent))), Err(Rejection::Malformed));
    }
    let top_up = |log: &Log, batch, sponsor| sponsored(log, batch, &[0, 1, 2, 3], &[], sponsor);
    let mut drivers = 3..;
    let [first, again, second, third, common] = [(0, Some(3)), (0, Some(3)), (1, Some(3)), (0, Some(3)), (2, None)]
        .map(|(batch, sponsor)| {
            // Only to give each its own transcripts.
            let driver = drivers.next().unwrap();
            log.save(driver..driver + 1, &[0, 1, 2, 3]);
            top_up(&log, batch, sponsor)
        });
    log.now.time_ms += 1;
    log.apply(&first).unwrap();
    assert_eq!(log.apply(&again), Err(Rejection::NoNewHolder));
    log.apply(&second).unwrap();
    log.apply(&holding(&log, 3, &[0, 2])).unwrap();
    assert_eq!(log.apply(&third), Err(Rejection::Outdated));
    log.apply(&common).unwrap();
    let late = top_up(&log, 0, Some(3));
    log.now.time_ms += 1;
    log.apply(&holding(&log, 2, &[1])).unwrap();
    log.apply(&sponsored(&log, 1, &[0, 1, 2], &[3], Some(2))).unwrap();
    assert_eq!(log.apply(&late), Err(Rejection::Outdated));
    log.apply(&top_up(&log, 0, Some(3))).unwrap();
}

/// Or else liars could spend an honest member's room, and with one small batch void all that it has carried.
#[test]
fn a_sponsored_re_sharing_counts_only_for_what_its_sponsor_lacks_by_then() {
    let mut log = Log::founded(4, 0);
    (0..3).for_each(|driver| _ = log.save(driver..driver + 1, &[0, 1, 2]));
    log.apply(&holding(&log, 2, &[0, 1, 2])).unwrap();
    let loads = vec![Load { from: vec![0], batches: (0..3).into(), transcripts: Digest::default() }];
    let (made_ms, passed_over) = (log.now.time_ms, Seats::default());
    let repair_pipeline = Resharing { partition: FIRST, tenure: 0, made_ms, loads, passed_over, sponsor: Some(3) };
    let repair_pipeline = Entry::Resharing(log.attest(FIRST, &[0, 1, 3], repair_pipeline));
    log.apply(&sponsored(&log, 1, &[0, 1, 2, 3], &[], Some(3))).unwrap();
    log.apply(&repair_pipeline).unwrap();
    assert_eq!([0, 1, 2].map(|batch| log.first().holders_of(batch).count()), [3, 4, 3]);

    log.apply(&holding(&log, 2, &[0, 1, 2])).unwrap();
    assert_eq!(log.apply(&sponsored(&log, 0, &[0, 1, 2, 3], &[], Some(3))), Err(Rejection::NoNewHolder));
}
