//! The wire format, byte for byte. Nodes of different builds must agree on it, so it changes only on purpose:
//! `UPDATE_SNAPSHOT=1 cargo test -p ledgerline-lab --test hostile wire`.

use bytes::Bytes;
use ledgerline_committee::handover::{Protest, Waybill};
use ledgerline_committee::message::{Envelope, Message, Word};
use ledgerline_committee::note::{Header, Note, Purpose, Shape};
use ledgerline_committee::{Evidence, Input, Plan, Recipe, Task, Terms, Ticket, Upload, Verdict};
use ledgerline_lab::sim::Cast;
use ledgerline_sharing::dealing::Dealing;
use ledgerline_sharing::{Digest, Ext, Fp, Outline, Prg, Seed};

const SNAPSHOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/hostile/wire.snapshot");
const SEED: Seed = Seed([1; 32]);
const VALUES: [Fp; 2] = [Fp::new(1), Fp::new(Fp::MODULUS - 1)];

fn encoded(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).unwrap()
}

fn messages(cast: &Cast) -> Vec<(&'static str, Vec<u8>)> {
    let (ticket, inputs) = (Ticket([0x77; 16]), vec![Input { slot: 1, name: Digest([0x11; 32]) }]);
    let plan = Plan { coordinator: 1, serial: 2, roll: vec![(1, ticket), (3, ticket)], inputs: inputs.clone() };
    let envelope = |message| Envelope { task: cast.task.id(), from: 1, to: 2, message }.encode().to_vec();
    let step = Message::Step {
        attempt: plan.attempt(&cast.task),
        step: 5,
        word: Box::new(Word::Demand(3, cast.mailbox(note(cast).header(), 3))),
    };
    let evidence = Evidence::TwoVersions([note(cast).signed; 2]);
    let verdict = Verdict { task: Task::clone(&cast.task), plan: plan.clone(), culprit: 3, evidence };
    vec![
        ("call", envelope(Message::Call { serial: 2 })),
        ("present", envelope(Message::Present { serial: 2, ticket, holdings: inputs })),
        ("your turn", envelope(Message::YourTurn)),
        ("plan", envelope(Message::Plan(plan))),
        ("verdict: two versions", envelope(Message::Verdict(Box::new(verdict)))),
        ("step: demand", envelope(step)),
        ("abstention", envelope(Message::Abstention(Digest([0xaa; 32])))),
        ("left out", envelope(Message::LeftOut { excused: true })),
    ]
}

fn note(cast: &Cast) -> Note {
    let (attempt, transcript) = (Digest([0xaa; 32]), Digest([0xbb; 32]));
    let header = Header {
        attempt,
        step: 5,
        speaker: 1,
        key: cast.task.committee.members[1].id,
        purpose: Purpose::Values,
        transcript,
        body: transcript,
    };
    Note::new(header, Bytes::copy_from_slice(Fp::as_bytes(&VALUES)), &cast.keys[1])
}

fn words_and_evidence(cast: &Cast) -> Vec<(&'static str, Vec<u8>)> {
    let (note, parcel) = (|| note(cast), || Bytes::from_static(b"\xcc\xcc"));
    let mailbox = cast.mailbox(note().header(), 2);
    let waybill = Waybill::new(*note().header(), 2, mailbox, &parcel(), &cast.keys[1]);
    let (rejection, excerpt) = (waybill.reject(&cast.keys[2].signing), || note().excerpt(0));
    let complaint = Evidence::FalseComplaint { note: note(), rejection, parcel: parcel(), randomness: SEED };
    let opening = Evidence::WrongOpening { block: 0, agreeing: vec![excerpt()], off: excerpt() };
    let shape = Shape { before: Digest([0xbb; 32]), purpose: Purpose::Values, len: 2 };
    let handover = Evidence::BadHandover { note: note(), waybill, ciphertext: parcel(), secret: SEED };
    let products = vec![Outline { left: 3, right: 2, symmetric: true, each: 1 }];
    let recipes = vec![Recipe { scattered: 4, len: 5, challenge: SEED, products }];
    let terms = Terms { before: shape.before, by_pad: Ext::from_pairs(&VALUES[..2])[0], recipes };
    let account =
        Evidence::FalseAccount { terms, accounts: note(), batch: 0, note: note(), member: 2, parcel: parcel() };
    vec![
        ("word: note", encoded(&Word::Note { note: note(), parcel: Some(parcel()) })),
        ("word: missing", encoded(&Word::Missing(vec![0, 3], vec![mailbox]))),
        ("word: handover", encoded(&Word::Handover { note: note(), waybill, ciphertext: parcel() })),
        ("word: rejected", encoded(&Word::Rejected(Protest::new(waybill, &cast.keys[2])))),
        ("word: differs", encoded(&Word::Differs(vec![note().signed]))),
        ("evidence: bad parcel", encoded(&Evidence::BadParcel { note: note(), member: 2, parcel: parcel() })),
        ("evidence: false complaint", encoded(&complaint)),
        ("evidence: wrong opening", encoded(&opening)),
        ("evidence: failed check", encoded(&Evidence::FailedCheck { notes: vec![note()], took_part: note().signed })),
        ("evidence: bad note", encoded(&Evidence::BadNote { shape, block: 0, excerpt: excerpt() })),
        ("evidence: bad handover", encoded(&handover)),
        ("evidence: false account", encoded(&account)),
    ]
}

/// These also hold still the PRG, the hashes' domains and the check polynomial's weights.
fn dealings(cast: &Cast) -> Vec<(&'static str, Vec<u8>)> {
    let (Task { network, committee, .. }, mut coins) = (&*cast.task, Prg::new(&SEED));
    let Dealing { commitment, parcels } = Dealing::new(&Digest([0xdd; 32]), 4, 0, &VALUES, &mut coins);
    let (upload, sealed) =
        Upload::deal(network, committee, &cast.keys[0].signing, Digest([0xee; 32]), &VALUES, &mut coins);
    vec![
        ("commitment", encoded(&commitment)),
        ("parcel: shares", parcels[0].to_vec()),
        ("parcel: seed", parcels[1].to_vec()),
        ("upload", encoded(&upload)),
        ("upload: encrypted parcel", sealed[0].to_vec()),
    ]
}

#[test]
fn the_wire_format_is_as_it_was() {
    let cast = Cast::new(4, &SEED);
    let entry = |(name, bytes): (&str, Vec<u8>)| {
        format!("{name}\n{}", String::from_iter(bytes.chunks(56).map(|line| format!("    {}\n", hex::encode(line)))))
    };
    let now: String = [messages, words_and_evidence, dealings].iter().flat_map(|part| part(&cast)).map(entry).collect();
    // Off by default, since the test cannot fail with it. Set it after changing the format on purpose, to have the
    // snapshot written for you. It has no gain to measure. See journal/fuzzing.md.
    if std::env::var_os("UPDATE_SNAPSHOT").is_some() {
        std::fs::write(SNAPSHOT, &now).unwrap();
    }
    assert_eq!(now, std::fs::read_to_string(SNAPSHOT).unwrap());
}
