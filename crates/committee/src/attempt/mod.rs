//! One member's run of one plan: it carries out the steps that its program asks for.
//!
//! A step ends when every speaker has been heard, or, in an opening, when 2t+1 shares agree. Only notes that were signed
//! under this member's own transcript count. Finished steps are kept, to check latecomers and to help those who fell behind.

mod dispute;
mod follower;
mod opening;
mod step;
mod witness;

use std::collections::BTreeSet;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};

use bytes::Bytes;
use ledgerline_sharing::dealing::{Dealing, ParcelError, label, longest_parcel};
use ledgerline_sharing::{Digest, Fp, Prg, Seed, Shares};

use self::follower::{Follower, result_transcript};
use self::step::Step;
use crate::exchange::{Objection, Reply, Request, Round, Setting, Slot, Speech};
use crate::message::{Message, Word};
use crate::note::{Header, Note, Purpose, Signed, dealing_context};
use crate::{Context, Evidence, FallbackCause, Halt, Moment, Place, Program, Task, Verdict};

/// The result's name, and the result.
type Ending<O> = Result<(Digest, O), Halt>;

/// What an attempt leaves for its worker to act on.
pub(crate) struct Effects<O> {
    pub sends: Vec<(Place, Message)>,
    pub verdicts: Vec<Verdict>,
    pub ending: Option<Ending<O>>,
    /// What a crew-only attempt was first disputed for.
    pub dispute: Option<FallbackCause>,
    /// Something happened that can happen only a bounded number of times, so the clock may start again.
    pub progress: bool,
}

impl<O> Default for Effects<O> {
    fn default() -> Self {
        Self { sends: Vec::new(), verdicts: Vec::new(), ending: None, dispute: None, progress: false }
    }
}

pub(crate) struct Attempt<O> {
    pub setting: Arc<Setting>,
    pub effects: Effects<O>,
    /// Dropping the program drops every pad, blind and mask that it made.
    program: Option<Pin<Box<dyn Future<Output = Ending<O>> + Send>>>,
    slot: Arc<Mutex<Slot>>,
    secret: Seed,
    transcript: Digest,
    steps: Vec<Step>,
    /// In place of steps, while this member follows a crew-only attempt.
    follower: Option<Follower>,
    accused: BTreeSet<Place>,
    is_disputed: bool,
    /// The speakers that this member has complained of, and has had nothing from since but through witnesses.
    cut_off: BTreeSet<Place>,
}

impl<O: Send> Attempt<O> {
    pub fn start<P: Program<Output = O>>(setting: Setting, program: Arc<P>, secret: Seed) -> Self {
        let (setting, slot) = (Arc::new(setting), Arc::<Mutex<Slot>>::default());
        let mut cx = Context::new(setting.clone(), slot.clone(), Prg::new(&secret.derive(&"program")));
        let program = Box::pin(async move {
            if cx.is_crew_only() && program.fallback().is_none() {
                return Err(Halt::Abstained);
            }
            let output = program.run(&mut cx).await?;
            Ok((cx.conclude().await?, output))
        });
        let mut attempt = Self {
            transcript: setting.id,
            setting,
            effects: Effects::default(),
            program: Some(program),
            slot,
            secret,
            steps: Vec::new(),
            follower: None,
            accused: BTreeSet::new(),
            is_disputed: false,
            cut_off: BTreeSet::new(),
        };
        attempt.resume();
        attempt
    }

    pub fn is_running(&self) -> bool {
        self.program.is_some()
    }

    /// The bytes that it keeps of its steps.
    pub fn kept_bytes(&self) -> usize {
        self.steps.iter().map(Step::bytes).sum()
    }

    /// Whether the current step cannot end without `speaker`.
    pub fn waits_for(&self, speaker: Place) -> bool {
        let needs_all = |step: &&Step| !step.round.purpose.opens() || self.setting.plan.is_crew_only();
        self.is_running() && self.steps.last().filter(needs_all).is_some_and(|step| step.missing().contains(&speaker))
    }

    /// Whether `step` has begun here. Words about later steps have to wait.
    pub fn has_reached(&self, step: usize) -> bool {
        step < self.steps.len() || self.follower.is_some()
    }

    /// Whether this member only waits for the result of a crew-only attempt.
    pub fn is_idle(&self) -> bool {
        self.follower.is_some() && self.is_running()
    }

    /// Whether it still does so, though an honest member has that.
    pub fn is_passed_over(&self) -> bool {
        let t = self.setting.task.committee.t();
        self.is_running() && self.follower.as_ref().is_some_and(|follower| follower.confirmed(t).is_some())
    }

    /// Takes a word about a step that [has begun](Self::has_reached).
    pub fn receive(&mut self, from: Place, step: usize, word: Word) {
        self.cut_off.remove(&from);
        match word {
            Word::Dispute => return self.hear_dispute(from),
            _ if self.is_idle() => return self.follow(from, step, word),
            _ if self.follower.is_some() => return,
            Word::Note { note, parcel } => {
                let is_bare = parcel.is_none() && note.header().speaker == from;
                self.take_note(step, note, parcel);
                if is_bare && self.steps[step].notes.contains_key(&from) {
                    self.steps[step].witnessed.bare.insert(from);
                }
            }
            Word::Missing(speakers, mailboxes) => self.hear_complaint(step, from, &speakers, &mailboxes),
            Word::Demand(member, mailbox) => self.hand_over(step, from, member, mailbox),
            Word::Handover { note, waybill, ciphertext } => self.take_handover(step, from, note, waybill, ciphertext),
            Word::Rejected(protest) => self.hear_rejection(step, protest),
            Word::Differs(headers) => self.compare_transcript(step, from, &headers),
        }
        while self.is_running() && self.finish_step() {
            self.resume();
        }
        self.complain_early();
    }

    pub fn halt(&mut self, why: Halt) {
        if self.program.take().is_some() {
            self.effects.ending = Some(Err(why));
            self.steps.iter_mut().for_each(Step::drop_vectors);
        }
    }

    /// Runs the program up to its next step, and begins that.
    fn resume(&mut self) {
        let Some(program) = &mut self.program else { return };
        self.effects.progress = true;
        if let Poll::Ready(ending) = program.as_mut().poll(&mut std::task::Context::from_waker(Waker::noop())) {
            self.program = None;
            self.effects.ending = Some(ending.map(|(transcript, output)| (self.name_result(transcript), output)));
            return self.raise_objection();
        }
        let request = self.slot.lock().expect("nothing panics while it holds the slot").request.take();
        let Setting { task, plan, me, .. } = &*self.setting;
        let is_idle = plan.is_crew_only() && plan.rank(task, *me).is_none();
        let allows_masks = self.slot.lock().expect("nothing panics while it holds the slot").allows_masks;
        let suits = |purpose: Purpose| purpose.suits_crew_only() || (allows_masks && purpose.serves_masks());
        let is_allowed = |round: &Round| !plan.is_crew_only() || (!is_idle && suits(round.purpose));
        let (round, speech) = match request.expect("a program waits for nothing but its context") {
            Request::Step(round, speech) if is_allowed(&round) => (round, speech),
            Request::Result(len) if is_idle => return self.follower = Some(Follower::new(len)),
            Request::Step(..) | Request::Result(_) => return self.halt(Halt::Abstained),
        };
        let listens = round.overheard || self.setting.task.computes(self.setting.me);
        self.steps.push(Step::new(round, self.transcript));
        self.speak(speech);
        if !listens {
            self.halt(Halt::Dismissed);
        }
    }

    /// Takes a word as the follower of a crew-only attempt.
    fn follow(&mut self, from: Place, step: usize, word: Word) {
        let (setting, t) = (self.setting.clone(), self.setting.task.committee.t());
        let Some(follower) = self.follower.as_mut().filter(|_| setting.plan.rank(&setting.task, from).is_some()) else {
            return;
        };
        let before = follower.progress(t);
        if let Some(evidence) = follower.hear(&setting, from, step, word) {
            return self.accuse(from, evidence);
        }
        self.effects.progress |= follower.progress(t) > before;
        if let Some((transcript, result)) = follower.take_result(&setting) {
            self.slot.lock().expect("nothing panics while it holds the slot").reply =
                Some(Reply { transcript, vectors: vec![result], is_keyless: false });
            self.resume();
        }
    }

    /// The name of the result of a program that has ended in `transcript`. The crew of a crew-only attempt goes by the dealings that
    /// the followers have heard instead, and confirms those to them.
    fn name_result(&mut self, mut transcript: Digest) -> Digest {
        let Setting { task, plan, .. } = &*self.setting.clone();
        if let Some(dealt) = self.steps.iter().find(|step| plan.is_crew_only() && step.round.overheard) {
            transcript = result_transcript(&Vec::from_iter(
                dealt.round.speakers.iter().map(|dealer| *dealt.notes[dealer].header()),
            ));
            let note = self.sign(self.steps.len(), Purpose::Endorsement, transcript, Bytes::new());
            for follower in plan.members(task).split_off(task.committee.quorum()) {
                self.send(follower, self.steps.len(), Word::Note { note: note.clone(), parcel: None });
            }
        }
        plan.name_result(transcript)
    }

    fn sign(&self, step: usize, purpose: Purpose, transcript: Digest, body: Bytes) -> Note {
        let Setting { id, me, keys, .. } = &*self.setting;
        let header = Header {
            attempt: *id,
            step,
            speaker: *me,
            key: keys.signing.public(),
            purpose,
            transcript,
            body: transcript,
        };
        Note::new(header, body, keys)
    }

    /// Names a sender, if that is why the program has ended.
    fn raise_objection(&mut self) {
        let objection = self.slot.lock().expect("nothing panics while it holds the slot").objection.take();
        let Some(Objection { terms, batch, sender, piece }) = objection else { return };
        let note = |step: usize| self.steps[step].notes[&sender].clone();
        let (accounts, note, member) =
            (note(self.steps.len() - 1), note(terms.recipes[batch].scattered), self.setting.me);
        let parcel = [&label(&note.header().context(), member).0, Fp::as_bytes(&piece)].concat().into();
        self.accuse(sender, Evidence::FalseAccount { terms, accounts, batch, note, member, parcel });
    }

    fn speak(&mut self, speech: Speech) {
        let (setting, step) = (self.setting.clone(), self.steps.len() - 1);
        let (body, parcels) = match (self.dealing(step, &speech), speech) {
            (Some(Dealing { commitment, parcels }), dealt) => {
                self.steps[step].dealt = Some(dealt);
                (borsh::to_vec(&commitment).expect("a vector accepts every write").into(), parcels)
            }
            (None, Speech::Elements(elements)) => (Bytes::copy_from_slice(Fp::as_bytes(&elements)), Vec::new()),
            (None, _) => return,
        };
        let Round { purpose, overheard, .. } = self.steps[step].round;
        let note = self.sign(step, purpose, self.steps[step].transcript, body);
        // A slip in a program must not get its member named.
        if self.steps[step].shape.flaw(setting.task.committee.n(), &note).is_some() {
            return self.halt(Halt::Abstained);
        }
        for place in setting.plan.everybody().filter(|&place| overheard || setting.is_owed_parcels(place)) {
            self.send(place, step, Word::Note { note: note.clone(), parcel: parcels.get(place).cloned() });
        }
        self.steps[step].notes.insert(setting.me, note);
    }

    /// This member's dealing in a step, if it makes one. Its coins are the step's own, so parcels need not be kept.
    fn dealing(&self, step: usize, speech: &Speech) -> Option<Dealing> {
        let Setting { id, task, plan, me, .. } = &*self.setting;
        let (context, n) = (dealing_context(id, step, *me), task.committee.n());
        match speech {
            Speech::Silence | Speech::Elements(_) => None,
            Speech::Dealing(values) => {
                let mut coins = Prg::new(&self.secret.derive(&("dealing", step)));
                Some(Dealing::among(&context, n, &self.holders(step), values, &mut coins))
            }
            Speech::Pieces(pieces) => {
                let piece = |seat| plan.rank(task, seat).map_or(&[][..], |rank| &pieces[rank]);
                Some(Dealing::scatter(&context, self.steps[step].round.len, &Vec::from_iter((0..n).map(piece))))
            }
        }
    }

    /// Who gets shares of what this member deals in a step. The first t get seeds.
    fn holders(&self, step: usize) -> Vec<Place> {
        let Setting { task, plan, me, .. } = &*self.setting;
        let mut holders = plan.members(task);
        if plan.is_crew_only() && !self.steps[step].round.overheard {
            // Kings have the pieces to take in. Each dealer passes over another of them, so that all the crew get alike.
            let kings = task.committee.t() + 1;
            holders.truncate(task.committee.quorum());
            holders[..kings].rotate_left(plan.rank(task, *me).map_or(0, |rank| rank % kings + 1));
        } else {
            // Slow members come last in a plan. With a seed from every dealer, they keep up on any line.
            holders.reverse();
            holders.retain(|seat| seat != me);
            holders.extend(Vec::from_iter((0..task.committee.n()).filter(|seat| !holders.contains(seat))));
        }
        holders
    }

    /// Records a note, and examines it if it is of use.
    fn take_note(&mut self, step: usize, note: Note, parcel: Option<Bytes>) {
        if !self.record(step, &note) || self.steps[step].heard.contains(&note.header().speaker) {
            return;
        }
        let (purpose, speaker) = (self.steps[step].round.purpose, note.header().speaker);
        let Setting { task, me, conduct, .. } = &*self.setting.clone();
        let vector = match (purpose.deals(), task.computes(*me)) {
            (true, true) => parcel.and_then(|parcel| self.unpack(step, &note, *me, parcel)),
            (true, false) => Some(Shares::default()),
            (false, _) => Fp::from_bytes(&note.body).map(Shares::from),
        };
        let Some(vector) = vector else { return };
        conduct.examining(note.header());
        self.steps[step].hear(speaker, vector);
        if !self.is_running() {
            self.steps[step].drop_vectors();
        }
        self.pass_on(step, speaker);
        if purpose.opens() {
            self.weigh_share(step, speaker);
        }
    }

    /// What the parcel of `member` holds, if it belongs to a recorded note and is sound. A faulty one names its dealer.
    fn unpack(&mut self, step: usize, note: &Note, member: Place, parcel: Bytes) -> Option<Shares> {
        let (Round { purpose, len, .. }, context) = (&self.steps[step].round, note.header().context());
        let Setting { task, plan, conduct, .. } = &*self.setting;
        // Evidence too long to send would stop this member and convince nobody, so it counts as never sent.
        let commitment = note.commitment().filter(|_| parcel.len() <= longest_parcel(*len))?;
        let unpacked = match purpose.scatters() {
            true => commitment.piece(&context, member, plan.piece_len(task, member, *len), &parcel),
            false => commitment.unpack(&context, member, &parcel),
        };
        if matches!(unpacked, Err(ParcelError::Faulty)) {
            conduct.examining(note.header());
            self.accuse(note.header().speaker, Evidence::BadParcel { note: note.clone(), member, parcel });
        }
        unpacked.ok()
    }

    /// Keeps the first genuine note of each speaker that has the step's length. Returns whether this is that note, signed under
    /// this member's transcript and of the step's shape.
    fn record(&mut self, step: usize, note: &Note) -> bool {
        let (header, here, n) = (note.header(), &self.steps[step], self.setting.task.committee.n());
        let may_speak = here.round.speakers.contains(&header.speaker);
        if header.attempt != self.setting.id || header.step != step || !may_speak {
            return false;
        }
        let (agrees, shape) = (header.transcript == here.transcript, here.shape);
        match here.notes.get(&header.speaker) {
            Some(first) if first.signed == note.signed && first.body == note.body => {}
            // A signer can make many signatures on one header. They are all one version.
            Some(first) if first.header() == header && self.is_genuine(note) => {}
            Some(_) => {
                self.compare(&note.signed);
                return false;
            }
            None if note.body.len() != shape.body_size(n) && !agrees => return false,
            None if !self.is_genuine(note) => return false,
            None => {
                if let Some(block) = agrees.then(|| shape.flaw(n, note)).flatten() {
                    self.setting.conduct.examining(header);
                    self.accuse(header.speaker, Evidence::BadNote { shape, block, excerpt: note.excerpt(block) });
                    return false;
                }
                self.steps[step].notes.insert(header.speaker, note.clone());
            }
        }
        if !agrees {
            self.show_transcript(step);
        }
        agrees
    }

    /// Whether a note's speaker signed it, with a key that counts. A sender must keep to the key of its first note, which is in the transcript.
    /// Else whoever took its seat could lie about what it had sent, and have that shown as evidence.
    fn is_genuine(&self, note: &Note) -> bool {
        let (Setting { task, takes_keyless_senders, .. }, signed) = (&*self.setting, &note.signed);
        let Header { step, speaker, key, .. } = signed.header;
        let is_vouched_for = match self.steps[..step].iter().find_map(|earlier| earlier.notes.get(&speaker)) {
            Some(first) if (first.header().key, first.signed.warrant) == (key, signed.warrant) => signed.is_signed(),
            Some(first) => (task.computes(speaker) || first.header().key == key) && signed.is_genuine(task),
            None => (*takes_keyless_senders || signed.has_epoch_key(task)) && signed.is_genuine(task),
        };
        is_vouched_for && note.is_whole()
    }

    /// Shows everybody the headers behind this member's transcript, so that whoever holds a rival one can name its signer.
    fn show_transcript(&mut self, step: usize) {
        if std::mem::replace(&mut self.steps[step].shown, true) {
            return;
        }
        let latest = self.steps[..step].iter().rev().filter(|earlier| !earlier.round.purpose.opens());
        let headers: Vec<_> = latest.flat_map(|s| s.notes.values().map(|note| note.signed)).take(MOST_SHOWN).collect();
        for place in self.setting.clone().plan.everybody() {
            self.send(place, step.saturating_sub(1), Word::Differs(headers.clone()));
        }
    }

    /// Each header can cost a check of its signature, so a sender is heard once about a step. An honest one says no more,
    /// but for the empty list that stands behind the first transcript.
    fn compare_transcript(&mut self, step: usize, from: Place, headers: &[Signed]) {
        if !headers.is_empty() && self.steps[step].compared.insert(from) {
            headers.iter().take(MOST_SHOWN).for_each(|theirs| self.compare(theirs));
        }
    }

    /// Names the speaker if it signed both `theirs` and the header that this member holds for that step.
    fn compare(&mut self, theirs: &Signed) {
        let Header { attempt, step, speaker, .. } = theirs.header;
        let Some(mine) = self.steps.get(step).and_then(|step| step.notes.get(&speaker)).map(|note| note.signed) else {
            return;
        };
        if attempt == self.setting.id && mine.header != theirs.header && theirs.is_genuine(&self.setting.task) {
            self.accuse(speaker, Evidence::TwoVersions([mine, *theirs]));
        }
    }

    /// Hands the current step's vectors to the program, if they are all there.
    fn finish_step(&mut self) -> bool {
        let index = self.steps.len() - 1;
        let purpose = self.steps[index].round.purpose;
        let Some(mut vectors) = self.steps[index].take_vectors() else { return false };
        self.setting.conduct.heard(Moment { attempt: self.setting.id, step: index, purpose }, &vectors);
        if purpose.opens() {
            vectors = vec![self.conclude_opening(index, vectors)];
        }
        self.transcript = self.steps[index].next_transcript();
        let mut notes = self.steps[index].notes.values();
        let is_keyless = purpose == Purpose::Shares && !notes.all(|note| note.signed.has_epoch_key(&self.setting.task));
        self.slot.lock().expect("nothing panics while it holds the slot").reply =
            Some(Reply { transcript: self.transcript, vectors, is_keyless });
        true
    }

    fn accuse(&mut self, culprit: Place, evidence: Evidence) {
        if evidence.spoils_attempt(&self.setting.task, &self.setting.plan, culprit) {
            self.halt(Halt::Spoilt);
        }
        if self.accused.insert(culprit) {
            let (task, plan) = (Task::clone(&self.setting.task), self.setting.plan.clone());
            self.effects.verdicts.push(Verdict { task, plan, culprit, evidence });
        }
    }

    fn send(&mut self, to: Place, step: usize, word: Word) {
        self.effects.sends.push((to, Message::Step { attempt: self.setting.id, step, word: Box::new(word) }));
    }

    /// The last note that `place` signed in a step of this kind, which shows that it took part.
    fn last_signed(&self, place: Place, purposes: &[Purpose]) -> Option<Signed> {
        let steps = self.steps.iter().rev().filter(|step| purposes.contains(&step.round.purpose));
        steps.filter_map(|step| step.notes.get(&place)).map(|note| note.signed).next()
    }
}

/// Transcripts part at most one step before an honest speaker notices, so the latest few steps' headers are enough.
const MOST_SHOWN: usize = 256;
