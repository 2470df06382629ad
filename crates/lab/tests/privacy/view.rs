//! What the corrupt see of one run, read off the wire.
//!
//! They are given every note, whoever it was sent to; every parcel that reaches one of them, in the clear, under one of
//! their keys or inside a verdict; and every parcel that they deal. Hashes, signatures, tickets and other members'
//! ciphertexts are left out: what those hide rests on the primitives.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use ledgerline_committee::handover::Mailbox;
use ledgerline_committee::message::{Envelope, Message, Word};
use ledgerline_committee::note::{Note, Purpose};
use ledgerline_committee::{EpochSecret, Evidence, Place, Plan, Task};
use ledgerline_lab::sim::Cast;
use ledgerline_sharing::dealing::{self, Commitment};
use ledgerline_sharing::packing::{self, Packing};
use ledgerline_sharing::polynomial::{Point, Polynomial, interpolate};
use ledgerline_sharing::vector::Fingerprint;
use ledgerline_sharing::{Digest, Ext, Fp, Prg, Seed, Shares};

/// The elements in a pair of blinds.
const PAIR: usize = 4;
/// A kit begins with this many elements of pads, and ends with a pair of blinds for each of the crew.
pub const PADS: usize = 256;

/// The length of what each dealer adds to its first products for their proof.
pub fn kit_len(n: usize) -> usize {
    PADS + PAIR * (2 * (n / 3) + 1)
}

/// One run's view.
#[derive(Default)]
pub struct View {
    pub elements: Vec<Fp>,
    /// The kind of step that each element comes from.
    purposes: Vec<Purpose>,
    /// The hash of who sent how much to whom, and when.
    pub traffic: Digest,
}

impl View {
    pub fn extend(&mut self, purpose: Purpose, elements: Vec<Fp>) {
        self.elements.extend(elements);
        self.purposes.resize(self.elements.len(), purpose);
    }

    pub fn part(&self, wanted: &[Purpose]) -> Vec<Fp> {
        self.elements.iter().zip(&self.purposes).filter(|pair| wanted.contains(pair.1)).map(|pair| *pair.0).collect()
    }

    pub fn has_the_shape_of(&self, other: &Self) -> bool {
        self.traffic == other.traffic && self.purposes == other.purposes
    }
}

/// A dealing, as the test knows it.
pub struct Dealt {
    pub commitment: Commitment,
    /// The shares of at least t+1 seats.
    pub shares: BTreeMap<usize, Shares>,
}

impl Dealt {
    /// The secrets.
    pub fn values(&self) -> Vec<Fp> {
        let shares: Vec<_> = self.shares.iter().map(|(&seat, shares)| (seat, shares)).collect();
        interpolate(&shares, Point::SECRET)
    }

    /// The shares of the `exposed` seats, and the check polynomial as it would be under [fixed weights](fixed_weights).
    ///
    /// The real weights are a hash of salted parcels, and so a challenge like any other. The test, which knows every
    /// share, swaps their term for the fixed ones' and keeps whatever else the dealer put in, which should be a pad.
    /// The `spare` elements get no weight, so they can hide nothing, and their shares are left out.
    pub fn seen_by(&self, exposed: &BTreeSet<usize>, spare: &Range<usize>) -> Vec<Fp> {
        let kept = |seat: &usize| [&self.shares[seat][..spare.start], &self.shares[seat][spare.end..]].concat();
        let (real, fixed) = (self.commitment.fingerprint(), fixed_weights(self.commitment.len as usize - spare.len()));
        let check = Polynomial::new(self.commitment.check.clone());
        let reweighed = |seat| check.at(Point::seat(seat)) - real.of(&self.shares[&seat]) + fixed.of(&kept(&seat));
        let checks = self.shares.keys().copied().take(self.commitment.check.len()).map(reweighed);
        exposed.iter().flat_map(kept).chain(Ext::to_pairs(checks)).collect()
    }
}

pub fn fixed_weights(len: usize) -> Fingerprint {
    Fingerprint::new(len, &mut Prg::new(&Seed([7; 32])))
}

struct Spoken {
    note: Note,
    /// By seat, with whether the corrupt have seen it.
    parcels: BTreeMap<usize, (Bytes, bool)>,
}

/// Records a run.
pub struct Wiretap {
    cast: Cast,
    corrupt: Vec<Place>,
    pub plans: Vec<(Digest, Plan)>,
    /// By the attempt's number, the step and the speaker.
    spoken: BTreeMap<(usize, usize, Place), Spoken>,
    shown: BTreeSet<Bytes>,
}

impl Wiretap {
    pub fn new(cast: Cast, corrupt: Vec<Place>) -> Self {
        Self { cast, corrupt, plans: Vec::new(), spoken: BTreeMap::new(), shown: BTreeSet::new() }
    }

    /// No arm here is a wildcard, so a new kind of message cannot go unread.
    pub fn hear(&mut self, envelope: &Envelope) {
        match &envelope.message {
            Message::Plan(plan) if self.plans.iter().all(|known| known.1 != *plan) => {
                self.plans.push((plan.attempt(&self.cast.task), plan.clone()));
            }
            Message::Plan(_)
            | Message::Call { .. }
            | Message::Present { .. }
            | Message::YourTurn
            | Message::Abstention(_)
            | Message::LeftOut { .. } => {}
            Message::Verdict(verdict) => match &verdict.evidence {
                Evidence::BadParcel { note, parcel, .. }
                | Evidence::FalseComplaint { note, parcel, .. }
                | Evidence::FalseAccount { note, parcel, .. } => {
                    self.shown.extend(note.header().purpose.scatters().then(|| parcel.clone()));
                    self.record(note, Some(parcel.clone()), true);
                }
                Evidence::BadHandover { note, waybill, ciphertext, secret } => {
                    let parcel = EpochSecret::new(secret).decrypt(&waybill.label(), ciphertext);
                    self.record(note, parcel.map(Bytes::from), true);
                }
                // These quote notes that are on record already.
                Evidence::TwoVersions(_)
                | Evidence::WrongOpening { .. }
                | Evidence::FailedCheck { .. }
                | Evidence::BadNote { .. } => {}
            },
            Message::Step { word, .. } => match &**word {
                Word::Note { note, parcel } => self.record(note, parcel.clone(), self.corrupt.contains(&envelope.to)),
                Word::Handover { note, waybill, ciphertext } => {
                    let keys = self.corrupt.iter().map(|&place| &self.cast.keys[place].epoch);
                    let mut keys = keys.map(|key| EpochSecret::new(&Mailbox::secret(&waybill.label(), key)));
                    let parcel = keys.find_map(|key| key.decrypt(&waybill.label(), ciphertext));
                    self.record(note, parcel.map(Bytes::from), true);
                }
                Word::Missing(..) | Word::Demand(..) | Word::Rejected(_) | Word::Differs(_) | Word::Dispute => {}
            },
        }
    }

    fn record(&mut self, note: &Note, parcel: Option<Bytes>, exposed: bool) {
        let header = note.header();
        let attempt = self.plans.iter().position(|plan| plan.0 == header.attempt).expect("a plan comes first");
        let new = || Spoken { note: note.clone(), parcels: BTreeMap::new() };
        let spoken = self.spoken.entry((attempt, header.step, header.speaker)).or_insert_with(new);
        assert!(spoken.note.body == note.body, "nobody in a scene is two-faced");
        if let Some(parcel) = parcel {
            // Its hash says whose it is, wherever it was sent.
            let (hash, hashes) =
                (dealing::hash(&parcel), note.commitment().expect("only dealings have parcels").hashes);
            let seat = hashes.iter().position(|promised| *promised == hash).expect("the parcel was promised");
            spoken.parcels.entry(seat).or_insert((parcel, false)).1 |=
                exposed || self.corrupt.contains(&header.speaker);
        }
    }

    /// The view. Most of a kit is pads for rounds that no proof of the run has; unless `whole`, they are left out.
    pub fn view(&self, whole: bool) -> View {
        let foldings =
            BTreeMap::from_iter(self.of_kind(Purpose::Folding).map(|(key, it)| (key.1, it.elements().len())));
        let longest_proof = self.of_kind(Purpose::Proof).map(|(_, spoken)| spoken.elements().len()).max();
        let used = foldings.values().sum::<usize>() + longest_proof.unwrap_or(0);
        let (mut view, mut kit_dealt_in) = (View::default(), None);
        for (&(attempt, step, _), spoken) in &self.spoken {
            let purpose = spoken.note.header().purpose;
            kit_dealt_in = kit_dealt_in.filter(|&(of, _)| of == attempt && purpose != Purpose::Proof);
            let is_proved =
                purpose == Purpose::Products || (purpose == Purpose::Sums && self.cast.task.senders.is_none());
            let has_kit = is_proved && *kit_dealt_in.get_or_insert((attempt, step)) == (attempt, step);
            if purpose.scatters() {
                view.extend(purpose, spoken.exposed_pieces(&self.cast.task, &self.plans[attempt].1));
                continue;
            }
            let Some(dealt) = spoken.dealt() else {
                view.extend(purpose, spoken.elements());
                continue;
            };
            let kit =
                (has_kit && !whole).then(|| dealt.commitment.len as usize - kit_len(self.cast.task.committee.n()));
            let exposed = spoken.parcels.iter().filter(|(_, parcel)| parcel.1).map(|(&seat, _)| seat).collect();
            view.extend(purpose, dealt.seen_by(&exposed, &kit.map_or(0..0, |kit| kit + used..kit + PADS)));
        }
        // These are linear in the shares, but a narrow one would not show there.
        [Purpose::ProofCheck, Purpose::Differences, Purpose::Values]
            .into_iter()
            .for_each(|purpose| view.extend(purpose, self.opened(purpose).concat()));
        view
    }

    /// How many pieces have been shown in verdicts.
    pub fn pieces_shown(&self) -> usize {
        self.shown.len()
    }

    /// What was opened in each step of one kind.
    pub fn opened(&self, purpose: Purpose) -> Vec<Vec<Fp>> {
        let mut steps = BTreeMap::<_, Vec<_>>::new();
        for (&(attempt, step, speaker), spoken) in
            self.of_kind(purpose).filter(|(key, _)| !self.corrupt.contains(&key.2))
        {
            steps.entry((attempt, step)).or_default().push((speaker, spoken.elements()));
        }
        steps.values().map(|shares| self.cast.reconstruct(shares).expect("the honest agree")).collect()
    }

    /// What the crew stated in each step of one kind, end to end.
    pub fn stated(&self, purpose: Purpose) -> Vec<Vec<Fp>> {
        let mut steps = BTreeMap::<_, Vec<_>>::new();
        for (&(attempt, step, _), spoken) in self.of_kind(purpose) {
            steps.entry((attempt, step)).or_default().extend(spoken.elements());
        }
        steps.into_values().collect()
    }

    /// Every dealing in steps of one kind.
    pub fn dealings(&self, purpose: Purpose) -> impl Iterator<Item = Dealt> {
        self.of_kind(purpose).filter_map(|(_, spoken)| spoken.dealt())
    }

    fn of_kind(&self, purpose: Purpose) -> impl Iterator<Item = (&(usize, usize, Place), &Spoken)> {
        self.spoken.iter().filter(move |(_, spoken)| spoken.note.header().purpose == purpose)
    }
}

impl Spoken {
    fn elements(&self) -> Vec<Fp> {
        Fp::from_bytes(&self.note.body).expect("a note holds a commitment or elements")
    }

    /// A masker's piece is a seed, and is read as its stream. A king's salt is left out, but for the pad that comes of it.
    fn exposed_pieces(&self, task: &Task, plan: &Plan) -> Vec<Fp> {
        let (commitment, context) = (self.note.commitment().expect("it scatters"), self.note.header().context());
        let (t, slice) = (task.committee.t(), commitment.len as usize);
        let packing = Packing::new(t, (t + 1) * slice);
        let read = |(&seat, parcel): (_, &(Bytes, bool))| {
            let piece = commitment.piece(&context, seat, plan.piece_len(task, seat, slice), &parcel.0).unwrap();
            Some([&packing.sum(plan.rank(task, seat)?, &[&piece])[..], &Ext::to_pairs([packing::pad(&piece)])].concat())
        };
        Shares::concat(self.parcels.iter().filter(|(_, parcel)| parcel.1).filter_map(read)).into_vec()
    }

    fn dealt(&self) -> Option<Dealt> {
        let (commitment, context) = (self.note.commitment()?, self.note.header().context());
        let unpack = |seat, parcel| commitment.unpack(&context, seat, parcel).expect("the parcels of a scene are good");
        let shares: BTreeMap<_, _> =
            self.parcels.iter().map(|(&seat, parcel)| (seat, unpack(seat, &parcel.0))).collect();
        assert!(shares.len() >= commitment.check.len());
        Some(Dealt { commitment, shares })
    }
}
