//! Naming a liar. Every verdict carries its own evidence, so one honest finder is enough and anybody can check it.

use std::collections::BTreeSet;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ledgerline_sharing::dealing::{self, ParcelError};
use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::{Digest, Ext, Fp, Seed};

use crate::fold::{MOST_WEIGHTS, Recipe};
use crate::handover::{Rejection, Waybill};
use crate::note::{Excerpt, Header, Note, Purpose, Shape, Signed};
use crate::protocol::judge;
use crate::{EpochSecret, Place, Plan, PublicKey, Task, Terms};

/// What a node can be named for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Offence {
    /// It committed to a parcel that is off its own check polynomial, or signed for a ciphertext that holds none.
    BadParcel,
    /// Its proof of a product failed, or it lied to a king or as one.
    WrongProduct,
    /// What it dealt in a transfer is off the polynomial of 2t+1 other senders, or it lied there to a king or as one.
    WrongTransfer,
    /// Its share in an opening is off the polynomial of 2t+1 other members.
    WrongOpening,
    /// It signed two versions of one step.
    TwoFaced,
    /// It signed that a good parcel was unusable.
    FalseComplaint,
    /// It signed a note that does not have the shape of its step.
    BadNote,
    /// On the council, it proposed bytes that are no entry, or an entry with a forged signature.
    Rubbish,
    /// On the council, it gave a wrong piece of a fellow's lost share.
    WrongRepair,
}

impl fmt::Display for Offence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::BadParcel => "bad-parcel",
            Self::WrongProduct => "wrong-product",
            Self::WrongTransfer => "wrong-transfer",
            Self::WrongOpening => "wrong-opening",
            Self::TwoFaced => "two-faced",
            Self::FalseComplaint => "false-complaint",
            Self::BadNote => "bad-note",
            Self::Rubbish => "rubbish",
            Self::WrongRepair => "wrong-repair",
        })
    }
}

/// A claim that a node lied. It means nothing until it is [checked](Verdict::check).
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Verdict {
    /// The task in which it lied.
    pub task: Task,
    /// The attempt's plan.
    pub plan: Plan,
    /// Its place.
    pub culprit: Place,
    /// The proof.
    pub evidence: Evidence,
}

/// Signed statements that no honest node could have made. They show nothing that the liars did not know already.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// Two headers for one step.
    TwoVersions([Signed; 2]),
    /// A dealing, and a parcel of it that fails the check.
    BadParcel {
        /// The dealer's note.
        note: Note,
        /// Whose parcel it is.
        member: Place,
        /// The parcel.
        parcel: Bytes,
    },
    /// A rejection, and the good parcel that the rejected ciphertext holds.
    FalseComplaint {
        /// The dealer's note.
        note: Note,
        /// The culprit's rejection.
        rejection: Rejection,
        /// The culprit's parcel.
        parcel: Bytes,
        /// What it was encrypted with.
        randomness: Seed,
    },
    /// One block of an opening.
    WrongOpening {
        /// Which block.
        block: usize,
        /// The shares of 2t+1 members.
        agreeing: Vec<Excerpt>,
        /// The culprit's.
        off: Excerpt,
    },
    /// The opening of a proof's end or of a transfer's differences, with any balances, which the culprit fails.
    FailedCheck {
        /// The shares of 2t+1 members.
        notes: Vec<Note>,
        /// Anything that the culprit signed in the attempt.
        took_part: Signed,
    },
    /// A note that does not fit the transcript in its own header.
    BadNote {
        /// What that transcript is the hash of.
        shape: Shape,
        /// Which block is quoted.
        block: usize,
        /// The note.
        excerpt: Excerpt,
    },
    /// A handover that holds no usable parcel.
    BadHandover {
        /// The dealer's note.
        note: Note,
        /// Its word on the ciphertext.
        waybill: Waybill,
        /// The ciphertext.
        ciphertext: Bytes,
        /// The secret of the member's [mailbox](crate::note::Mailbox) for that parcel.
        secret: Seed,
    },
    /// A sender's accounts, and a piece of its own that belies them.
    FalseAccount {
        /// What the transcript of the accounts is the hash of.
        terms: Terms,
        /// The sender's note with the accounts.
        accounts: Note,
        /// Which of the terms' batches the piece is of.
        batch: usize,
        /// The sender's commitment to that batch's pieces.
        note: Note,
        /// Whose piece it is.
        member: Place,
        /// The parcel that holds it.
        parcel: Bytes,
    },
}

impl Evidence {
    /// The length of the dealing that a judge has to go through, which a seed can make far longer than the evidence.
    pub fn dealing_len(&self) -> usize {
        match self {
            Self::BadParcel { note, .. } | Self::FalseComplaint { note, .. } | Self::BadHandover { note, .. } => {
                note.commitment().map_or(0, |commitment| commitment.len as usize)
            }
            Self::FalseAccount { terms, batch, .. } => terms.recipes.get(*batch).map_or(0, Recipe::bulk),
            Self::TwoVersions(_) | Self::WrongOpening { .. } | Self::FailedCheck { .. } | Self::BadNote { .. } => 0,
        }
    }

    /// Whether some honest member may be unable to go on. Each member finds a failed check for itself.
    ///
    /// A follower speaks only in openings, which are no part of the transcript. If what it signed could end an attempt, it could
    /// end them all, for being named does not keep it from following.
    pub(crate) fn spoils_attempt(&self, task: &Task, plan: &Plan, culprit: Place) -> bool {
        let is_needed = || plan.crew(task).contains(&culprit) || plan.senders(task).contains(&culprit);
        match self {
            Self::TwoVersions(_) | Self::BadParcel { .. } | Self::BadHandover { .. } | Self::FalseAccount { .. } => {
                is_needed()
            }
            Self::BadNote { shape, .. } => !shape.purpose.opens() && is_needed(),
            Self::FalseComplaint { .. } | Self::WrongOpening { .. } | Self::FailedCheck { .. } => false,
        }
    }
}

impl Verdict {
    /// Whether it quotes accounts from a note that goes on with a proof. The first rules know no such evidence.
    pub fn quotes_accounts_with_a_proof(&self) -> bool {
        let Evidence::FalseAccount { terms, accounts, .. } = &self.evidence else { return false };
        let alone = size_of::<Ext>() * self.task.committee.quorum() * terms.recipes.len();
        (accounts.header().purpose, accounts.body.len()) != (Purpose::Accounts, alone)
    }

    /// Who is guilty, and of what, if the evidence shows it.
    ///
    /// The culprit's own signature always binds it to the task, so a made-up committee can frame nobody who never
    /// worked in it. Callers need check only that `task.network` is theirs.
    pub fn check(&self) -> Option<(PublicKey, Offence)> {
        if !self.task.is_sound() || !self.plan.suits(&self.task) {
            return None;
        }
        let trial =
            Trial { task: &self.task, plan: &self.plan, attempt: self.plan.attempt(&self.task), culprit: self.culprit };
        let offence = match &self.evidence {
            Evidence::TwoVersions([a, b]) => {
                let rivals = a.header.step == b.header.step && a.header != b.header;
                (rivals && trial.culprit_signed(a) && trial.culprit_signed(b)).then_some(Offence::TwoFaced)
            }
            Evidence::BadParcel { note, member, parcel } => {
                let faulty = trial.culprit_signed(&note.signed)
                    && trial.unpack(note, *member, parcel)? == Err(ParcelError::Faulty);
                faulty.then_some(Offence::BadParcel)
            }
            Evidence::FalseComplaint { note, rejection, parcel, randomness } => {
                trial.false_complaint(note, rejection, parcel, randomness)
            }
            Evidence::WrongOpening { block, agreeing, off } => trial.wrong_opening(*block, agreeing, off),
            Evidence::FailedCheck { notes, took_part } => trial.failed_check(notes, took_part),
            Evidence::BadNote { shape, block, excerpt } => {
                let misfits =
                    trial.culprit_signed(&excerpt.signed) && shape.refutes(self.task.committee.n(), *block, excerpt);
                misfits.then_some(Offence::BadNote)
            }
            Evidence::BadHandover { note, waybill, ciphertext, secret } => {
                trial.bad_handover(note, waybill, ciphertext, secret)
            }
            Evidence::FalseAccount { terms, accounts, batch, note, member, parcel } => {
                let stated = trial.stated(terms, accounts, *batch, *member)?;
                let offence =
                    if self.task.computes(self.culprit) { Offence::WrongProduct } else { Offence::WrongTransfer };
                (stated != trial.account(terms, *batch, note, *member, parcel)?).then_some(offence)
            }
        };
        Some((self.task.member(self.culprit)?.id, offence?))
    }
}

/// The longest dealing whose seed a stranger's evidence can make a judge expand.
const LONGEST_DEALING: usize = 1 << 24;

struct Trial<'a> {
    task: &'a Task,
    plan: &'a Plan,
    attempt: Digest,
    culprit: Place,
}

impl Trial<'_> {
    fn culprit_signed(&self, signed: &Signed) -> bool {
        signed.header.attempt == self.attempt && signed.header.speaker == self.culprit && signed.is_genuine(self.task)
    }

    fn unpack(&self, note: &Note, member: Place, parcel: &[u8]) -> Option<Result<(), ParcelError>> {
        let commitment =
            note.commitment().filter(|_| note.header().attempt == self.attempt && note.is_genuine(self.task))?;
        let fits = commitment.fits(self.task.committee.n(), LONGEST_DEALING.min(commitment.len as usize));
        let context = note.header().context();
        let piece_len = self.plan.piece_len(self.task, member, commitment.len as usize);
        fits.then(|| match note.header().purpose.scatters() {
            true => commitment.piece(&context, member, piece_len, parcel).map(drop),
            false => commitment.verify(&context, member, parcel),
        })
    }

    fn false_complaint(&self, note: &Note, rejection: &Rejection, parcel: &[u8], randomness: &Seed) -> Option<Offence> {
        let waybill = &rejection.waybill;
        if waybill.member != self.culprit || waybill.dealing != *note.header() || !rejection.is_genuine(self.task) {
            return None;
        }
        let ciphertext = waybill.mailbox.key.encrypt(&waybill.label(), parcel, randomness)?;
        let usable =
            dealing::hash(&ciphertext) == waybill.ciphertext && self.unpack(note, self.culprit, parcel)?.is_ok();
        usable.then_some(Offence::FalseComplaint)
    }

    fn bad_handover(&self, note: &Note, waybill: &Waybill, ciphertext: &[u8], secret: &Seed) -> Option<Offence> {
        let is_signed_for = self.culprit_signed(&note.signed)
            && waybill.dealing == *note.header()
            && waybill.ciphertext == dealing::hash(ciphertext)
            && waybill.is_genuine();
        if !is_signed_for || !waybill.is_addressed(self.task) {
            return is_signed_for.then_some(Offence::BadParcel);
        }
        let key = Some(EpochSecret::new(secret)).filter(|key| key.public() == waybill.mailbox.key)?;
        let Some(parcel) = key.decrypt(&waybill.label(), ciphertext) else { return Some(Offence::BadParcel) };
        self.unpack(note, waybill.member, &parcel)?.is_err().then_some(Offence::BadParcel)
    }

    /// What the culprit has said, under these terms, of one batch's piece for `member`.
    fn stated(&self, terms: &Terms, accounts: &Note, batch: usize, member: Place) -> Option<Ext> {
        let crew = self.task.committee.quorum();
        let (purpose, len) = (accounts.header().purpose, accounts.body.len() / size_of::<Fp>());
        let shape = Shape { before: terms.digest(), purpose, len };
        let is_signed = accounts.header().transcript == shape.transcript()
            && self.culprit_signed(&accounts.signed)
            && accounts.is_genuine(self.task);
        let stated = Fp::from_bytes(&accounts.body).filter(|_| is_signed)?;
        let stated = Ext::from_pairs(stated.get(..2 * crew * terms.recipes.len())?);
        Some(stated.chunks(crew).nth(batch)?[self.plan.rank(self.task, member)?])
    }

    /// What it should have said, if it has committed to this parcel in that batch.
    fn account(&self, terms: &Terms, batch: usize, note: &Note, member: Place, parcel: &[u8]) -> Option<Ext> {
        let recipe = terms.recipes.get(batch).filter(|it| it.bulk() <= MOST_WEIGHTS)?;
        let is_signed =
            note.header().step == recipe.scattered && self.culprit_signed(&note.signed) && note.is_genuine(self.task);
        let t = self.task.committee.t();
        let len = self.plan.piece_len(self.task, member, recipe.len.div_ceil(t + 1));
        let piece =
            note.commitment().filter(|_| is_signed)?.piece(&note.header().context(), member, len, parcel).ok()?;
        Some(recipe.account(t, self.plan.rank(self.task, member)?, &piece, terms.by_pad))
    }

    fn wrong_opening(&self, block: usize, agreeing: &[Excerpt], off: &Excerpt) -> Option<Offence> {
        let header = &off.signed.header;
        if !self.culprit_signed(&off.signed) || !self.task.computes(self.culprit) {
            return None;
        }
        let base = self.agreement(header, agreeing.iter().map(|e| (e.signed.header, e.elements(self.task, block))))?;
        (interpolate(&base, Point::seat(self.culprit)) != off.elements(self.task, block)?)
            .then_some(Offence::WrongOpening)
    }

    fn failed_check(&self, notes: &[Note], took_part: &Signed) -> Option<Offence> {
        let header = notes.first().filter(|_| self.culprit_signed(took_part))?.header();
        let elements = |note: &Note| Fp::from_bytes(&note.body).filter(|_| note.is_genuine(self.task));
        let base = self.agreement(header, notes.iter().map(|note| (*note.header(), elements(note))))?;
        let offence =
            if header.purpose == Purpose::Differences { Offence::WrongTransfer } else { Offence::WrongProduct };
        judge(header.purpose, self.task, self.plan, &base)?.culprits.contains(&self.culprit).then_some(offence)
    }

    /// The shares of t+1 members, if 2t+1 distinct ones gave shares that agree in the same opening as `like`.
    fn agreement(
        &self,
        like: &Header,
        shares: impl Iterator<Item = (Header, Option<Vec<Fp>>)>,
    ) -> Option<Vec<(Place, Vec<Fp>)>> {
        let (committee, mut speakers) = (&self.task.committee, BTreeSet::new());
        let alike = |(header, elements): (Header, Option<Vec<Fp>>)| {
            let same = (header.attempt, header.step, header.purpose, header.transcript)
                == (self.attempt, like.step, like.purpose, like.transcript);
            let counts =
                same && header.purpose.opens() && self.task.computes(header.speaker) && speakers.insert(header.speaker);
            Some((header.speaker, elements.filter(|_| counts)?))
        };
        let mut base = shares.map(alike).collect::<Option<Vec<_>>>()?;
        if base.len() < committee.quorum() || base.iter().any(|share| share.1.len() != base[0].1.len()) {
            return None;
        }
        let rest = base.split_off(committee.t() + 1);
        rest.iter().all(|(seat, elements)| interpolate(&base, Point::seat(*seat)) == *elements).then_some(base)
    }
}
