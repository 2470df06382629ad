//! Domain-separated BLAKE3 hashes of canonically encoded values.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// A 256-bit hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// Hashes `value` under `domain`. Values hashed under different domains never collide.
    pub fn of(domain: &str, value: &(impl BorshSerialize + ?Sized)) -> Self {
        let mut hasher = blake3::Hasher::new();
        borsh::to_writer(&mut hasher, &(domain, value)).expect("a hasher accepts every write");
        Self(hasher.finalize().into())
    }

    /// Hashes bulk bytes under this digest as a key. The bytes start on a chunk boundary, which SIMD needs.
    pub fn keyed(&self, bytes: &[u8]) -> Self {
        Self(blake3::keyed_hash(&self.0, bytes).into())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..6]))
    }
}
