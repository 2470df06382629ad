//! Statements, and the signatures that make them count.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, PublicKey, Signature, SigningKey};
use ledgerline_sharing::Digest;

use crate::{Network, Rejection, Seats};

/// Something that can be signed.
pub trait Statement: BorshSerialize {
    /// Keeps a signature on one kind of statement from passing for another.
    const DOMAIN: &'static str;

    /// Whether it speaks of numbers or positions that the log gave out. A decree may give those out again, so a signature on
    /// such a statement counts only in its own [era](Network::in_era).
    const IS_OF_AN_ERA: bool = false;

    /// What is signed: the statement, its kind and its network.
    fn digest(&self, network: &Network) -> Digest {
        match Self::IS_OF_AN_ERA {
            true => Digest::of(Self::DOMAIN, &(network.id(), network.era, self)),
            false => Digest::of(Self::DOMAIN, &(network.id(), self)),
        }
    }
}

/// A statement with one party's signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    /// What is said.
    pub statement: T,
    /// Who says it.
    pub signer: PublicKey,
    /// On the statement's digest.
    pub signature: Signature,
}

impl<T: Statement> Signed<T> {
    /// Signs a statement.
    pub fn new(network: &Network, key: &SigningKey, statement: T) -> Self {
        Self { signer: key.public(), signature: key.sign(&statement.digest(network)), statement }
    }

    /// Checks the signature. Whether the signer may say such a thing is the caller's question.
    pub fn verify(&self, network: &Network) -> Result<(), Rejection> {
        let genuine = self.signer.signed(&self.statement.digest(network), &self.signature);
        genuine.then_some(()).ok_or(Rejection::BadSignature)
    }
}

/// A statement with the signatures of several members of a committee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attested<T> {
    /// What they say.
    pub statement: T,
    /// Seats, each with its member's signature on the statement's digest.
    pub signatures: Vec<(u8, Signature)>,
}

impl<T: Statement> Attested<T> {
    /// Checks that at least `needed` distinct members signed, and returns their seats. One bad signature spoils all.
    pub fn verify(&self, network: &Network, committee: &Committee, needed: usize) -> Result<Seats, Rejection> {
        if self.signatures.len() < needed {
            return Err(Rejection::TooFewSignatures { given: self.signatures.len(), needed });
        }
        let digest = self.statement.digest(network);
        let mut seats = Seats::default();
        for (seat, signature) in &self.signatures {
            let seat = usize::from(*seat);
            let member = committee.members.get(seat).ok_or(Rejection::NotAMember)?;
            if seats.contains(seat) || !member.id.signed(&digest, signature) {
                return Err(Rejection::BadSignature);
            }
            seats = seats.with(seat);
        }
        Ok(seats)
    }
}
