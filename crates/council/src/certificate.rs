//! Proof that a block is final, for anybody who holds its term's key.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt, EncodeFixed};
use commonware_consensus::simplex::types::{Proposal, Subject};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::blake3;
use commonware_cryptography::certificate::Verifier;
use commonware_parallel::Sequential;
use commonware_utils::iter::NonEmpty;
use commonware_utils::sys_rng;

use crate::chain::Finalization;
use crate::keys::VOTE_NAMESPACE;
use crate::scheme::{Bare, Scheme};
use crate::{Block, Header, Stage};

/// A public key of the whole council, the lasting one or a term's: a BLS12-381 point of G2, compressed.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct GroupKey(pub [u8; 96]);

impl GroupKey {
    pub(crate) fn verifier(&self) -> Option<Scheme> {
        Some(Scheme::new(Bare::certificate_verifier(VOTE_NAMESPACE, DecodeExt::decode(Copying(&self.0)).ok()?)))
    }
}

impl fmt::Display for GroupKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for GroupKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..6]))
    }
}

impl FromStr for GroupKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// Why a block is not to be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Forged {
    /// The header commits to other entries.
    #[error("the block's entries are not those that its header commits to")]
    Entries,
    /// The certificate's descendants are not this header's.
    #[error("the certificate's headers do not descend from the block")]
    Ancestry,
    /// The block came after the end of its term.
    #[error("the block was made by a council whose term had ended")]
    Void,
    /// The signature is wrong, or is of another block or council.
    #[error("the council did not sign this block")]
    Signature,
}

/// Proves one header final. Members may hold different certificates for the same header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    /// Leads from the header to the one that was signed. Mostly empty: they are the same.
    descendants: Vec<Header>,
    epoch: u64,
    view: u64,
    parent_view: u64,
    /// The threshold signatures on the vote to finalize, and on the view alone.
    signatures: [u8; 96],
}

impl Certificate {
    pub(crate) fn new(finalization: &Finalization, descendants: Vec<Header>) -> Self {
        let Proposal { round, parent, .. } = finalization.proposal;
        Self {
            descendants,
            epoch: round.epoch().get(),
            view: round.view().get(),
            parent_view: parent.get(),
            signatures: finalization.certificate.encode_fixed(),
        }
    }

    /// Whether a node keeps it for others. Any later finalization makes a genuine one, so a relay could make each as long as the term.
    pub fn is_short(&self) -> bool {
        self.descendants.len() <= 64
    }

    /// What it was made from, unchecked.
    pub(crate) fn finalization(&self, header: &Header) -> Result<Finalization, Forged> {
        let signed = self.descendants.iter().try_fold(header.digest(), |parent, child| {
            // A stand-in would lead on into later terms, and let a relay make a certificate as long as the log.
            if child.parent == parent && child.round != 0 { Ok(child.digest()) } else { Err(Forged::Ancestry) }
        })?;
        let round = Round::new(Epoch::new(self.epoch), View::new(self.view));
        Ok(Finalization {
            proposal: Proposal::new(round, View::new(self.parent_view), blake3::Digest(signed.0)),
            certificate: DecodeExt::decode(Copying(&self.signatures)).map_err(|_| Forged::Signature)?,
        })
    }

    /// Checks that the council of `group` finalized `header`.
    pub fn verify(&self, group: &GroupKey, header: &Header) -> Result<(), Forged> {
        Self::verify_all(group, [(self, header)])
    }

    /// The same for each of some. They are checked together under random weights, which saves most of the pairings.
    pub fn verify_all<'a>(
        group: &GroupKey,
        all: impl IntoIterator<Item = (&'a Self, &'a Header)>,
    ) -> Result<(), Forged> {
        let finalization = |(certificate, header): (&Self, &Header)| match header {
            Header { stage: Stage::Void, .. } => Err(Forged::Void),
            // A term's stand-in is the true parent of a final block, and no block itself.
            Header { round: 0, .. } => Err(Forged::Signature),
            _ => certificate.finalization(header),
        };
        let all = all.into_iter().map(finalization).collect::<Result<Vec<_>, _>>()?;
        let signed = all.iter().map(|it| (Subject::Finalize { proposal: &it.proposal }, &it.certificate));
        let (Some(signed), scheme) = (NonEmpty::try_new(signed), group.verifier().ok_or(Forged::Signature)?) else {
            return Ok(());
        };
        scheme.verify_certificates(&mut sys_rng(), signed, &Sequential).then_some(()).ok_or(Forged::Signature)
    }
}

/// A final block, with the proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedBlock {
    /// The same at every member.
    pub block: Block,
    /// Stands alone: checking it needs no other block.
    pub certificate: Certificate,
}

impl CertifiedBlock {
    /// Checks that the council of `group` finalized this block, entries and all.
    pub fn verify(&self, group: &GroupKey) -> Result<(), Forged> {
        if !self.block.is_whole() {
            return Err(Forged::Entries);
        }
        self.certificate.verify(group, &self.block.header)
    }
}
