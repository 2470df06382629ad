//! The signatures that this process has lately found genuine.
//!
//! An entry is checked as it is collected, at every block for which it waits, and once more in the log. The longer it waits, the
//! more that would cost a node that is already behind.

use std::sync::{Mutex, PoisonError};

use ledgerline_committee::{PublicKey, Signature};
use ledgerline_sharing::Digest;

/// A busy log has as many in half a minute.
const SLOTS: usize = 1 << 13;

/// The hash of each, with its signer and what is signed, in the slot that this picks. No hash is all zeros.
static GENUINE: Mutex<[[u8; 32]; SLOTS]> = Mutex::new([[0; 32]; SLOTS]);

/// [`PublicKey::signed`], at a hundredth of the cost if it has lately been true.
pub(crate) fn is_genuine(signer: &PublicKey, digest: &Digest, signature: &Signature) -> bool {
    let Digest(hash) = Digest::of("genuine signature", &(signer, digest, signature));
    let slot = usize::from(u16::from_le_bytes([hash[0], hash[1]])) % SLOTS;
    let genuine = || GENUINE.lock().unwrap_or_else(PoisonError::into_inner);
    if genuine()[slot] != hash {
        if !signer.signed(digest, signature) {
            return false;
        }
        genuine()[slot] = hash;
    }
    true
}

#[cfg(test)]
mod tests {
    use ledgerline_committee::SigningKey;
    use ledgerline_sharing::Seed;

    use super::*;

    #[test]
    fn a_signature_that_was_genuine_is_so_for_no_other_signer_or_statement_and_a_false_one_never() {
        let ([key, other], said) = ([1, 2].map(|it| SigningKey::new(&Seed([it; 32]))), Digest([3; 32]));
        for _ in 0..2 {
            assert!(is_genuine(&key.public(), &said, &key.sign(&said)));
            assert!(!is_genuine(&other.public(), &said, &key.sign(&said)));
            assert!(!is_genuine(&key.public(), &Digest([4; 32]), &key.sign(&said)));
            assert!(!is_genuine(&key.public(), &said, &other.sign(&said)));
        }
    }
}
