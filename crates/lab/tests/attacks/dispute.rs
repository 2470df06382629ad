//! The setting for disputes over a parcel. Only 2t+1 members are honest and the other liar stays away, so no honest one
//! can be spared.

use bytes::Bytes;
use ledgerline_committee::handover::Waybill;
use ledgerline_committee::message::Word;
use ledgerline_committee::note::{Header, Note};
use ledgerline_committee::{Evidence, Place, Plan, Verdict};
use ledgerline_lab::sim::Cast;
use ledgerline_sharing::Digest;

use crate::stage::{SEED, Stage, usual_roll};

/// The liar and its victim are both witnesses, and both in the crew.
pub struct Dispute {
    pub stage: Stage,
    pub coordinator: Place,
    pub liar: Place,
    pub victim: Place,
    absent: Place,
}

impl Dispute {
    pub fn new() -> Self {
        Self::on(Stage::multiplying)
    }

    pub fn on(stage: impl Fn(&Cast) -> Stage) -> Self {
        let cast = Cast::new(7, &SEED);
        let (mut stage, roll) = (stage(&cast), usual_roll(&cast));
        stage.sim.keep_away(roll[6]);
        Self { stage, coordinator: roll[0], liar: roll[1], victim: roll[2], absent: roll[6] }
    }

    /// Has `dealer` send the victim nothing in one step. What it hands to witnesses goes through `handing`.
    pub fn withhold(&mut self, dealer: Place, step: usize, handing: impl Fn(Word) -> Option<Word> + 'static) {
        let victim = self.victim;
        self.stage.rewrite(dealer, move |to, word| match word {
            Word::Note { note, .. } if to == victim && note.header().step == step => None,
            Word::Handover { .. } => handing(word),
            word => Some(word),
        });
    }

    /// Has the liar withhold the victim's parcel, and hand over `len` bytes of rubbish for it.
    pub fn garble(&mut self, len: usize) {
        let (cast, victim) = (self.stage.sim.cast.clone(), self.victim);
        self.withhold(self.liar, 0, move |word| match word {
            Word::Handover { note, .. } => Some(rubbish(&cast, note, victim, len)),
            _ => None,
        });
    }

    /// Checks that the next crew has the victim and not the liar, and that the work ends without the liar's help.
    pub fn costs_the_liar_its_place(&mut self, plan: &Plan) {
        let crew = self.stage.retry(plan).crew(&self.stage.sim.cast.task);
        let seated = [self.victim, self.liar].map(|place| crew.contains(&place));
        assert_eq!(seated, [true, false], "whether the victim and the liar are in the next crew");
        self.stage.sim.crash_at(self.stage.sim.now(), self.liar);
        assert!(self.stage.finishes_despite(&[self.liar, self.absent]));
        assert!(self.stage.named().iter().all(|named| named.0 == self.liar));
    }

    pub fn costs_no_attempt(&mut self) {
        assert!(self.stage.finishes_despite(&[self.liar, self.absent]), "the work never finished");
        assert_eq!((self.stage.wire.plans().len(), self.stage.named()), (1, Vec::new()), "attempts, and verdicts");
    }
}

/// A signed handover of `len` bytes that decrypt to nothing.
pub fn rubbish(cast: &Cast, note: Note, member: Place, len: usize) -> Word {
    let ciphertext = Bytes::from(vec![7; len]);
    let (mailbox, key) = (cast.mailbox(note.header(), member), &cast.keys[note.header().speaker]);
    Word::Handover { waybill: Waybill::new(*note.header(), member, mailbox, &ciphertext, key), note, ciphertext }
}

/// A true verdict against `liar`, of its own making.
pub fn confession(stage: &Stage, plan: &Plan, liar: Place) -> Verdict {
    let first = stage.wire.speech(plan, 0, liar).0.signed;
    let second = Header { body: Digest::default(), ..first.header }.sign(&stage.key(liar));
    let (task, evidence) = ((*stage.sim.cast.task).clone(), Evidence::TwoVersions([first, second]));
    Verdict { task, plan: plan.clone(), culprit: liar, evidence }
}
