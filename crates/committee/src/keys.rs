//! Ed25519 keys that name and sign, and HPKE keys that receive parcels for one epoch.

use std::fmt;
use std::str::FromStr;
use std::sync::{Arc, LazyLock, OnceLock};

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_dalek::{Sha512, Signer, VerifyingKey};
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use ledgerline_sharing::{Digest, Prg, Seed};
use zeroize::Zeroizing;

use crate::Member;
use crate::pouch::Unwrapped;

type Kem = hpke::kem::X25519HkdfSha256;
type Kdf = hpke::kdf::HkdfSha256;
type Aead = hpke::aead::AesGcm128;

/// Names a node, a driver, an analyst or a member group, and checks its signatures.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PublicKey(pub [u8; 32]);

/// A signature on a [`Digest`], whose domain says what it means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);

/// The secret half of a [`PublicKey`].
#[derive(Clone)]
pub struct SigningKey(ed25519_dalek::SigningKey);

impl SigningKey {
    /// The key whose RFC 8032 private form is `seed`.
    pub fn new(seed: &Seed) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(&seed.0))
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// Signs a digest.
    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(self.0.sign(&digest.0).to_bytes())
    }

    /// Signs a TLS 1.3 handshake. That is always longer than a digest, so neither signature can pass for the other.
    pub fn sign_handshake(&self, message: &[u8]) -> Option<Signature> {
        (message.len() > size_of::<Digest>()).then(|| Signature(self.0.sign(message).to_bytes()))
    }
}

impl PublicKey {
    /// Whether this key signed `digest`. The check is strict, so that all who make it agree.
    pub fn signed(&self, digest: &Digest, signature: &Signature) -> bool {
        self.signed_bytes(&digest.0, signature)
    }

    /// Whether this key signed the TLS 1.3 handshake `message`.
    pub fn signed_handshake(&self, message: &[u8], signature: &Signature) -> bool {
        message.len() > size_of::<Digest>() && self.signed_bytes(message, signature)
    }

    /// The rule is ed25519-dalek's strict one. AWS-LC checks the same equation in half the time, and they can differ only on
    /// points that no honest signer makes.
    fn signed_bytes(&self, message: &[u8], signature: &Signature) -> bool {
        let strict = ed25519_dalek::Signature::from_bytes(&signature.0);
        let is_usual = is_usual_point(&self.0) && is_usual_point(strict.r_bytes());
        (is_usual && UnparsedPublicKey::new(&ED25519, self.0).verify(message, &signature.0).is_ok())
            || VerifyingKey::from_bytes(&self.0).is_ok_and(|key| key.verify_strict(message, &strict).is_ok())
    }
}

/// False of every encoding of a point of small order, and of every one that is not canonical: its y is then within 19 of 2^255, or is ±1.
/// Those all share their middle bytes with one of the eight such points.
fn is_usual_point(encoded: &[u8; 32]) -> bool {
    static SMALL: LazyLock<[[u8; 32]; 8]> = LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));
    SMALL.iter().all(|small| small[1..31] != encoded[1..31])
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Digest(self.0).fmt(f)
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Digest(self.0).fmt(f)
    }
}

impl FromStr for PublicKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// The secrets that a member brings to its seat.
#[derive(Clone)]
pub struct Keys {
    /// Names it, and vouches for its epoch key.
    pub signing: SigningKey,
    /// Opens its parcels, and signs its notes.
    pub epoch: EpochSecret,
}

impl Keys {
    /// The public halves.
    pub fn member(&self) -> Member {
        Member { id: self.signing.public(), epoch_key: self.epoch.public() }
    }
}

/// The key to which a member's parcels are encrypted during one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct EpochKey(pub [u8; 32]);

/// The secret half of an [`EpochKey`]. It is never revealed, and is wiped when dropped.
#[derive(Clone)]
pub struct EpochSecret {
    key: <Kem as hpke::Kem>::PrivateKey,
    derived: Arc<Derived>,
}

/// What is worked out from an epoch secret only once, and wiped with its last copy.
#[derive(Default)]
struct Derived {
    signer: OnceLock<(ExpandedSecretKey, VerifyingKey)>,
    unwrapped: Unwrapped,
}

/// An Ed25519 signature by an [`EpochSecret`], which shows that the signer has not come by its seat since that was erased.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochSignature {
    /// The epoch key as a point of Ed25519's curve. It has two such forms, and one secret behind both.
    key: PublicKey,
    signature: Signature,
}

impl EpochKey {
    /// How much longer a ciphertext is than its plaintext: an ephemeral key and a tag.
    pub(crate) const OVERHEAD: usize = 32 + 16;

    /// Encrypts `plaintext` for use in `context` alone. The result is a function of `randomness`, so revealing that
    /// shows what one ciphertext holds, and nothing about any other. `None` means that the key is degenerate.
    pub fn encrypt(&self, context: &Digest, plaintext: &[u8], randomness: &Seed) -> Option<Vec<u8>> {
        let key = Deserializable::from_bytes(&self.0).ok()?;
        let mut coins = Prg::new(randomness);
        let (ephemeral, ciphertext) =
            hpke::single_shot_seal::<Aead, Kdf, Kem, _>(&OpModeS::Base, &key, &context.0, plaintext, &[], &mut coins)
                .ok()?;
        Some([ephemeral.to_bytes().as_slice(), &ciphertext].concat())
    }

    /// Whether its secret signed `digest`.
    pub fn signed(&self, digest: &Digest, EpochSignature { key, signature }: &EpochSignature) -> bool {
        self.signs_as(key) && key.signed(digest, signature)
    }

    /// Whether `key` is this one, as a point of Ed25519's curve.
    pub(crate) fn signs_as(&self, key: &PublicKey) -> bool {
        VerifyingKey::from_bytes(&key.0).is_ok_and(|key| key.to_montgomery().0 == self.0)
    }
}

impl EpochSecret {
    /// Derives a key from a seed, which must itself be erased with the epoch.
    pub fn new(seed: &Seed) -> Self {
        Self { key: Kem::derive_keypair(&seed.0).0, derived: Arc::default() }
    }

    /// The public half.
    pub fn public(&self) -> EpochKey {
        EpochKey(Kem::sk_to_pk(&self.key).to_bytes().into())
    }

    /// Signs with the scalar that decrypts, as XEdDSA does.
    pub fn sign(&self, digest: &Digest) -> EpochSignature {
        let (key, signature) = self.sign_as(|_| *digest);
        EpochSignature { key, signature }
    }

    /// The same, for a digest that covers the key as a point of Ed25519's curve.
    pub(crate) fn sign_as(&self, digest: impl FnOnce(PublicKey) -> Digest) -> (PublicKey, Signature) {
        let (secret, key) = self.derived.signer.get_or_init(|| {
            let (scalar, mut bytes) = (self.scalar(), Zeroizing::new([0; 64]));
            bytes[..32].copy_from_slice(&scalar.0);
            bytes[32..].copy_from_slice(&scalar.derive(&"nonces of an epoch key").0);
            let secret = ExpandedSecretKey::from_bytes(&bytes);
            let key = VerifyingKey::from(&secret);
            (secret, key)
        });
        let public = PublicKey(key.to_bytes());
        (public, Signature(raw_sign::<Sha512>(secret, &digest(public).0, key).to_bytes()))
    }

    /// Decrypts what was encrypted to this key in `context`.
    pub fn decrypt(&self, context: &Digest, ciphertext: &[u8]) -> Option<Vec<u8>> {
        let (ephemeral, ciphertext) = ciphertext.split_at_checked(32)?;
        let ephemeral = Deserializable::from_bytes(ephemeral).ok()?;
        hpke::single_shot_open::<Aead, Kdf, Kem>(&OpModeR::Base, &self.key, &ephemeral, &context.0, ciphertext, &[])
            .ok()
    }

    /// A secret for one purpose, which is erased with this one and tells nothing of it.
    pub(crate) fn derive(&self, purpose: &impl BorshSerialize) -> Seed {
        self.scalar().derive(purpose)
    }

    pub(crate) fn unwrapped(&self) -> &Unwrapped {
        &self.derived.unwrapped
    }

    fn scalar(&self) -> Seed {
        let mut scalar = Seed([0; 32]);
        self.key.write_exact(&mut scalar.0);
        scalar
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use ed25519_dalek::Verifier;

    use super::*;

    /// Each sign bit, with y as it is and, if that fits, with y + 2^255 - 19.
    fn encodings(point: EdwardsPoint) -> impl Iterator<Item = [u8; 32]> {
        let (canonical, mut wrapped) = (point.compress().0, [0xff; 32]);
        wrapped[0] = canonical[0].wrapping_sub(19);
        let all = [canonical].into_iter().chain((canonical[1..31] == [0; 30]).then_some(wrapped));
        all.flat_map(|it| [0, 0x80].map(|sign| std::array::from_fn(|at| if at == 31 { it[at] ^ sign } else { it[at] })))
    }

    /// Replicas of the log would part over any other.
    #[test]
    fn a_signature_counts_only_by_the_strict_rule_whatever_points_it_has() {
        let points = || {
            let both =
                [Scalar::ZERO, Scalar::from(7u8)].into_iter().flat_map(|it| EIGHT_TORSION.map(|small| (it, small)));
            both.flat_map(|(log, small)| encodings(EdwardsPoint::mul_base(&log) + small).map(move |it| (log, it)))
        };
        let (digest, mut strict, mut lax) = (Digest([5; 32]), 0, 0);
        for ((secret, key), (nonce, point)) in points().flat_map(|key| points().map(move |point| (key, point))) {
            let response = nonce + secret * Scalar::hash_from_bytes::<Sha512>(&[point, key, digest.0].concat());
            let signature = ed25519_dalek::Signature::from_components(point, response.to_bytes());
            let verifier = VerifyingKey::from_bytes(&key).unwrap();
            let counts = verifier.verify_strict(&digest.0, &signature).is_ok();
            assert_eq!(PublicKey(key).signed(&digest, &Signature(signature.to_bytes())), counts);
            strict += usize::from(counts);
            lax += usize::from(verifier.verify(&digest.0, &signature).is_ok());
        }
        assert!(0 < strict && strict < lax, "{strict} of {lax}");
    }
}
