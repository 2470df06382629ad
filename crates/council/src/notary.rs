//! A council of one, which signs whatever it is shown. The simulator's stand-in for the engine certifies its blocks with this,
//! so that nodes and clients check them as they would a real council's.

use commonware_codec::EncodeFixed;
use commonware_consensus::simplex::types::{Finalize, Proposal};
use commonware_consensus::types::View;
use commonware_cryptography::blake3;
use ledgerline_sharing::Digest;

use crate::chain::Finalization;
use crate::keys::Keys;
use crate::scheme::Scheme;
use crate::{Block, Certificate, CertifiedBlock, Endorsement, GroupKey, Header, endorse, keys, term};

/// Holds the whole secret of a group key. With one member, that member's part of a signature is the signature.
pub struct Notary {
    keys: Keys,
    scheme: Scheme,
}

impl Notary {
    /// Makes a new key.
    pub fn fresh() -> Self {
        let keys = keys::dealt(1).swap_remove(0);
        Self { scheme: keys.scheme().expect("the dealing is honest"), keys }
    }

    /// The key for the charter.
    pub fn group_key(&self) -> GroupKey {
        keys::group_key(&self.keys.outcome)
    }

    /// Makes a block final.
    pub fn certify(&self, block: Block) -> CertifiedBlock {
        self.certify_by(block, Vec::new())
    }

    /// Makes a block final by the last of its descendants.
    pub fn certify_by(&self, block: Block, descendants: Vec<Header>) -> CertifiedBlock {
        let last = descendants.last().unwrap_or(&block.header);
        let finalization = self.finalize(last.round, last.digest());
        CertifiedBlock { block, certificate: Certificate::new(&finalization, descendants) }
    }

    /// As [`Council::beacon`](crate::Council::beacon).
    pub fn beacon(&self, round: u64) -> Vec<u8> {
        let certificate = self.finalize(round, Digest::default()).certificate;
        certificate.get().expect("it was just made").seed_signature.encode_fixed::<48>().into()
    }

    /// As the founders' [`Council::endorse`](crate::Council::endorse).
    pub fn endorse(&self, digest: &Digest) -> Endorsement {
        [endorse::part(&self.keys, digest); 2]
    }

    fn finalize(&self, round: u64, block: Digest) -> Finalization {
        let proposal = Proposal::new(term::round_of(round), View::zero(), blake3::Digest(block.0));
        let Finalize { proposal, attestation } = Finalize::sign(&self.scheme, proposal).expect("it has a share");
        Finalization { proposal, certificate: attestation.signature.get().expect("it was just made").clone().into() }
    }
}
