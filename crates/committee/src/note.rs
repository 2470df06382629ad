//! The signed statements that an attempt is made of.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ledgerline_sharing::dealing::Commitment;
use ledgerline_sharing::{Digest, Fp};

use crate::{Keys, Place, PublicKey, Signature, Task};

/// What a step is for. It is signed, so that a stranger to the attempt can judge evidence from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// The crew deal their local products.
    Products,
    /// The crew deal random numbers.
    Randoms,
    /// Senders deal their shares.
    Shares,
    /// Senders deal the fingerprints of their shares.
    Fingerprints,
    /// The crew state one padded round of their proofs, and share its challenge.
    Folding,
    /// The crew state the remaining rounds, each under challenges of its own.
    Proof,
    /// The crew sign the transcript, and so allow openings.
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
    /// Both ends of each piece deal its pad, summed with their others. No step is for this alone.
    Pads,
    /// A transfer's senders state what each piece adds to its check. The crew's accounts of products begin their proofs.
    Accounts,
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

    /// Whether making or opening masks takes such a step, besides those of products.
    pub(crate) fn serves_masks(self) -> bool {
        matches!(self, Self::Randoms | Self::PublicSums | Self::Values)
    }

    /// Whether any crew-only attempt may have such a step, which makes products or proves them.
    pub(crate) fn suits_crew_only(self) -> bool {
        let proves = matches!(self, Self::Folding | Self::Proof | Self::Endorsement | Self::ProofCheck);
        proves || matches!(self, Self::Products | Self::Pieces | Self::Sums)
    }

    /// Whether notes hold shares, of which any 2t+1 that agree will do.
    pub fn opens(self) -> bool {
        matches!(self, Self::ProofCheck | Self::Differences | Self::Values)
    }
}

/// What a step calls for. It is part of the transcript, so a note that does not fit the transcript in its own header convicts its signer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shape {
    /// The hash of all that came before.
    pub before: Digest,
    /// What the step is for.
    pub purpose: Purpose,
    /// How many elements each speaker deals or says, or has in a slice of what it packs.
    pub len: usize,
}

impl Shape {
    /// The transcript under which the step's notes are signed.
    pub fn transcript(&self) -> Digest {
        Digest::of("view of a step", self)
    }

    /// How many bytes the body of each note has, in a committee of `n`.
    pub(crate) fn body_size(&self, n: usize) -> usize {
        if self.purpose.deals() { Commitment::size(n) } else { self.len.saturating_mul(size_of::<Fp>()) }
    }

    /// The first block that shows a note not to fit, if it does not.
    pub(crate) fn flaw(&self, n: usize, note: &Note) -> Option<usize> {
        let blocks = note.body.chunks(Note::BLOCK);
        match self.frames(n, note.header(), blocks.len()) {
            true => blocks.enumerate().position(|(block, text)| !self.allows(n, block, text)),
            false => Some(0),
        }
    }

    /// Whether an excerpt shows that its note was signed under this shape's transcript, and does not fit it.
    pub(crate) fn refutes(&self, n: usize, block: usize, excerpt: &Excerpt) -> bool {
        let Excerpt { signed: Signed { header, .. }, hashes, text } = excerpt;
        let is_flawed = || excerpt.quotes(block) && !self.allows(n, block, text);
        header.transcript == self.transcript()
            && header.body == root(hashes)
            && (!self.frames(n, header, hashes.len()) || is_flawed())
    }

    fn frames(&self, n: usize, header: &Header, blocks: usize) -> bool {
        header.purpose == self.purpose && blocks == self.body_size(n).div_ceil(Note::BLOCK)
    }

    /// Whether a body can have this block, which is one of as many as it should have. A commitment takes only one.
    fn allows(&self, n: usize, block: usize, text: &[u8]) -> bool {
        text.len() == Note::BLOCK.min(self.body_size(n) - block * Note::BLOCK)
            && match self.purpose.deals() {
                true => borsh::from_slice(text).is_ok_and(|commitment: Commitment| commitment.fits(n, self.len)),
                false => Fp::from_bytes(text).is_some(),
            }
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
    /// What it signs with: its epoch key, so that whoever takes its seat after a Release cannot speak for it.
    pub key: PublicKey,
    /// What the step is for.
    pub purpose: Purpose,
    /// The hash of all that the speaker saw before this step, and of the step's [`Shape`].
    pub transcript: Digest,
    /// The hash of the hashes of the body's blocks.
    pub body: Digest,
}

impl Header {
    /// Signs this header, whose own `key` is replaced.
    pub fn sign(self, keys: &Keys) -> Signed {
        let (key, signature) = keys.epoch.sign_as(|key| Self { key, ..self }.digest());
        Signed { header: Self { key, ..self }, signature, warrant: keys.signing.sign(&warranting(&key)) }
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
    /// By the header's key, if it is genuine.
    pub signature: Signature,
    /// The speaker's own signature on that key. Without it, a made-up task could pair a node with a key of the liars'.
    pub warrant: Signature,
}

impl Signed {
    /// Whether the speaker signed it. A sender may have used another key, in [a rescue](crate::Program::fewest_holders).
    pub fn is_genuine(&self, task: &Task) -> bool {
        let Header { speaker, key, .. } = &self.header;
        (!task.computes(*speaker) || self.has_epoch_key(task))
            && signed_by(task, *speaker, &warranting(key), &self.warrant)
            && self.is_signed()
    }

    pub(crate) fn has_epoch_key(&self, task: &Task) -> bool {
        task.member(self.header.speaker).is_some_and(|member| member.epoch_key.signs_as(&self.header.key))
    }

    /// Whether it bears its key's signature, whoever's that is.
    pub(crate) fn is_signed(&self) -> bool {
        self.header.key.signed(&self.header.digest(), &self.signature)
    }
}

fn warranting(key: &PublicKey) -> Digest {
    Digest::of("key of notes", key)
}

pub(crate) fn signed_by(task: &Task, place: Place, digest: &Digest, signature: &Signature) -> bool {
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

    /// Signs `body` under `header`, whose own `body` and `key` are replaced.
    pub fn new(header: Header, body: Bytes, keys: &Keys) -> Self {
        Self { signed: Header { body: root(&block_hashes(&body)), ..header }.sign(keys), body }
    }

    /// Its header.
    pub fn header(&self) -> &Header {
        &self.signed.header
    }

    /// Whether the speaker signed this body.
    pub fn is_genuine(&self, task: &Task) -> bool {
        self.signed.is_genuine(task) && self.is_whole()
    }

    /// Whether this is the body that its header is for.
    pub(crate) fn is_whole(&self) -> bool {
        self.header().body == root(&block_hashes(&self.body))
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
        Fp::from_bytes(&self.text).filter(|_| self.quotes(block) && self.signed.is_genuine(task))
    }

    fn quotes(&self, block: usize) -> bool {
        self.hashes.get(block) == Some(&block_hash(&self.text)) && root(&self.hashes) == self.signed.header.body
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
