//! The engine's signatures, behind a [`Bar`]. Every vote of this member is made here, so none gets past it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use commonware_codec::Read;
use commonware_consensus::Viewable;
use commonware_consensus::simplex::scheme::bls12381_threshold::vrf;
use commonware_consensus::simplex::types::Subject;
use commonware_cryptography::Digest;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::certificate::{self, AssemblyError, Attestation, Membership, Verification, Verifier};
use commonware_parallel::Strategy;
use commonware_utils::N3f1;
use commonware_utils::iter::NonEmpty;
use commonware_utils::ordered::Set;
use engine_rand::CryptoRng;

use crate::bar::Bar;
use crate::config::Peer;

pub type Bare = vrf::Scheme<Peer, MinSig>;

#[derive(Clone, Debug)]
pub struct Scheme {
    bare: Bare,
    bar: Bar,
    last: LastVote,
}

/// The vote of the highest view that has been signed: twice the view, and one more for a vote to nullify.
#[derive(Clone, Debug, Default)]
pub struct LastVote(Arc<AtomicU64>);

impl LastVote {
    /// The view, if this member has voted to nullify it and has cast no vote in a later one.
    pub fn nullified(&self) -> Option<u64> {
        let last = self.0.load(Ordering::SeqCst);
        (last % 2 == 1).then_some(last / 2)
    }

    pub fn note(&self, view: u64, nullifies: bool) {
        self.0.fetch_max(view.saturating_mul(2) | u64::from(nullifies), Ordering::SeqCst);
    }
}

impl Scheme {
    pub fn new(bare: Bare) -> Self {
        Self { bare, bar: Bar::default(), last: LastVote::default() }
    }

    pub fn behind(self, bar: Bar, last: LastVote) -> Self {
        Self { bar, last, ..self }
    }

    pub fn bare(&self) -> &Bare {
        &self.bare
    }
}

fn cast<A, B>(Attestation { signer, signature }: Attestation<A>) -> Attestation<B>
where
    A: certificate::Scheme,
    B: certificate::Scheme<Signature = A::Signature>,
{
    Attestation { signer, signature }
}

fn cast_all(Verification { verified, invalid }: Verification<Bare>) -> Verification<Scheme> {
    Verification::new(verified.into_iter().map(cast).collect(), invalid)
}

impl certificate::Scheme for Scheme {
    type Signature = <Bare as certificate::Scheme>::Signature;

    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        let (view, nullifies) = (subject.view().get(), matches!(subject, Subject::Nullify { .. }));
        if !self.bar.allows(view, nullifies) {
            return None;
        }
        self.last.note(view, nullifies);
        self.bare.sign(subject).map(cast)
    }

    // The rest only passes calls on.

    fn me(&self) -> Option<Membership> {
        self.bare.me()
    }

    fn participants(&self) -> &Set<Peer> {
        self.bare.participants()
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        attestation: &Attestation<Self>,
        strategy: &impl Strategy,
    ) -> bool {
        self.bare.verify_attestation(rng, subject, &cast(attestation.clone()), strategy)
    }

    fn verify_attestations<R: CryptoRng, D: Digest, I>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        attestations: I,
        strategy: &impl Strategy,
    ) -> Verification<Self>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: Send>,
    {
        cast_all(self.bare.verify_attestations(rng, subject, attestations.into_iter().map(cast), strategy))
    }

    fn optimistic_assemble<'a, R: CryptoRng, D: Digest, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Self::Certificate, Verification<Self>>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        let verified: Vec<Attestation<Bare>> = verified.into_iter().cloned().map(cast).collect();
        self.bare
            .optimistic_assemble(rng, subject, pending.into_iter().map(cast), &verified, strategy)
            .map_err(cast_all)
    }

    fn assemble<I>(
        &self,
        attestations: NonEmpty<I>,
        strategy: &impl Strategy,
    ) -> Result<Self::Certificate, AssemblyError>
    where
        I: Iterator<Item = Attestation<Self>> + Send,
    {
        let mut attestations = attestations.into_iter().map(cast);
        let first = attestations.next().expect("there is at least one");
        self.bare.assemble(NonEmpty::new(first, attestations), strategy)
    }

    fn is_attributable() -> bool {
        Bare::is_attributable()
    }
}

impl Verifier for Scheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = Peer;
    type Certificate = <Bare as Verifier>::Certificate;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        certificate: &Self::Certificate,
        strategy: &impl Strategy,
    ) -> bool {
        self.bare.verify_certificate(rng, subject, certificate, strategy)
    }

    fn verify_certificates<'a, R: CryptoRng, D: Digest, I>(
        &self,
        rng: &mut R,
        certificates: NonEmpty<I>,
        strategy: &impl Strategy,
    ) -> bool
    where
        I: Iterator<Item = (Subject<'a, D>, &'a Self::Certificate)>,
    {
        self.bare.verify_certificates(rng, certificates, strategy)
    }

    fn is_batchable() -> bool {
        Bare::is_batchable()
    }

    fn max_certificate_size(participants: u32) -> usize {
        Bare::max_certificate_size(participants)
    }

    fn certificate_codec_config(&self) -> <Self::Certificate as Read>::Cfg {
        self.bare.certificate_codec_config()
    }

    fn certificate_codec_config_unbounded() -> <Self::Certificate as Read>::Cfg {
        Bare::certificate_codec_config_unbounded()
    }
}
