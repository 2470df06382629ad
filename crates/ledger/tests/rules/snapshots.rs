use ledgerline_ledger::*;
use ledgerline_sharing::Digest;

use crate::fixture::*;
use crate::jobs::{outcome, weighing};
use crate::resolutions::resolve;

const QUORUM: &[u8] = &[0, 1, 2];
const ALL: &[u8] = &[0, 1, 2, 3];

pub fn tip(time_ms: u64) -> Tip {
    Tip { height: 9, moment: Moment::default().next(9, time_ms), ..Tip::default() }
}

pub fn endorsed(log: &Log, snapshot: &Snapshot, key: [u8; 96], decreed: Option<&Decreed>) -> CertifiedSnapshot {
    let certified = snapshot.encode();
    let endorsement = Some([sign(key, &certified.checkpoint().digest(&log.network)); 2]);
    CertifiedSnapshot { endorsement, decreed: decreed.cloned(), ..certified }
}

pub fn verify(log: &Log, certified: &CertifiedSnapshot, known: &Snapshot) -> Result<Snapshot, SnapshotError> {
    certified.verify(&log.network, known, |key, digest, endorsement| sign(key, digest) == *endorsement)
}

/// Seats nodes 2 to 5 under the key of ones.
pub fn draft(from: &Snapshot) -> Decree {
    let seat = |index| Councillor { id: key("node", index).public(), address: ([127, 0, 0, 1], 9).into() };
    let (ended, position) = (from.state.era(), from.state.position());
    let restart = Restart { era: Era(ended.0 + 10), ended, position, unpledged: [].into() };
    let (acceptors, pedigree) = (from.state.acceptors(&restart.unpledged), Pedigree::default().digest());
    let (from, members) = (from.encode().checkpoint(), (2..6).map(seat).collect());
    Decree { from, restart, term: ended.0 as u32 + 1, members, key: [1; 96], acceptors, pedigree }
}

/// With the pledges of the first partition's members in some seats.
pub fn signed(log: &Log, decree: Decree, signers: &[(&str, u32)], seats: &[u8]) -> Decreed {
    let sign = |&(kind, index)| (key(kind, index).public(), key(kind, index).sign(&decree.digest(&log.network)));
    let members = seats.iter().map(|&seat| log.member(FIRST, seat));
    let pledges = members.map(|member| (member.public(), member.sign(&Pledge(&decree).digest(&log.network)))).collect();
    let lineage = log.state.roster().groups().lineage().to_vec();
    Decreed { signatures: signers.iter().map(sign).collect(), decree, lineage, pledges, pedigree: Pedigree::default() }
}

fn decree(log: &Log, from: &Snapshot, signers: &[(&str, u32)]) -> Decreed {
    signed(log, draft(from), signers, QUORUM)
}

/// Has the groups restart the log from an earlier state.
pub fn restart_from(log: &mut Log, state: State) {
    let last = Snapshot { tip: tip(log.now.time_ms), state };
    log.state =
        verify(log, &CertifiedSnapshot::decreed(last.encode(), decree(log, &last, &MAJORITY)), &last).unwrap().state;
    log.network = log.network.in_era(log.state.era());
}

pub const MAJORITY: [(&str, u32); 3] = [("group", 0), ("group", 1), ("group", 2)];

#[test]
fn a_snapshot_is_believed_only_with_the_councils_word() {
    let log = Log::founded(6, 0);
    let snapshot = Snapshot { tip: tip(1), state: log.state.clone() };
    let genuine = endorsed(&log, &snapshot, [0; 96], None);
    assert_eq!(verify(&log, &genuine, &Snapshot::default()).as_ref(), Ok(&snapshot));
    let mut altered = genuine;
    altered.bytes[0] ^= 1;
    for forged in [snapshot.encode(), endorsed(&log, &snapshot, [1; 96], None), altered] {
        assert_eq!(verify(&log, &forged, &Snapshot::default()), Err(SnapshotError::NotEndorsed));
    }
}

#[test]
fn a_decree_needs_a_majority_of_the_groups_and_the_very_state_that_they_signed() {
    let log = Log::founded(6, 0);
    let last = Snapshot { tip: tip(1), state: log.state.clone() };
    let obey = |bytes, decreed| verify(&log, &CertifiedSnapshot::decreed(bytes, decreed), &last);
    let next = obey(last.encode(), decree(&log, &last, &MAJORITY)).unwrap();
    assert_eq!((next.tip.height, next.state.council().key(&log.network)), (10, [1; 96]));
    assert_eq!(next.state.position(), draft(&last).restart.resumed());
    let others = [("group", 1), ("group", 2), ("group", 3)];
    assert_eq!(obey(last.encode(), decree(&log, &last, &others)), Ok(next));

    for signers in [&MAJORITY[..2], &[("group", 0), ("group", 1), ("node", 0)]] {
        assert_eq!(obey(last.encode(), decree(&log, &last, signers)), Err(SnapshotError::NotDecreed));
    }
    let mut rekeyed = decree(&log, &last, &MAJORITY);
    rekeyed.decree.key = [2; 96];
    assert_eq!(obey(last.encode(), rekeyed), Err(SnapshotError::NotDecreed));
    let other_state = Snapshot { tip: tip(1), state: State::default() }.encode();
    assert_eq!(obey(other_state, decree(&log, &last, &MAJORITY)), Err(SnapshotError::NotEndorsed));
}

#[test]
fn a_decree_counts_the_groups_that_were_admitted_and_not_those_that_were_expelled() {
    let (mut log, group) = (Log::founded(6, 0), |index| key("group", index).public());
    resolve(&mut log, Resolution::Admit(group(9)), &[0, 1, 2]).unwrap();
    resolve(&mut log, Resolution::Expel(group(0)), &[1, 2, 9]).unwrap();
    let (last, newcomer) = (Snapshot { tip: tip(1), state: log.state.clone() }, Snapshot::default());
    let obey = |decreed, known| verify(&log, &CertifiedSnapshot::decreed(last.encode(), decreed), known).map(drop);
    let (todays, refused) = ([("group", 1), ("group", 2), ("group", 9)], Err(SnapshotError::NotDecreed));
    for known in [&last, &newcomer] {
        assert_eq!(obey(decree(&log, &last, &todays), known), Ok(()));
        assert_eq!(obey(decree(&log, &last, &MAJORITY), known), refused);
        let mut forged = decree(&log, &last, &todays);
        forged.lineage[0].signatures.pop_first();
        assert_eq!(obey(forged, known), refused);
    }
    for kept in 0..2 {
        let mut silent = decree(&log, &last, &MAJORITY);
        silent.lineage.truncate(kept);
        assert_eq!(obey(silent, &last), refused);
    }
}

#[test]
fn a_reader_lets_a_decree_drop_an_expulsion_only_on_the_word_of_the_committees_or_of_the_groups_that_it_knows() {
    let mut log = Log::founded(6, 0);
    let last = Snapshot { tip: tip(1), state: log.state.clone() };
    let restart = Restart { unpledged: [FIRST].into(), ..draft(&last).restart };
    let unpledged = Decree { restart, acceptors: Vec::new(), ..draft(&last) };
    let remaining = [("group", 0), ("group", 1), ("group", 3)];
    let cases = [
        (decree(&log, &last, &MAJORITY), Ok(())),
        (signed(&log, unpledged.clone(), &remaining, &[]), Ok(())),
        (signed(&log, unpledged, &MAJORITY, &[0, 1]), Err(SnapshotError::NotDecreed)),
    ];
    resolve(&mut log, Resolution::Admit(key("group", 9).public()), &[0, 1, 2]).unwrap();
    resolve(&mut log, Resolution::Expel(key("group", 2).public()), &[0, 1, 9]).unwrap();
    let beyond = Snapshot { tip: Tip { height: 12, ..tip(2) }, state: log.state.clone() };
    for (decreed, outcome) in cases {
        assert_eq!(verify(&log, &CertifiedSnapshot::decreed(last.encode(), decreed), &beyond).map(drop), outcome);
    }
}

#[test]
fn a_reader_that_missed_the_decree_which_dropped_an_expulsion_takes_the_next_on_the_same_word() {
    let mut log = Log::founded(6, 0);
    let before = log.state.clone();
    resolve(&mut log, Resolution::Admit(key("group", 9).public()), &[0, 1, 2]).unwrap();
    resolve(&mut log, Resolution::Expel(key("group", 2).public()), &[0, 1, 9]).unwrap();
    let reader = Snapshot { tip: Tip { height: 12, ..tip(2) }, state: log.state.clone() };
    log.state = before.clone();
    restart_from(&mut log, before);
    let last = Snapshot { tip: tip(3), state: log.state.clone() };
    let restart = Restart { unpledged: [FIRST].into(), ..draft(&last).restart };
    let unpledged = Decree { restart, acceptors: Vec::new(), ..draft(&last) };
    let remaining = [("group", 0), ("group", 1), ("group", 3)];
    for (decreed, outcome) in [
        (decree(&log, &last, &MAJORITY), Ok(())),
        (signed(&log, unpledged.clone(), &remaining, &[]), Ok(())),
        (signed(&log, unpledged, &MAJORITY, &[0, 1]), Err(SnapshotError::NotDecreed)),
    ] {
        assert_eq!(verify(&log, &CertifiedSnapshot::decreed(last.encode(), decreed), &reader).map(drop), outcome);
    }
}

#[test]
fn after_a_decree_the_old_key_counts_for_nothing_however_far_it_had_come() {
    let log = Log::founded(6, 0);
    let last = Snapshot { tip: tip(1), state: log.state.clone() };
    let decreed = decree(&log, &last, &MAJORITY);
    let next = verify(&log, &CertifiedSnapshot::decreed(last.encode(), decreed.clone()), &last).unwrap();
    let at = |height, snapshot: &Snapshot| Snapshot { tip: Tip { height, ..snapshot.tip }, ..snapshot.clone() };
    let later = endorsed(&log, &at(20, &next), [1; 96], Some(&decreed));
    for known in [&Snapshot::default(), &last, &next] {
        assert_eq!(verify(&log, &later, known), Ok(at(20, &next)));
    }
    assert_eq!(verify(&log, &later, &at(30, &last)), Ok(at(20, &next)));
    assert_eq!(verify(&log, &endorsed(&log, &at(20, &last), [0; 96], None), &next), Err(SnapshotError::Deposed));
    let old_key = endorsed(&log, &at(20, &next), [0; 96], Some(&decreed));
    assert_eq!(verify(&log, &old_key, &next), Err(SnapshotError::NotEndorsed));
}

#[test]
fn a_decree_needs_a_quorums_pledges_unless_it_says_that_it_has_none() {
    let log = Log::founded(6, 0);
    let last = Snapshot { tip: tip(1), state: log.state.clone() };
    let obey = |decreed| verify(&log, &CertifiedSnapshot::decreed(last.encode(), decreed), &last);
    assert_eq!(obey(signed(&log, draft(&last), &MAJORITY, &[0, 1])), Err(SnapshotError::NotPledged(FIRST)));

    let rival = Decree { key: [2; 96], ..draft(&last) };
    let borrowed = Decreed { pledges: decree(&log, &last, &MAJORITY).pledges, ..signed(&log, rival, &MAJORITY, &[]) };
    assert_eq!(obey(borrowed), Err(SnapshotError::NotPledged(FIRST)));

    let mut frank = draft(&last);
    frank.restart.unpledged.insert(FIRST);
    assert_eq!(obey(signed(&log, frank.clone(), &MAJORITY, &[])), Err(SnapshotError::NotDecreed));
    frank.acceptors.clear();
    let next = obey(signed(&log, frank.clone(), &MAJORITY, &[])).unwrap();
    assert_eq!(next.state.council().restarts(), [frank.restart]);
}

#[test]
fn a_decree_keeps_only_the_states_that_are_not_beyond_its_own() {
    let mut log = Log::founded(6, 0);
    let (before, decree) = (log.state.clone(), draft(&Snapshot { tip: tip(1), state: log.state.clone() }));
    log.save(0..1, QUORUM);
    assert!(decree.keeps(&State::default()) && decree.keeps(&before) && !decree.keeps(&log.state));
    restart_from(&mut log, before);
    assert!(!decree.keeps(&log.state), "it would undo another decree");
}

#[test]
fn nothing_that_a_committee_signed_before_a_decree_counts_after_it() {
    let mut log = Log::founded(6, 0);
    log.save(0..1, QUORUM);
    let entries = |log: &Log| {
        let loads = vec![Load { from: vec![0], batches: (0..1).into(), transcripts: Digest::default() }];
        let resharing = Resharing {
            partition: FIRST,
            tenure: 0,
            made_ms: log.now.time_ms,
            loads,
            passed_over: Seats::default(),
            sponsor: None,
        };
        let as_of = log.state.position();
        let holding = Holding { partition: FIRST, tenure: 0, as_of, batches: 1, missing: Ranges::default() };
        [
            Entry::Batch(log.date(FIRST, QUORUM, log.batch(1..2))),
            Entry::Resharing(log.attest(FIRST, ALL, resharing)),
            Entry::Holding(Signed::new(&log.network, &log.member(FIRST, 3), holding)),
        ]
    };
    let (old, state) = (entries(&log), log.state.clone());
    restart_from(&mut log, state);
    let restarted = log.state.clone();
    for (old, new) in old.iter().zip(entries(&log)) {
        log.state = restarted.clone();
        assert_eq!(log.apply(old), Err(Rejection::BadSignature));
        log.apply(&new).unwrap();
    }
}

#[test]
fn an_outcome_from_before_a_decree_does_not_count_for_other_trips_at_the_same_position() {
    let mut log = Log::founded(6, 0);
    let (before, request) = (log.state.clone(), weighing(&log, 0, None, 0));
    let (job, request) = (request.id(&log.network), Entry::Job(request));
    log.save(0..1, QUORUM);
    let admitted = log.apply(&request).unwrap();
    let old = Entry::Outcome(log.attest(FIRST, QUORUM, outcome(&log, job)));
    let earlier = Log::founded(6, 0);

    restart_from(&mut log, before);
    log.save(1..3, QUORUM);
    assert_ne!(log.apply(&request).unwrap(), admitted);
    let aligned = Entry::Outcome(earlier.attest(FIRST, QUORUM, outcome(&log, job)));
    assert_eq!([log.apply(&old), log.apply(&aligned)], [Err(Rejection::BadSignature); 2]);
    log.apply(&Entry::Outcome(log.attest(FIRST, QUORUM, outcome(&log, job)))).unwrap();
}

#[test]
fn a_version_that_a_decree_dropped_is_not_taken_for_another() {
    let mut log = Log::founded(6, 0);
    let make_version = |log: &mut Log, drivers| {
        log.save(drivers, QUORUM);
        log.apply(&Entry::Job(weighing(log, 0, None, 0))).unwrap()
    };
    let kept = make_version(&mut log, 0..1);
    let before = log.state.clone();
    let dropped = make_version(&mut log, 1..2);
    let pinned = Entry::Job(weighing(&log, 0, Some(dropped), 0));

    restart_from(&mut log, before.clone());
    let later = make_version(&mut log, 2..9);
    assert_eq!(log.apply(&pinned), Err(Rejection::UnknownVersion(dropped)));
    for version in [kept, later] {
        log.apply(&Entry::Job(weighing(&log, 0, Some(version), 0))).unwrap();
    }
    // With no batch between two versions, any other position between them would be one too.
    log.network = log.network.in_era(before.era());
    restart_from(&mut log, before);
    log.apply(&Entry::Job(weighing(&log, 0, None, 0))).unwrap();
    assert_eq!(log.apply(&pinned), Err(Rejection::UnknownVersion(dropped)));
}

#[test]
fn a_decree_cannot_start_from_before_the_first_draw() {
    let mut log = Log::empty(6, 0);
    (0..6).for_each(|index| _ = log.apply(&log.join(index, 0)).unwrap());
    let last = Snapshot { tip: tip(1), state: log.state.clone() };
    let decreed = CertifiedSnapshot::decreed(last.encode(), signed(&log, draft(&last), &MAJORITY, &[]));
    assert_eq!(verify(&log, &decreed, &last), Err(SnapshotError::NotDecreed));
}

/// A decree of a new key, on a bulletin that some key has endorsed, with the pledges of some seats.
fn pedigreed(log: &Log, last: Option<&Decreed>, [old, new]: [u8; 2], seats: &[u8]) -> Decreed {
    let from = Snapshot { tip: tip(1), state: log.state.clone() };
    let pedigree = Pedigree::new(last, CertifiedBulletin::of(&endorsed(log, &from, [old; 96], None)), |_| true);
    let decree = Decree { key: [new; 96], pedigree: pedigree.digest(), ..draft(&from) };
    Decreed { pedigree, ..signed(log, decree, &MAJORITY, seats) }
}

#[test]
fn a_key_descends_from_a_trusted_one_only_by_the_pledges_of_committees_that_a_trusted_council_named() {
    let log = Log::founded(6, 0);
    let descends = |decreed: &Decreed, trusted| {
        decreed.descends_from(&log.network, [trusted; 96], |key, digest, it| sign(key, digest) == *it)
    };
    let first = pedigreed(&log, None, [0, 1], QUORUM);
    let second = pedigreed(&log, Some(&first), [1, 2], QUORUM);
    assert_eq!([0, 1, 2, 3].map(|trusted| descends(&second, trusted)), [true, true, true, false]);
    assert!(descends(&first, 0) && !descends(&first, 2), "a key that was replaced counts");
    assert!(!descends(&pedigreed(&log, Some(&first), [0, 7], QUORUM), 1), "a key that was replaced names committees");

    // Groups that once were a majority can sign anything, name committees of their own, and have t members of the true ones.
    let (short, own) = (pedigreed(&log, None, [0, 7], &[0, 1]), pedigreed(&log, None, [7, 7], ALL));
    let laundered = pedigreed(&log, Some(&short), [7, 8], ALL);
    let borrowed = Decreed { pledges: first.pledges.clone(), ..short.clone() };
    let bare = decree(&log, &Snapshot { tip: tip(1), state: log.state.clone() }, &MAJORITY);
    assert!([short, own, laundered, borrowed, bare].iter().all(|forged| !descends(forged, 0)));
}

#[test]
fn the_key_of_a_decree_that_does_without_one_committee_of_three_descends_from_the_charters() {
    let log = Log::founded(16, 0);
    let from = Snapshot { tip: tip(1), state: log.state.clone() };
    assert_eq!(from.state.partitions().len(), 3);
    let basis = CertifiedBulletin::of(&endorsed(&log, &from, [0; 96], None));
    let pedigree = Pedigree::new(None, basis, |committee| *committee != log.first().committee);
    let mut decree = Decree { pedigree: pedigree.digest(), ..draft(&from) };
    decree.restart.unpledged.insert(FIRST);
    let (mut decreed, mut descends) = (Decreed { pedigree, ..signed(&log, decree, &MAJORITY, &[]) }, Vec::new());
    for partition in [1, 2].map(PartitionId) {
        let digest = Pledge(&decreed.decree).digest(&log.network);
        let members = QUORUM.iter().map(|&seat| log.member(partition, seat));
        decreed.pledges.extend(members.map(|member| (member.public(), member.sign(&digest))));
        descends.push(decreed.descends_from(&log.network, [0; 96], |key, digest, it| sign(key, digest) == *it));
    }
    assert_eq!(descends, [false, true]);
}

#[test]
fn a_relay_cannot_strip_a_decree_of_its_pedigree() {
    let log = Log::founded(6, 0);
    let last = Snapshot { tip: tip(1), state: log.state.clone() };
    let decreed = pedigreed(&log, None, [0, 1], QUORUM);
    let next = verify(&log, &CertifiedSnapshot::decreed(last.encode(), decreed.clone()), &last).unwrap();
    let obey = |decreed| verify(&log, &endorsed(&log, &next, [1; 96], Some(&decreed)), &last).map(drop);
    assert_eq!(obey(decreed.clone()), Ok(()));
    assert_eq!(obey(Decreed { pledges: [].into(), ..decreed.clone() }), Err(SnapshotError::NotDecreed));
    assert_eq!(obey(Decreed { pedigree: Pedigree::default(), ..decreed }), Err(SnapshotError::NotDecreed));
}

#[test]
fn a_snapshot_is_due_soon_after_a_change_and_seldom_without_one() {
    let log = Log::founded(4, 0);
    let start = log.now.time_ms;
    let due = |second: &u64| {
        let now = start + second * 1000;
        Snapshot { tip: tip(now), state: log.state.clone() }.is_due(tip(now - 1000))
    };
    assert_eq!((1..100).filter(due).collect::<Vec<_>>(), [4, 20, 80]);
}

#[test]
fn a_snapshot_is_due_as_soon_as_the_first_committees_are_drawn() {
    let mut log = Log::empty(4, 0);
    (0..4).for_each(|index| _ = log.apply(&log.join(index, 0)).unwrap());
    let previous = tip(log.now.time_ms);
    log.now.time_ms += 1;
    let is_due = |log: &Log| Snapshot { tip: tip(log.now.time_ms), state: log.state.clone() }.is_due(previous);
    assert!(!is_due(&log));
    log.apply(&reveal(3)).unwrap();
    assert!(is_due(&log));
}

#[test]
fn a_snapshot_is_due_as_soon_as_a_committee_has_taken_its_seat() {
    let mut log = Log::founded(6, 0);
    log.wait(EPOCH_MS);
    log.draw_without(&[]);
    let due = [false, true, false].map(|is_seated| {
        let previous = tip(log.now.time_ms);
        log.now.time_ms += 1;
        if is_seated {
            log.apply(&log.handover_in(FIRST, 1, Stride::Seat, QUORUM)).unwrap();
        }
        Snapshot { tip: tip(log.now.time_ms), state: log.state.clone() }.is_due(previous)
    });
    assert_eq!(due, [false, true, false]);
}

mod open_bugs {
    use super::*;

    /// C1. The founders are cut off while a committee of others is drawn, and then pledge themselves to the last block that they saw.
    #[test]
    #[should_panic(expected = "the decree drops a batch, and does not say so")]
    fn a_decree_that_misses_a_committees_draw_keeps_its_batches_or_says_that_it_may_not() {
        let mut log = Log::founded(4, 0);
        let last = Snapshot { tip: tip(1), state: log.state.clone() };
        let decreed = decree(&log, &last, &MAJORITY);
        log.epoch_of(4..12);
        log.hand_all_over_with(ALL);
        assert!(log.first().committee.members.iter().all(|member| !decreed.pledges.contains_key(&member.id)));
        log.save(0..1, QUORUM);

        let known = Snapshot { tip: tip(log.now.time_ms), state: log.state.clone() };
        let Ok(next) = verify(&log, &CertifiedSnapshot::decreed(last.encode(), decreed), &known) else { return };
        let says_so = next.state.council().restarts().iter().any(|restart| restart.unpledged.contains(&FIRST));
        assert!(next.state.extent().batches == 1 || says_so, "the decree drops a batch, and does not say so");
    }

    /// K16. The decree is the true groups', and is drafted as `recover` does when no member answers.
    #[test]
    #[should_panic(expected = "nothing ties the new key to the charter")]
    fn the_key_of_a_decree_that_does_without_a_committee_descends_from_the_charters() {
        let log = Log::founded(6, 0);
        let from = Snapshot { tip: tip(1), state: log.state.clone() };
        let pedigree = Pedigree::new(None, CertifiedBulletin::of(&endorsed(&log, &from, [0; 96], None)), |_| false);
        let mut frank = Decree { acceptors: Default::default(), pedigree: pedigree.digest(), ..draft(&from) };
        frank.restart.unpledged.insert(FIRST);
        let decreed = Decreed { pedigree, ..signed(&log, frank, &MAJORITY, &[]) };
        verify(&log, &CertifiedSnapshot::decreed(from.encode(), decreed.clone()), &from).unwrap();
        let descends = decreed.descends_from(&log.network, [0; 96], |key, digest, it| sign(key, digest) == *it);
        assert!(descends, "nothing ties the new key to the charter");
    }
}
