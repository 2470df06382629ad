//! Liars who cover one lie with another, and where that ends.

use std::sync::{Arc, Mutex};

use ledgerline_committee::note::{Note, Purpose};
use ledgerline_committee::{Conduct, Evidence, Moment, Place, Terms, Verdict};
use ledgerline_lab::liar::repledge;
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

/// Lies in the first attempt only, and never gives an accomplice away.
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

    fn connives(&self) -> bool {
        true
    }
}

/// What the first verdict rests on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End {
    /// A proof or a transfer's differences, with every balance zero.
    Check,
    /// A balance.
    Accounts,
    /// A piece that belies its sender's account.
    Dispute,
}

pub fn end(stage: &Stage) -> End {
    let Verdict { task, evidence, .. } = &stage.sim.record.verdicts[0].1;
    let Evidence::FailedCheck { notes, .. } = evidence else {
        assert!(matches!(evidence, Evidence::FalseAccount { .. }));
        return End::Dispute;
    };
    let share = |note: &Note| (note.header().speaker, Fp::from_bytes(&note.body).unwrap());
    let opened = stage.sim.cast.reconstruct(&Vec::from_iter(notes.iter().map(share))).unwrap();
    let parties = task.committee.quorum() + task.senders.as_ref().map_or(0, |senders| senders.t() + 1);
    if opened.ends_with(&vec![Fp::ZERO; 2 * parties]) { End::Check } else { End::Accounts }
}

/// Takes the terms from the first verdict, which is of a false account, and tries them on every other sender of that attempt: with each
/// of its pieces, under each batch and for each receiver, and with all that a liar could change.
pub fn assert_frames_nobody(stage: &Stage) {
    let genuine = &stage.sim.record.verdicts[0].1;
    let Verdict { task, plan, culprit: liar, evidence: Evidence::FalseAccount { terms, accounts, .. } } = genuine
    else {
        panic!("no account was false")
    };
    let mut all_terms = vec![terms.clone(); 6];
    all_terms[1].by_pad += Ext::ONE;
    all_terms[2].recipes[0].challenge = Seed([1; 32]);
    all_terms[3].recipes[0].len -= 1;
    all_terms[4].recipes[0].products.reverse();
    all_terms[5].recipes.reverse();
    let senders =
        if task.senders.is_some() { plan.senders(task)[..=task.source().t()].to_vec() } else { plan.crew(task) };
    for culprit in senders.into_iter().filter(|sender| sender != liar) {
        let own = stage.wire.speech(plan, accounts.header().step, culprit).0;
        let resigned = Note::new(*own.header(), accounts.body.clone(), &stage.key(*liar));
        let all_accounts = [own.clone(), Note { body: accounts.body.clone(), ..own }, resigned, accounts.clone()];
        let speeches =
            terms.recipes.iter().flat_map(|it| [culprit, *liar].map(|by| stage.wire.speech(plan, it.scattered, by)));
        for (note, parcels) in speeches {
            for (&member, parcel) in &parcels {
                let mut altered = parcel.to_vec();
                altered.iter_mut().skip(size_of::<Digest>()).take(1).for_each(|byte| *byte ^= 1);
                let forged = repledge(&note, member, &altered[size_of::<Digest>()..], &stage.key(*liar)).unwrap().0;
                let frames = |terms: &Terms, accounts: &Note, note: &Note, member, parcel: &[u8]| {
                    (0..=terms.recipes.len()).any(|batch| {
                        let (terms, accounts, note, parcel) =
                            (terms.clone(), accounts.clone(), note.clone(), parcel.to_vec().into());
                        let evidence = Evidence::FalseAccount { terms, accounts, batch, note, member, parcel };
                        Verdict { culprit, evidence, ..genuine.clone() }.check().is_some()
                    })
                };
                let accounts = &all_accounts[0];
                assert!(!all_terms.iter().any(|terms| frames(terms, accounts, &note, member, parcel)), "by its terms");
                assert!(!all_accounts.iter().any(|it| frames(terms, it, &note, member, parcel)), "by its accounts");
                assert!(
                    !(0..task.places()).any(|other| frames(terms, accounts, &note, other, parcel)),
                    "by a receiver"
                );
                let notes = [note.clone(), Note { signed: note.signed, ..forged.clone() }, forged];
                assert!(!notes.iter().any(|note| frames(terms, accounts, note, member, &altered)), "by another piece");
            }
        }
    }
}
