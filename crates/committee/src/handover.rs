//! What is signed when a parcel goes from its dealer to its member through a witness.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::{Digest, Seed, dealing};

use crate::note::{Header, signed_by};
use crate::{EpochKey, EpochSecret, EpochSignature, Keys, Member, Place, Signature, SigningKey, Task};

/// A member's key for one parcel. Its secret opens nothing else, so the member can publish that to show what it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mailbox {
    /// What the parcel is encrypted to.
    pub key: EpochKey,
    /// By the member's epoch key, so that nobody who has come by its seat since can ask for the parcel.
    signature: EpochSignature,
}

impl Mailbox {
    /// The mailbox for the parcel with this [label](dealing::label).
    pub fn new(label: &Digest, epoch: &EpochSecret) -> Self {
        let key = EpochSecret::new(&Self::secret(label, epoch)).public();
        Self { key, signature: epoch.sign(&Self::digest(label, key)) }
    }

    /// The seed of its secret half.
    pub fn secret(label: &Digest, epoch: &EpochSecret) -> Seed {
        epoch.derive(&("mailbox", label))
    }

    /// Whether `member` gave it for the parcel with this label.
    pub(crate) fn is_genuine(&self, task: &Task, member: Place, label: &Digest) -> bool {
        let has_signed = |member: &Member| member.epoch_key.signed(&Self::digest(label, self.key), &self.signature);
        task.member(member).is_some_and(has_signed)
    }

    fn digest(label: &Digest, key: EpochKey) -> Digest {
        Digest::of("mailbox", &(label, key))
    }
}

/// A dealer's word that one ciphertext holds the parcel that it owes to a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Waybill {
    /// The dealing.
    pub dealing: Header,
    /// Whose parcel it is.
    pub member: Place,
    /// What it is encrypted to.
    pub mailbox: Mailbox,
    /// The [hash](dealing::hash) of the ciphertext.
    pub ciphertext: Digest,
    /// The signature of the dealing's key on the above.
    pub signature: Signature,
}

impl Waybill {
    /// Signs for a ciphertext.
    pub fn new(dealing: Header, member: Place, mailbox: Mailbox, ciphertext: &[u8], keys: &Keys) -> Self {
        let unsigned =
            Self { dealing, member, mailbox, ciphertext: dealing::hash(ciphertext), signature: Signature([0; 64]) };
        Self { signature: keys.epoch.sign_as(|_| unsigned.digest("waybill")).1, ..unsigned }
    }

    /// What the parcel is encrypted under.
    pub fn label(&self) -> Digest {
        dealing::label(&self.dealing.context(), self.member)
    }

    /// Signs, as the member, that the ciphertext is unusable.
    pub fn reject(self, key: &SigningKey) -> Rejection {
        Rejection { waybill: self, signature: key.sign(&self.digest("rejection")) }
    }

    /// Whether the dealer signed it, given that the dealing's header is genuine.
    pub(crate) fn is_genuine(&self) -> bool {
        self.dealing.key.signed(&self.digest("waybill"), &self.signature)
    }

    /// Whether the mailbox is one that its member gave for this parcel. An honest member has only one.
    pub(crate) fn is_addressed(&self, task: &Task) -> bool {
        self.mailbox.is_genuine(task, self.member, &self.label())
    }

    fn digest(&self, domain: &str) -> Digest {
        Digest::of(domain, &(self.dealing, self.member, self.mailbox, self.ciphertext))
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
        waybill.is_genuine()
            && waybill.is_addressed(task)
            && signed_by(task, waybill.member, &waybill.digest("rejection"), signature)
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
