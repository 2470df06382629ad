//! Statements, and the signatures that make them count.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, PublicKey, Signature, SigningKey};
use ledgerline_sharing::Digest;

use crate::verified::is_genuine;
use crate::{Feature, Network, Rejection, Rules, Seats};

/// How long a member's word that it holds something counts, by the log's clock. Kept for longer, it could speak for a disk that is long gone.
/// It is dated by its signer's state, which in an overloaded network may be half a minute old, and must reach the log in the rest of this time.
pub const SIGNATURE_LIFE_MS: u64 = 55_000;

/// The same under any rules, of which the earlier ones allowed `former_ms`.
pub(crate) fn life_ms(rules: Rules, former_ms: u64) -> u64 {
    if rules.has(Feature::LongerSignatures) { SIGNATURE_LIFE_MS } else { former_ms }
}

/// Something that can be signed.
pub trait Statement: BorshSerialize {
    /// Keeps a signature on one kind of statement from passing for another.
    const DOMAIN: &'static str;

    /// Whether it speaks of numbers or positions that the log gave out. A decree may drop those, and give numbers out again, so a signature on
    /// such a statement counts only in its own [era](Network::in_era).
    const IS_OF_AN_ERA: bool = false;

    /// Whether it means something else under other [rules](crate::Rules), so that a signature on it counts only under its own.
    const IS_OF_RULES: bool = false;

    /// The feature from which on that is so, if it was not from the first.
    const IS_OF_RULES_SINCE: Option<Feature> = None;

    /// What is signed: the statement, its kind and its network.
    fn digest(&self, network: &Network) -> Digest {
        let is_of_rules = Self::IS_OF_RULES || Self::IS_OF_RULES_SINCE.is_some_and(|it| network.rules.has(it));
        let id = if is_of_rules { network.id_with_rules() } else { network.id() };
        match Self::IS_OF_AN_ERA {
            true => Digest::of(Self::DOMAIN, &(id, network.era, self)),
            false => Digest::of(Self::DOMAIN, &(id, self)),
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
        let genuine = is_genuine(&self.signer, &self.statement.digest(network), &self.signature);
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
        let digest = self.statement.digest(network);
        signers(&self.signatures, committee, needed, |member, signature| is_genuine(member, &digest, signature))
    }
}

/// A statement that each of several members has signed at a time of its own, so that they need agree on none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dated<T> {
    /// What they say.
    pub statement: T,
    /// Seats, each with its member's word.
    pub signatures: Vec<(u8, DatedSignature)>,
}

/// One member's word that a statement was true at some time.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize, PartialEq, Eq)]
pub struct DatedSignature {
    /// When, by the council's clock.
    pub made_ms: u64,
    /// On that and the statement's digest.
    pub signature: Signature,
}

impl DatedSignature {
    /// How long it counts. Kept for later, it could get a receipt for a batch that its signer has lost since.
    pub const LIFE_MS: u64 = SIGNATURE_LIFE_MS;

    /// Signs the statement that has this digest.
    pub fn new(key: &SigningKey, statement: &Digest, made_ms: u64) -> Self {
        Self { made_ms, signature: key.sign(&Self::digest(statement, made_ms)) }
    }

    /// Whether it is that signer's, on the statement that has this digest.
    pub fn is_genuine(&self, signer: &PublicKey, statement: &Digest) -> bool {
        is_genuine(signer, &Self::digest(statement, self.made_ms), &self.signature)
    }

    /// Whether it still counts.
    pub fn is_live(&self, now_ms: u64) -> bool {
        now_ms <= self.made_ms.saturating_add(Self::LIFE_MS)
    }

    fn digest(statement: &Digest, made_ms: u64) -> Digest {
        Digest::of("dated statement", &(statement, made_ms))
    }
}

impl<T: Statement> Dated<T> {
    /// Checks that the word of a quorum of distinct members still counts, and returns their seats.
    pub fn verify(&self, network: &Network, committee: &Committee, now_ms: u64) -> Result<Seats, Rejection> {
        let (digest, needed) = (self.statement.digest(network), committee.quorum());
        signers(&self.signatures, committee, needed, |member, it| it.is_genuine(member, &digest))?;
        let is_live = |it: &DatedSignature| now_ms <= it.made_ms.saturating_add(life_ms(network.rules, 30_000));
        let live: Seats = self.signatures.iter().filter(|it| is_live(&it.1)).map(|it| it.0.into()).collect();
        (live.count() >= needed).then_some(live).ok_or(Rejection::Outdated)
    }
}

fn signers<S>(
    signatures: &[(u8, S)],
    committee: &Committee,
    needed: usize,
    has_signed: impl Fn(&PublicKey, &S) -> bool,
) -> Result<Seats, Rejection> {
    if signatures.len() < needed {
        return Err(Rejection::TooFewSignatures { given: signatures.len(), needed });
    }
    let mut seats = Seats::default();
    for (seat, signature) in signatures {
        let seat = usize::from(*seat);
        let member = committee.members.get(seat).ok_or(Rejection::NotAMember)?;
        if seats.contains(seat) || !has_signed(&member.id, signature) {
            return Err(Rejection::BadSignature);
        }
        seats = seats.with(seat);
    }
    Ok(seats)
}
