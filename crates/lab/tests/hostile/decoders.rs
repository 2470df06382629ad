//! Damaged copies of real traffic, and verdicts forged with every key.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ledgerline_committee::message::{Envelope, Message};
use ledgerline_committee::note::{Header, Note, Purpose};
use ledgerline_committee::{Evidence, Offence, Plan, Task, Ticket, Verdict};
use ledgerline_lab::fuzz::{self, RECORDINGS};
use ledgerline_lab::sim::Cast;
use ledgerline_sharing::dealing::{self, Commitment};
use ledgerline_sharing::{Digest, Ext, Prg, Seed};

use crate::{coins, measured};

/// A length prefix is believed up to 1 MiB before any bytes have backed it.
const CREDIT: usize = (1 << 20) + (64 << 10);

/// One real message of each kind and length.
fn corpus() -> BTreeMap<(Vec<u8>, usize), Bytes> {
    let kind = |envelope: &Envelope| match &envelope.message {
        Message::Step { word, .. } => vec![b's', borsh::to_vec(word).unwrap()[0]],
        Message::Verdict(verdict) => vec![b'v', borsh::to_vec(&verdict.evidence).unwrap()[0]],
        other => vec![borsh::to_vec(other).unwrap()[0]],
    };
    let envelopes = RECORDINGS.iter().flat_map(|recording| &recording.envelopes);
    envelopes.map(|envelope| ((kind(envelope), envelope.size()), envelope.encode())).collect()
}

fn mutated(original: &[u8], other: &[u8], coins: &mut Prg) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..=coins.below(3) {
        let at = coins.below(bytes.len() as u64 + 1) as usize;
        let mut overwrite = |with: &[u8]| bytes[at..].iter_mut().zip(with).for_each(|(byte, with)| *byte = *with);
        match coins.below(8) {
            0 | 1 => overwrite(&coins.bytes::<1>()),
            2 | 3 => overwrite(&[coins.below(8) as u8]),
            4 => overwrite(&[0xff; 8][..=coins.below(8) as usize]),
            5 => overwrite(&(1u32 << coins.below(32)).to_le_bytes()),
            6 => bytes.truncate(at),
            _ => drop(bytes.splice(at.., other[coins.below(other.len() as u64) as usize..].iter().copied())),
        }
    }
    bytes
}

/// Runs a target on mutations of its corpus. Returns how many it accepted.
fn mutate(target: fn(&[u8]) -> bool, corpus: &[Bytes], rounds: usize) -> usize {
    assert!(corpus.iter().all(|bytes| target(bytes)));
    let accepts = |&round: &usize| {
        let mut coins = coins("mutation", round);
        let bytes =
            mutated(&corpus[round % corpus.len()], &corpus[coins.below(corpus.len() as u64) as usize], &mut coins);
        let (accepted, memory) = measured(|| target(&bytes));
        assert!(memory.peak <= CREDIT + 8 * bytes.len(), "round {round}: {} bytes for {}", memory.peak, bytes.len());
        accepted
    };
    (0..rounds).filter(accepts).count()
}

#[test]
fn the_corpus_has_every_kind_of_word_and_of_evidence() {
    let kinds = BTreeSet::from_iter(corpus().into_keys().map(|key| key.0));
    let count = |tag| kinds.iter().filter(|kind| kind[0] == tag).count();
    assert_eq!((count(b's'), count(b'v')), (6, 8), "{kinds:?}");
}

#[test]
fn damaged_messages_are_read_and_checked_in_memory_bounded_by_their_length() {
    let accepted = mutate(fuzz::envelope, &Vec::from_iter(corpus().into_values()), 40_000);
    assert!((4000..36_000).contains(&accepted), "{accepted}");
}

#[test]
fn the_greatest_count_is_harmless_wherever_it_stands() {
    let shortest_of_each_kind: BTreeMap<_, _> = corpus().into_iter().rev().map(|(key, bytes)| (key.0, bytes)).collect();
    for original in shortest_of_each_kind.values() {
        for at in 0..original.len() - 3 {
            let mut bytes = original.to_vec();
            bytes[at..at + 4].fill(0xff);
            assert!(measured(|| Envelope::decode(&bytes).is_some()).1.peak <= CREDIT + 8 * bytes.len());
        }
    }
}

#[test]
fn damaged_dealings_from_a_driver_are_refused_in_bounded_memory() {
    let corpus = fuzz::uploads();
    // A mutation is harmless if it changes nothing, or only the hash that the driver then makes again.
    assert!(mutate(fuzz::upload, &corpus, 4000) < 400);
}

#[test]
fn verdicts_from_a_made_up_committee_are_judged_in_bounded_memory() {
    assert!(!RECORDINGS.is_empty());
    let judge = |seed| {
        let (offence, memory) = measured(|| fuzz::verdict(&coins("verdict", seed).bytes::<128>()));
        assert!(memory.peak <= 2 * CREDIT, "seed {seed}: {} bytes", memory.peak);
        offence
    };
    let upheld: BTreeSet<_> = (0..10_000).filter_map(judge).collect();
    assert_eq!(upheld.len(), 7, "forgeries reach the end of every kind of check: {upheld:?}");
}

#[test]
fn no_verdict_that_a_liar_forges_with_its_own_keys_names_another() {
    let upheld: BTreeSet<_> =
        (0..10_000).filter_map(|seed| fuzz::framing(&coins("framing", seed).bytes::<128>())).collect();
    assert_eq!(upheld.len(), 7, "forgeries reach the end of every kind of check: {upheld:?}");
}

/// No seat past 127 has a point to evaluate a polynomial at. The forger cannot deal to so many, so this is made by hand.
#[test]
fn a_verdict_about_a_committee_past_the_largest_is_dismissed() {
    for (n, offence) in [(127, Some(Offence::BadParcel)), (130, None)] {
        let (Cast { task, keys }, member) = (Cast::new(n, &Seed([0; 32])), n - 1);
        let roll = (0..n).map(|place| (place, Ticket([0; 16]))).collect();
        let plan = Plan { coordinator: 0, serial: 0, roll, inputs: Vec::new() };
        let (attempt, transcript) = (plan.attempt(&task), Digest::default());
        let header = Header {
            attempt,
            step: 0,
            speaker: 0,
            key: task.committee.members[0].id,
            purpose: Purpose::Products,
            transcript,
            body: transcript,
        };
        let parcel = Bytes::from([&dealing::label(&header.context(), member).0[..], &[0; 65]].concat());
        let commitment = Commitment { len: 1, hashes: vec![dealing::hash(&parcel); n], check: vec![Ext::X; n / 3 + 1] };
        let note = Note::new(header, borsh::to_vec(&commitment).unwrap().into(), &keys[0]);
        let evidence = Evidence::BadParcel { note, member, parcel };
        let verdict = Verdict { task: Task::clone(&task), plan, culprit: 0, evidence };
        assert_eq!(verdict.check().map(|named| named.1), offence);
    }
}
