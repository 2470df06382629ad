//! The beacon: one random value for each round, which nobody knows before the round's first honest votes.
//!
//! It is the council's threshold signature on the round's number, so there is exactly one. It comes with the round's
//! certificate whether or not the round made a block, so a leader cannot suppress a value that it dislikes. A leader
//! does learn its own round's value early: a draw must fix its inputs, and name its round, beforehand.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use commonware_actor::Feedback;
use commonware_codec::{Copying, DecodeExt, EncodeFixed};
use commonware_consensus::simplex::scheme::bls12381_threshold::vrf::Seed;
use commonware_consensus::simplex::types::Activity;
use commonware_consensus::types::Round;
use commonware_consensus::{Epochable, Reporter, Viewable};
use commonware_cryptography::blake3;
use ledgerline_sharing::Digest;

use crate::scheme::Scheme;
use crate::{GroupKey, term};

const KEPT_ROUNDS: usize = 4096;

type Proof = [u8; 48];

impl GroupKey {
    /// The beacon's value in `round`, if `proof` is what [`Council::beacon`](crate::Council::beacon) gives for it.
    pub fn beacon(&self, round: u64, proof: &[u8]) -> Option<Digest> {
        let seed = Seed::new(term::round_of(round), DecodeExt::decode(Copying(proof)).ok()?);
        seed.verify(self.verifier()?.bare()).then(|| Digest::of("council beacon", &seed.signature.encode_fixed::<48>()))
    }
}

/// The proofs of the latest rounds that this member saw certified.
#[derive(Clone, Default)]
pub struct Beacons(Arc<Mutex<BTreeMap<u64, Proof>>>);

impl Beacons {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<u64, Proof>> {
        self.0.lock().expect("nothing panics while it holds the beacons")
    }

    pub fn proof(&self, round: u64) -> Option<Proof> {
        self.lock().get(&round).copied()
    }
}

impl Reporter for Beacons {
    type Activity = Activity<Scheme, blake3::Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let signatures = match &activity {
            Activity::Notarization(notarization) => notarization.certificate.get(),
            Activity::Nullification(nullification) => nullification.certificate.get(),
            Activity::Finalization(finalization) => finalization.certificate.get(),
            _ => None,
        };
        if let Some(signatures) = signatures {
            let mut proofs = self.lock();
            proofs.insert(
                term::number_of(Round::new(activity.epoch(), activity.view())),
                signatures.seed_signature.encode_fixed(),
            );
            if proofs.len() > KEPT_ROUNDS {
                proofs.pop_first();
            }
        }
        Feedback::Ok
    }
}
