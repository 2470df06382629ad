//! Liars who cover one lie with another, and how far an inquest has to go to find them.

use std::sync::{Arc, Mutex};

use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Conduct, Moment, Place};
use ledgerline_sharing::packing::Packing;
use ledgerline_sharing::{Digest, Ext, Field, Fp, Prg, Seed, Shares};

use crate::stage::Stage;

/// What a liar does to its utterance of a purpose and a number, given what it knows.
pub type Lie = (Purpose, usize, Box<dyn Fn(&Known, &mut [Fp]) + Send + Sync>);

pub fn lie(purpose: Purpose, number: usize, change: impl Fn(&Known, &mut [Fp]) + Send + Sync + 'static) -> Lie {
    (purpose, number, Box::new(change))
}

/// Adds one to the first element.
pub fn err(purpose: Purpose, number: usize) -> Lie {
    lie(purpose, number, |_, values| values[0] += Fp::ONE)
}

/// What comes of a vector of `len` in a committee of seven, if the masker of this rank [errs](err) in its sum.
pub fn spread_by_masker(rank: usize, len: usize) -> Shares {
    let packing = Packing::new(2, len);
    let mut sums = vec![Shares::zeros(packing.slice()); packing.receivers()];
    sums[rank][0] = Fp::ONE;
    packing.unpack(&sums)
}

pub fn add(pair: &mut [Fp], amount: Ext) {
    (pair[0], pair[1]) = (pair[0] + amount.re, pair[1] + amount.im);
}

#[derive(Default)]
pub struct Known {
    first_attempt: Option<Digest>,
    uttered: Vec<(Purpose, Vec<Fp>)>,
    last_heard: Option<Purpose>,
    /// Each with the kind of step that it followed.
    challenges: Vec<(Option<Purpose>, Seed)>,
}

impl Known {
    /// The challenge that followed the first step of this kind.
    pub fn challenge(&self, after: Purpose) -> Prg {
        Prg::new(&self.challenges.iter().find(|challenge| challenge.0 == Some(after)).unwrap().1)
    }

    fn uttered(&self, purpose: Purpose) -> impl Iterator<Item = &[Fp]> {
        self.uttered.iter().filter(move |said| said.0 == purpose).map(|said| &said.1[..])
    }
}

/// Lies in the first attempt only.
struct Schemer {
    lies: Vec<Lie>,
    known: Mutex<Known>,
}

/// Has the member at `place` tell these lies.
pub fn scheme(stage: &mut Stage, place: Place, lies: Vec<Lie>) {
    stage.sim.set_conduct(place, Arc::new(Schemer { lies, known: Mutex::default() }));
}

impl Conduct for Schemer {
    fn uttering(&self, at: Moment, values: &mut [Fp]) {
        let mut known = self.known.lock().unwrap();
        if *known.first_attempt.get_or_insert(at.attempt) == at.attempt {
            let now = (at.purpose, known.uttered(at.purpose).count());
            self.lies.iter().filter(|lie| (lie.0, lie.1) == now).for_each(|lie| lie.2(&known, values));
            known.uttered.push((at.purpose, values.to_vec()));
        }
    }

    fn challenged(&self, challenge: &mut Seed) {
        let Known { challenges, last_heard, .. } = &mut *self.known.lock().unwrap();
        challenges.push((*last_heard, challenge.clone()));
    }

    fn heard(&self, at: Moment, _: &[Shares]) {
        self.known.lock().unwrap().last_heard = Some(at.purpose);
    }
}

/// Where the first attempt ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End {
    /// At a proof or at a transfer's differences, with no inquest.
    Check,
    Accounts,
    Dispute,
}

pub fn end(stage: &Stage) -> End {
    match (stage.wire.opened(Purpose::Finding).len(), stage.wire.opened(Purpose::Discrepancies).len()) {
        (0, _) => End::Check,
        (_, 1) => End::Accounts,
        _ => End::Dispute,
    }
}
