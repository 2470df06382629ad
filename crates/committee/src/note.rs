//! The signed statements that an attempt is made of.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ledgerline_sharing::dealing::{self, Commitment};
use ledgerline_sharing::{Digest, Fp};

use crate::{EpochSignature, Keys, Member, Place, Signature, SigningKey, Task};

/// What a step is for. It is signed, so that a stranger to the attempt can judge evidence from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// The crew deal their local products.
    Products,
    /// The crew deal random numbers.
    Randoms,
    /// Senders deal their shares.
    Shares,
    /// Senders deal the fingerprints of their shares, or of their pieces; or the crew of those that it got.
    Fingerprints,
    /// The crew state one padded round of their proofs, and share its challenge.
    Folding,
    /// The crew state the remaining rounds, each under challenges of its own.
    Proof,
    /// The crew sign the view, and so allow openings.
    Endorsement,
    /// Members open the blinded end of each proof.
    ProofCheck,
    /// Members open the differences between the senders' fingerprints.
    Differences,
    /// Members open what the program asked for.
    Values,
    /// Senders pick the seeds and salts of their pieces. No step is for this alone.
    Seeds,
    /// Senders pack their points for the crew.
    Pieces,
    /// The crew deal the sums of their pieces.
    Sums,
    /// The crew state those sums, since the result is to be public.
    PublicSums,
    /// One of the crew shows a piece, since it and the sender differ on it.
    Disclosure,
    /// Members open how far each account of the pieces is from the others.
    Discrepancies,
    /// Members say whom they have found guilty.
    Finding,
}

impl Purpose {
    /// Whether notes hold a commitment, and travel with a parcel.
    pub fn deals(self) -> bool {
        matches!(self, Self::Products | Self::Randoms | Self::Shares | Self::Fingerprints | Self::Pieces | Self::Sums)
    }

    /// Whether the parcels hold a piece for each of the crew, and no shares.
    pub fn scatters(self) -> bool {
        self == Self::Pieces
    }

    /// Whether notes hold shares, of which any 2t+1 that agree will do.
    pub fn opens(self) -> bool {
        matches!(self, Self::ProofCheck | Self::Differences | Self::Values | Self::Discrepancies | Self::Finding)
    }
}

/// What a speaker signs. An honest one signs at most one header for each step of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// Commits to the network, the committees, the work and the plan.
    pub attempt: Digest,
    /// Counts from zero.
    pub step: usize,
    /// Who signs.
    pub speaker: Place,
    /// What the step is for.
    pub purpose: Purpose,
    /// The hash of all that the speaker saw before this step.
    pub view: Digest,
    /// The hash of the hashes of the body's blocks.
    pub body: Digest,
}

impl Header {
    /// Signs this header.
    pub fn sign(self, key: &SigningKey) -> Signed {
        Signed { header: self, signature: key.sign(&self.digest()) }
    }

    /// The context of the dealing in this note.
    pub fn context(&self) -> Digest {
        dealing_context(&self.attempt, self.step, self.speaker)
    }

    fn digest(&self) -> Digest {
        Digest::of("note", self)
    }
}

pub(crate) fn dealing_context(attempt: &Digest, step: usize, dealer: Place) -> Digest {
    Digest::of("dealing in an attempt", &(attempt, step, dealer))
}

/// A header with its signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed {
    /// What is signed.
    pub header: Header,
    /// The speaker's signature, if it is genuine.
    pub signature: Signature,
}

impl Signed {
    /// Whether the speaker signed it.
    pub fn is_genuine(&self, task: &Task) -> bool {
        signed_by(task, self.header.speaker, &self.header.digest(), &self.signature)
    }
}

fn signed_by(task: &Task, place: Place, digest: &Digest, signature: &Signature) -> bool {
    task.member(place).is_some_and(|member| member.id.signed(digest, signature))
}

/// What one speaker says to everybody in one step.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Note {
    /// Its header.
    pub signed: Signed,
    /// A commitment, or field elements.
    pub body: Bytes,
}

impl Note {
    /// Bodies are hashed in blocks of this many bytes, so that evidence can quote one block of a long body.
    pub(crate) const BLOCK: usize = 16 << 10;

    /// Signs `body` under `header`, whose own `body` is replaced.
    pub fn new(header: Header, body: Bytes, key: &SigningKey) -> Self {
        Self { signed: Header { body: root(&block_hashes(&body)), ..header }.sign(key), body }
    }

    /// Its header.
    pub fn header(&self) -> &Header {
        &self.signed.header
    }

    /// Whether the speaker signed this body.
    pub fn is_genuine(&self, task: &Task) -> bool {
        self.signed.is_genuine(task) && self.header().body == root(&block_hashes(&self.body))
    }

    /// The commitment in a dealing's note.
    pub fn commitment(&self) -> Option<Commitment> {
        self.header().purpose.deals().then(|| borsh::from_slice(&self.body).ok())?
    }

    /// Quotes one block of the body.
    pub fn excerpt(&self, block: usize) -> Excerpt {
        let text = self.body.chunks(Self::BLOCK).nth(block).unwrap_or_default();
        Excerpt { signed: self.signed, hashes: block_hashes(&self.body), text: Bytes::copy_from_slice(text) }
    }
}

/// One block of a note.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Excerpt {
    /// The note's header.
    pub signed: Signed,
    /// The hashes of all its blocks.
    pub hashes: Vec<Digest>,
    /// One of the blocks.
    pub text: Bytes,
}

impl Excerpt {
    /// The elements, if the speaker signed them as block number `block`.
    pub(crate) fn elements(&self, task: &Task, block: usize) -> Option<Vec<Fp>> {
        let quoted =
            self.hashes.get(block) == Some(&block_hash(&self.text)) && root(&self.hashes) == self.signed.header.body;
        Fp::from_bytes(&self.text).filter(|_| quoted && self.signed.is_genuine(task))
    }
}

fn block_hash(block: &[u8]) -> Digest {
    Digest::of("block of a note", &()).keyed(block)
}

fn block_hashes(body: &[u8]) -> Vec<Digest> {
    body.chunks(Note::BLOCK).map(block_hash).collect()
}

fn root(hashes: &[Digest]) -> Digest {
    Digest::of("body of a note", hashes)
}

/// A dealer's word that one ciphertext holds the parcel that it owes to a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Waybill {
    /// The dealing.
    pub dealing: Header,
    /// Whose parcel it is.
    pub member: Place,
    /// The [hash](dealing::hash) of the ciphertext.
    pub ciphertext: Digest,
    /// The dealer's signature on the above.
    pub signature: Signature,
}

impl Waybill {
    /// Signs for a ciphertext.
    pub fn new(dealing: Header, member: Place, ciphertext: &[u8], key: &SigningKey) -> Self {
        let unsigned = Self { dealing, member, ciphertext: dealing::hash(ciphertext), signature: Signature([0; 64]) };
        Self { signature: key.sign(&unsigned.digest("waybill")), ..unsigned }
    }

    /// What the parcel is encrypted under.
    pub fn label(&self) -> Digest {
        dealing::label(&self.dealing.context(), self.member)
    }

    /// Signs, as the member, that the ciphertext is unusable.
    pub fn reject(self, key: &SigningKey) -> Rejection {
        Rejection { waybill: self, signature: key.sign(&self.digest("rejection")) }
    }

    pub(crate) fn is_genuine(&self, task: &Task) -> bool {
        signed_by(task, self.dealing.speaker, &self.digest("waybill"), &self.signature)
    }

    fn digest(&self, domain: &str) -> Digest {
        Digest::of(domain, &(self.dealing, self.member, self.ciphertext))
    }
}

/// A member's word that a ciphertext which its dealer signed for is unusable. One of the two is lying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rejection {
    /// What the dealer signed.
    pub waybill: Waybill,
    /// The member's signature.
    pub signature: Signature,
}

impl Rejection {
    pub(crate) fn is_genuine(&self, task: &Task) -> bool {
        let Self { waybill, signature } = self;
        waybill.is_genuine(task) && signed_by(task, waybill.member, &waybill.digest("rejection"), signature)
    }
}

/// A rejection as a witness or a dealer takes it. The dealer's answer publishes the parcel, so only somebody who could
/// decrypt that anyway may ask for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Protest {
    /// What becomes evidence, if it is false.
    pub rejection: Rejection,
    signature: EpochSignature,
}

impl Protest {
    /// Rejects a waybill with both of a member's keys.
    pub fn new(waybill: Waybill, keys: &Keys) -> Self {
        Self { rejection: waybill.reject(&keys.signing), signature: keys.epoch.sign(&waybill.digest("protest")) }
    }

    pub(crate) fn is_genuine(&self, task: &Task) -> bool {
        let Self { rejection: rejection @ Rejection { waybill, .. }, signature } = self;
        let has_key = |member: &Member| member.epoch_key.signed(&waybill.digest("protest"), signature);
        rejection.is_genuine(task) && task.member(waybill.member).is_some_and(has_key)
    }
}
