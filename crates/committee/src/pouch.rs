//! Parcels on their way, encrypted to their receivers' epoch keys.
//!
//! A link's key outlives a tenure. So a member that is kept from the log could be led to deal to a committee that has
//! since been released, and then captured. But by then its members have erased their epoch keys.
//!
//! HPKE wraps a session key, and that seals many pouches with AES-256-GCM. Each carries the wrapped key, so none depends
//! on another's arrival, or on what its receiver remembers.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ledgerline_sharing::{Digest, Seed};
use zeroize::Zeroizing;

use crate::message::{Envelope, Message, Word};
use crate::{EpochKey, EpochSecret, Place, PublicKey};

type Wrapped = [u8; size_of::<Seed>() + EpochKey::OVERHEAD];

/// An envelope that only its recipient's epoch key opens.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Pouch {
    /// The task's id.
    pub task: Digest,
    /// The recipient's place.
    pub to: Place,
    wrapped: Wrapped,
    /// How many pouches its session key sealed before.
    number: u64,
    ciphertext: Bytes,
}

impl Pouch {
    /// Whether an envelope must travel in one, because it has a parcel. One more than the liars' t spells what was dealt.
    pub fn is_needed(envelope: &Envelope) -> bool {
        let has_parcel = |word: &Word| matches!(word, Word::Note { parcel: Some(_), .. });
        matches!(&envelope.message, Message::Step { word, .. } if has_parcel(word))
    }

    /// Takes the envelope out. Only the link says that it is from `sender`, whose latest session key is kept with `key`.
    pub fn open(self, sender: &PublicKey, key: &EpochSecret) -> Option<Envelope> {
        let (cipher, mut bytes) = (key.unwrapped().of(sender, &self.wrapped, key)?, Vec::from(self.ciphertext));
        Envelope::decode(cipher.open_in_place(nonce(self.number), address(self.task, self.to), &mut bytes).ok()?)
    }
}

/// What a sender seals one receiver's pouches with. It would open them too, so it is kept in memory alone, and not for long.
pub struct SessionKey {
    cipher: LessSafeKey,
    wrapped: Wrapped,
    sealed: AtomicU64,
}

impl SessionKey {
    /// `None` if the recipient's key is degenerate. The randomness must be [fresh](Seed::fresh).
    pub fn new(to: &EpochKey, randomness: &Seed) -> Option<Self> {
        let key = randomness.derive(&"session key");
        let wrapped = to.encrypt(&wrapping(), &key.0, &randomness.derive(&"wrapping"))?.try_into().ok()?;
        Some(Self { cipher: cipher(&key.0)?, wrapped, sealed: AtomicU64::new(0) })
    }

    /// Puts an envelope for that recipient into a pouch.
    pub fn seal(&self, envelope: &Envelope) -> Pouch {
        let (&Envelope { task, to, .. }, number) = (envelope, self.sealed.fetch_add(1, Ordering::Relaxed));
        let mut bytes = Vec::with_capacity(envelope.size() + AES_256_GCM.tag_len());
        envelope.serialize(&mut bytes).expect("a vector accepts every write");
        self.cipher.seal_in_place_append_tag(nonce(number), address(task, to), &mut bytes).expect("it is under 64 GB");
        Pouch { task, to, wrapped: self.wrapped, number, ciphertext: bytes.into() }
    }
}

/// Each sender's latest session key. It is part of an [`EpochSecret`], and is wiped with that.
#[derive(Default)]
pub(crate) struct Unwrapped(Mutex<HashMap<PublicKey, (Wrapped, Arc<LessSafeKey>)>>);

impl Unwrapped {
    fn of(&self, sender: &PublicKey, wrapped: &Wrapped, key: &EpochSecret) -> Option<Arc<LessSafeKey>> {
        let known = || self.0.lock().expect("nothing panics while it holds the keys");
        if let Some((_, cipher)) = known().get(sender).filter(|latest| latest.0 == *wrapped) {
            return Some(cipher.clone());
        }
        let cipher = Arc::new(cipher(&Zeroizing::new(key.decrypt(&wrapping(), wrapped)?))?);
        known().insert(*sender, (*wrapped, cipher.clone()));
        Some(cipher)
    }
}

fn wrapping() -> Digest {
    Digest::of("session key of pouches", &())
}

fn cipher(key: &[u8]) -> Option<LessSafeKey> {
    UnboundKey::new(&AES_256_GCM, key).ok().map(LessSafeKey::new)
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..size_of::<u64>()].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

fn address(task: Digest, to: Place) -> Aad<[u8; 32]> {
    Aad::from(Digest::of("pouch", &(task, to)).0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SENDER: PublicKey = PublicKey([1; 32]);

    fn receiver() -> EpochSecret {
        EpochSecret::new(&Seed([2; 32]))
    }

    fn session(number: u8) -> SessionKey {
        SessionKey::new(&receiver().public(), &Seed([number; 32])).unwrap()
    }

    fn envelope() -> Envelope {
        Envelope { task: Digest([3; 32]), from: 0, to: 1, message: Message::YourTurn }
    }

    #[test]
    fn pouches_open_in_any_order_across_session_keys_and_after_a_restart() {
        let (old, new, key) = (session(0), session(1), receiver());
        for pouch in [&old, &new, &old, &old, &new].map(|it| it.seal(&envelope())).into_iter().rev() {
            assert_eq!(pouch.open(&SENDER, &key).unwrap().encode(), envelope().encode());
        }
        assert!(new.seal(&envelope()).open(&SENDER, &receiver()).is_some());
    }

    #[test]
    fn one_envelope_is_never_sealed_twice_alike() {
        let session = session(0);
        assert_ne!(session.seal(&envelope()).ciphertext, session.seal(&envelope()).ciphertext);
    }

    #[test]
    fn a_pouch_with_any_byte_changed_does_not_open() {
        let (key, sealed) = (receiver(), borsh::to_vec(&session(0).seal(&envelope())).unwrap());
        let opens = |bytes: &[u8]| borsh::from_slice(bytes).is_ok_and(|it: Pouch| it.open(&SENDER, &key).is_some());
        for at in 0..sealed.len() {
            let mut changed = sealed.clone();
            changed[at] ^= 1;
            assert!(opens(&sealed) && !opens(&changed), "byte {at}");
        }
    }

    #[test]
    fn an_unwrapped_key_goes_with_the_last_copy_of_its_epoch_key() {
        let (session, key) = (session(0), receiver());
        let (copy, cipher) =
            (key.clone(), Arc::downgrade(&key.unwrapped().of(&SENDER, &session.wrapped, &key).unwrap()));
        drop(key);
        assert!(cipher.upgrade().is_some(), "it is unwrapped anew for each pouch");
        drop(copy);
        assert!(cipher.upgrade().is_none());
        assert!(session.seal(&envelope()).open(&SENDER, &EpochSecret::new(&Seed([4; 32]))).is_none());
    }
}
