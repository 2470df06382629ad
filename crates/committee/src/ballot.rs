//! Evidence against a member of the council, which signs each of its votes with its own key too.
//!
//! Two votes that conflict do not show a lie: a member with an old disk can have forgotten the first. So each names the member's
//! *incarnation*, which is drawn at each start and never written down. No honest incarnation contradicts itself.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use crate::{PublicKey, Signature, SigningKey};

/// What a member of the council votes for in a round. The hash is of the proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Choice {
    Notarize(Digest),
    Nullify,
    Finalize(Digest),
}

/// One vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    /// The council's key. A decree may give the same rounds out again, under another.
    pub council: [u8; 96],
    /// The term, and the view in it.
    pub round: u64,
    /// The voter's.
    pub incarnation: Digest,
    /// What it votes for.
    pub choice: Choice,
}

/// A ballot with its voter's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct SignedBallot {
    pub ballot: Ballot,
    pub voter: PublicKey,
    pub signature: Signature,
}

impl Ballot {
    /// Signs it.
    pub fn sign(self, key: &SigningKey) -> SignedBallot {
        SignedBallot { ballot: self, voter: key.public(), signature: key.sign(&self.digest()) }
    }

    /// Whether nobody may cast both.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        use Choice::*;
        let differ = match (self.choice, other.choice) {
            (Notarize(one), Notarize(other)) | (Finalize(one), Finalize(other)) => one != other,
            (Nullify, Finalize(_)) | (Finalize(_), Nullify) => true,
            _ => false,
        };
        differ && (self.council, self.round) == (other.council, other.round)
    }

    fn digest(&self) -> Digest {
        Digest::of("council ballot", self)
    }
}

impl SignedBallot {
    /// Checks the signature.
    pub fn is_genuine(&self) -> bool {
        self.voter.signed(&self.ballot.digest(), &self.signature)
    }
}

/// Two ballots that are said to be one voter's, and to conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TwoBallots(pub [SignedBallot; 2]);

impl TwoBallots {
    /// Whom they are against.
    pub fn voter(&self) -> PublicKey {
        self.0[0].voter
    }

    /// Whether it has indeed voted twice.
    pub fn holds(&self) -> bool {
        let [one, other] = &self.0;
        one.voter == other.voter && one.ballot.conflicts_with(&other.ballot) && one.is_genuine() && other.is_genuine()
    }

    /// Whether no old disk can be to blame, if it has.
    pub fn is_wilful(&self) -> bool {
        self.0[0].ballot.incarnation == self.0[1].ballot.incarnation
    }
}
