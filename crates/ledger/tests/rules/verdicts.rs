//! Whose word the log takes against a node.

use ledgerline_committee::{Offence, PublicKey, SigningKey};
use ledgerline_ledger::*;
use ledgerline_sharing::Digest;

use crate::fixture::{FIRST, Log, key};

fn finding(culprit: PublicKey) -> Finding {
    Finding { culprit, offence: Offence::BadParcel, evidence: Digest::default() }
}

fn sworn(log: &Log, signed: Finding, posted: Finding, jurors: &[SigningKey]) -> Entry {
    let jurors = jurors.iter().map(|key| (key.public(), key.sign(&signed.digest(&log.network)))).collect();
    Entry::Verdict(Accusation::Sworn { finding: posted, jurors })
}

#[test]
fn t_plus_one_of_its_own_committee_name_a_node_and_nobody_else_does() {
    let mut log = Log::founded(10, 0);
    let (found, other) = (finding(log.member(FIRST, 0).public()), finding(log.member(FIRST, 3).public()));
    let [fellows, strangers] = [FIRST, PartitionId(1)].map(|of| [1, 2].map(|seat| log.member(of, seat)));

    let alone = sworn(&log, found, found, &fellows[..1]);
    assert_eq!(log.apply(&alone), Err(Rejection::TooFewSignatures { given: 1, needed: 2 }));
    assert_eq!(log.apply(&sworn(&log, found, found, &strangers)), Err(Rejection::NotAMember));
    assert_eq!(log.apply(&sworn(&log, found, other, &fellows)), Err(Rejection::BadSignature));
    let entry = sworn(&log, found, found, &fellows);
    log.apply(&entry).unwrap();
    assert_eq!(log.apply(&entry), Err(Rejection::Repeated));
    assert_eq!(Vec::from_iter(log.state.verdicts().iter().map(|named| named.node)), [found.culprit]);
}

#[test]
fn a_node_without_a_seat_still_has_a_jury() {
    let mut log = Log::founded(5, 0);
    let mut nodes = (0..5).map(|index| key("node", index).public());
    let found = finding(nodes.find(|id| log.first().committee.seat_of(id).is_none()).unwrap());
    log.apply(&sworn(&log, found, found, &[0, 1].map(|seat| log.member(FIRST, seat)))).unwrap();
}
