//! Rule 9. Whatever the liar makes of its own key and of all that the honest ever signed, it names none of them.

use bytes::Bytes;
use ledgerline_committee::handover::{Mailbox, Waybill};
use ledgerline_committee::message::Word;
use ledgerline_committee::note::{Excerpt, Header, Note, Purpose, Shape, Signed};
use ledgerline_committee::{Evidence, Place, Plan, Task, Verdict, transfer};
use ledgerline_lab::liar::redeal;
use ledgerline_lab::sim::Cast;
use ledgerline_sharing::{Digest, Ext, Field, Fp, Prg, Seed, dealing};

use crate::stage::{SECRET, SEED, Stage, usual_roll};

/// The record of an honest attempt, and a liar that was in it.
struct Forger {
    stage: Stage,
    plan: Plan,
    liar: Place,
    honest: [Place; 3],
}

impl Forger {
    /// A product, then two openings.
    fn new() -> Self {
        Self::after(Stage::new(&Cast::new(4, &SEED), &[Fp::new(3), SECRET], |input, cx| {
            Box::pin(async move {
                let product = cx.times(&input[..1], &input[1..]).await?;
                cx.open(&input[..1]).await?;
                Ok(cx.open(&product).await?.into())
            })
        }))
    }

    fn after(mut stage: Stage) -> Self {
        let [a, liar, b, c, ..] = usual_roll(&stage.sim.cast)[..] else { unreachable!() };
        Self { plan: stage.begin(), stage, liar, honest: [a, b, c] }
    }

    /// The notes of `speaker` with this purpose, in order.
    fn notes(&self, speaker: Place, purpose: Purpose) -> Vec<Note> {
        let mut notes: Vec<_> = self.stage.wire.notes().into_iter().map(|copy| copy.1).collect();
        notes.retain(|note| (note.header().speaker, note.header().purpose) == (speaker, purpose));
        notes.dedup_by_key(|note| note.signed);
        notes
    }

    fn note(&self, speaker: Place, purpose: Purpose) -> Note {
        self.notes(speaker, purpose).remove(0)
    }

    /// Sets of shares of the first opening with this purpose, which would seem to agree on something false.
    fn false_agreements(&self, purpose: Purpose) -> [(&'static str, Vec<Note>); 5] {
        let ([a, b, _], key) = (self.honest.map(|member| self.note(member, purpose)), self.stage.key(self.liar));
        let own = self.note(self.liar, purpose);
        let lie = Note::new(*own.header(), shifted(&own).body, &key);
        let signed_for = |note: &Note| Note::new(*note.header(), shifted(note).body, &key);
        [
            ("only t+1 shares", vec![a.clone(), lie.clone()]),
            ("shares that disagree", vec![a.clone(), lie.clone(), b.clone()]),
            ("one speaker twice", vec![a.clone(), lie.clone(), lie.clone()]),
            ("altered bodies", vec![lie.clone(), shifted(&a), shifted(&b)]),
            ("forged signatures", vec![lie, signed_for(&a), signed_for(&b)]),
        ]
    }

    /// Checks that the evidence holds against nobody but the liar.
    fn fails(&self, what: &str, evidence: &Evidence) {
        self.fails_in(&self.stage.sim.cast.task, what, evidence);
    }

    fn fails_in(&self, task: &Task, what: &str, evidence: &Evidence) {
        for culprit in 0..=task.places() {
            let verdict = Verdict { task: task.clone(), plan: self.plan.clone(), culprit, evidence: evidence.clone() };
            let Some((node, offence)) = verdict.check() else { continue };
            let is_real = self.stage.sim.cast.keys.iter().any(|keys| keys.signing.public() == node);
            assert!(!is_real || node == self.stage.key(self.liar).signing.public(), "framed for {offence} with {what}");
        }
    }

    fn fails_every_check(&self, purpose: Purpose) {
        for (what, notes) in self.false_agreements(purpose) {
            for took_part in self.signatures() {
                self.fails(what, &Evidence::FailedCheck { notes: notes.clone(), took_part });
            }
        }
    }

    /// Something that each place signed.
    fn signatures(&self) -> Vec<Signed> {
        let mut signed: Vec<_> = self.stage.wire.notes().into_iter().map(|copy| copy.1.signed).collect();
        signed.sort_by_key(|signed| signed.header.speaker);
        signed.dedup_by_key(|signed| signed.header.speaker);
        signed
    }
}

/// The same header over a body with one added to an element: the first dealer's claim, if this is a proof's end.
fn shifted(note: &Note) -> Note {
    let mut elements = Fp::from_bytes(&note.body).unwrap();
    let index = if note.header().purpose == Purpose::ProofCheck { 4 } else { 0 };
    elements[index] += Fp::ONE;
    Note { body: Fp::as_bytes(&elements).to_vec().into(), ..note.clone() }
}

/// A short note as its only block.
fn excerpt(note: &Note) -> Excerpt {
    let hashes = vec![Digest::of("block of a note", &()).keyed(&note.body)];
    Excerpt { signed: note.signed, hashes, text: note.body.clone() }
}

#[test]
fn two_versions_cannot_be_forged() {
    let mut forger = Forger::new();
    let (victim, liar) = (forger.honest[0], forger.liar);
    let [first, later] = [Purpose::Products, Purpose::Proof].map(|purpose| forger.note(victim, purpose).signed);
    forger.stage.convene(liar, 100);
    let again = forger.notes(victim, Purpose::Products)[1].signed;
    let forged = Header { body: Digest::default(), ..first.header }.sign(&forger.stage.key(liar));
    for (what, second) in [
        ("one header twice", first),
        ("two steps", later),
        ("two attempts", again),
        ("two speakers", forger.note(liar, Purpose::Products).signed),
        ("a forged signature", forged),
    ] {
        forger.fails(what, &Evidence::TwoVersions([first, second]));
    }
}

#[test]
fn a_bad_parcel_cannot_be_forged() {
    let forger = Forger::new();
    let (note, parcels) = forger.stage.wire.speech(&forger.plan, 0, forger.honest[0]);
    let (member, mut altered) = (forger.liar, parcels[&forger.liar].to_vec());
    altered[70] ^= 1;
    let mut commitment = note.commitment().unwrap();
    commitment.check[0] += Ext::ONE;
    let rewritten = Note { body: borsh::to_vec(&commitment).unwrap().into(), ..note.clone() };
    for (what, note, parcel) in [
        ("a good parcel", note.clone(), parcels[&member].clone()),
        ("an altered parcel", note.clone(), altered.into()),
        ("another seat's parcel", note, parcels[&forger.honest[1]].clone()),
        ("an altered commitment", rewritten, parcels[&member].clone()),
    ] {
        forger.fails(what, &Evidence::BadParcel { note, member, parcel });
    }
}

/// The liar hands over something unusable, which the victim rightly rejects.
#[test]
fn a_false_complaint_cannot_be_forged() {
    let forger = Forger::new();
    let (victim, key, randomness) = (forger.honest[0], forger.stage.key(forger.liar), Seed([1; 32]));
    let (note, parcels) = redeal(&forger.note(forger.liar, Purpose::Products), &key, &mut Prg::new(&SEED)).unwrap();
    let label = dealing::label(&note.header().context(), victim);
    let addressed = |owner: Place, parcel: &[u8]| {
        let mailbox = Mailbox::new(&label, &forger.stage.sim.cast.keys[owner].epoch);
        Waybill::new(*note.header(), victim, mailbox, &mailbox.key.encrypt(&label, parcel, &randomness).unwrap(), &key)
    };
    let waybill = |parcel: &[u8]| addressed(victim, parcel);
    let (good, bad) = (parcels[victim].clone(), parcels[victim].slice(1..));
    let rejection = waybill(&bad).reject(&forger.stage.key(victim).signing);
    for (what, rejection, parcel) in [
        ("a parcel that was not sent", rejection, good.clone()),
        ("the unusable parcel itself", rejection, bad),
        ("another's mailbox", addressed(forger.liar, &good).reject(&forger.stage.key(victim).signing), good.clone()),
        ("a forged rejection", waybill(&good).reject(&key.signing), good),
    ] {
        let (note, randomness) = (note.clone(), randomness.clone());
        forger.fails(what, &Evidence::FalseComplaint { note, rejection, parcel, randomness });
    }
}

/// The liar has an honest dealer hand its parcel over, and says that there was none.
#[test]
fn a_bad_handover_cannot_be_forged() {
    let mut forger = Forger::new();
    let (dealer, liar, cast) = (forger.honest[0], forger.liar, forger.stage.sim.cast.clone());
    let about = *forger.note(dealer, Purpose::Products).header();
    forger.stage.say(liar, dealer, &about, Word::Demand(liar, cast.mailbox(&about, liar)));
    let Some((_, Word::Handover { note, waybill, ciphertext })) = forger.stage.wire.words().pop() else {
        panic!("no handover")
    };
    let (secret, rubbish) = (Mailbox::secret(&waybill.label(), &cast.keys[liar].epoch), Bytes::from(vec![7; 80]));
    let signed = Waybill::new(about, liar, waybill.mailbox, &rubbish, &cast.keys[liar]);
    let (mailbox, member) = (cast.mailbox(&about, dealer), dealer);
    let mut commitment = note.commitment().unwrap();
    commitment.check[0] += Ext::ONE;
    let rewritten = Note { body: borsh::to_vec(&commitment).unwrap().into(), ..note.clone() };
    for (what, note, waybill, ciphertext, secret) in [
        ("a good handover", &note, waybill, &ciphertext, &secret),
        ("another secret", &note, waybill, &ciphertext, &SEED),
        ("another ciphertext", &note, waybill, &rubbish, &secret),
        ("a forged waybill", &note, signed, &rubbish, &secret),
        ("another mailbox", &note, Waybill { mailbox, ..waybill }, &ciphertext, &secret),
        ("another member", &note, Waybill { member, ..waybill }, &ciphertext, &secret),
        ("an altered commitment", &rewritten, waybill, &ciphertext, &secret),
        ("another dealer's note", &forger.note(forger.honest[1], Purpose::Products), waybill, &ciphertext, &secret),
    ] {
        let (note, ciphertext, secret) = (note.clone(), ciphertext.clone(), secret.clone());
        forger.fails(what, &Evidence::BadHandover { note, waybill, ciphertext, secret });
    }
}

#[test]
fn a_bad_note_cannot_be_forged() {
    let forger = Forger::new();
    let note = forger.note(forger.honest[0], Purpose::Products);
    let (purpose, len) = (Purpose::Products, note.commitment().unwrap().len as usize);
    let (shape, genuine) = (Shape { before: note.header().attempt, purpose, len }, note.excerpt(0));
    assert_eq!(shape.transcript(), note.header().transcript);
    let spoilt = Note::new(*note.header(), vec![0xff; 8].into(), &forger.stage.key(forger.liar)).excerpt(0);
    for (what, shape, block, excerpt) in [
        ("a good note", shape, 0, genuine.clone()),
        ("another length", Shape { len: len + 1, ..shape }, 0, genuine.clone()),
        ("another purpose", Shape { purpose: Purpose::Values, ..shape }, 0, genuine.clone()),
        ("a block past the end", shape, 1, note.excerpt(1)),
        ("another text", shape, 0, Excerpt { text: spoilt.text.clone(), ..genuine.clone() }),
        ("no blocks", shape, 0, Excerpt { hashes: Vec::new(), ..genuine.clone() }),
        ("another body", shape, 0, Excerpt { signed: genuine.signed, ..spoilt.clone() }),
        ("a forged signature", shape, 0, spoilt),
    ] {
        forger.fails(what, &Evidence::BadNote { shape, block, excerpt });
    }
}

#[test]
fn a_wrong_opening_cannot_be_forged() {
    let forger = Forger::new();
    let fails = |what, agreeing: &[Note], off: &Note| {
        let agreeing = agreeing.iter().map(excerpt).collect();
        forger.fails(what, &Evidence::WrongOpening { block: 0, agreeing, off: excerpt(off) });
    };
    let [right, later] = &forger.notes(forger.honest[2], Purpose::Values)[..] else { panic!("two openings") };
    for (what, agreeing) in forger.false_agreements(Purpose::Values) {
        fails(what, &agreeing, right);
    }
    let agreeing = [forger.honest[0], forger.honest[1], forger.liar].map(|place| forger.note(place, Purpose::Values));
    fails("a right share", &agreeing, right);
    fails("an altered share", &agreeing, &shifted(right));
    fails("a share of another opening", &agreeing, later);
}

#[test]
fn a_wrong_product_cannot_be_forged() {
    Forger::new().fails_every_check(Purpose::ProofCheck);
}

#[test]
fn a_wrong_transfer_cannot_be_forged() {
    let cast = Cast::with_senders(4, 4, &SEED);
    let stage = Stage::new(&cast, &[SECRET], |held, cx| Box::pin(transfer(cx, 1, Some(held))));
    Forger::after(stage).fails_every_check(Purpose::Differences);
}

/// The liar seats the victim among three nodes of its own invention, who agree that the victim's proof failed.
#[test]
fn a_made_up_committee_convicts_nobody() {
    let (forger, puppets) = (Forger::new(), Cast::new(4, &Seed([1; 32])));
    let (victim, mut task) = (forger.honest[0], Task::clone(&puppets.task));
    task.committee.members[victim] = forger.stage.sim.cast.keys[victim].member();
    let like = forger.note(victim, Purpose::ProofCheck);
    let testify = |speaker: Place| {
        let header = Header { attempt: forger.plan.attempt(&task), speaker, ..*like.header() };
        Note::new(header, shifted(&like).body, &puppets.keys[speaker])
    };
    let notes = (0..4).filter(|&seat| seat != victim).map(testify).collect();
    forger.fails_in(&task, "a made-up committee", &Evidence::FailedCheck { notes, took_part: like.signed });
}

/// The task is the liar's to make up, with the victim's name beside a key of its own.
#[test]
fn a_made_up_epoch_key_convicts_nobody() {
    let forger = Forger::new();
    let (victim, mut task) = (forger.honest[0], Task::clone(&forger.stage.sim.cast.task));
    task.committee.members[victim].epoch_key = task.committee.members[forger.liar].epoch_key;
    let like = forger.note(victim, Purpose::Products).signed;
    let header = |step| Header { attempt: forger.plan.attempt(&task), body: Digest([step; 32]), ..like.header };
    let versions = [0, 1].map(|version| header(version).sign(&forger.stage.key(forger.liar)));
    forger.fails_in(&task, "the liar's warrant", &Evidence::TwoVersions(versions));
    let warranted = versions.map(|version| Signed { warrant: like.warrant, ..version });
    forger.fails_in(&task, "the warrant of another key", &Evidence::TwoVersions(warranted));
}
