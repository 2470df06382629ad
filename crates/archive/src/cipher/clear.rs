//! The cipher in the clear, over Plonky3's own permutation. It defines what a committee must compute, and is for tests and
//! for checking a benchmark: no node ever has a key.

use std::sync::LazyLock;

use ledgerline_sharing::Fp;
use p3_field::PrimeField64;
use p3_goldilocks::Goldilocks;
use p3_goldilocks::poseidon1::{Poseidon1Goldilocks, default_goldilocks_poseidon1_12};
use p3_symmetric::Permutation;

use super::{Ciphertext, KEY, Nonce, RATE, TAG, WIDTH, absorbed};

/// The permutation.
pub fn permute(state: [Fp; WIDTH]) -> [Fp; WIDTH] {
    static POSEIDON: LazyLock<Poseidon1Goldilocks<WIDTH>> = LazyLock::new(default_goldilocks_poseidon1_12);
    POSEIDON.permute(state.map(|it| Goldilocks::new(it.value()))).map(|it| Fp::new(it.as_canonical_u64()))
}

/// Encrypts one upload's rows.
pub fn encrypt(driver: [Fp; KEY], object: [Fp; KEY], nonce: Nonce, sequence: u64, rows: &[Fp]) -> Ciphertext {
    let start = [driver, object, TAG].as_flattened().try_into().expect("the keys fill the rate");
    let keyed = permute(start);
    let block = |number: usize| {
        let absorbed = absorbed(nonce, sequence, number);
        permute(std::array::from_fn(|lane| keyed[lane] + absorbed[lane]))
    };
    let stream = (1..).flat_map(|number| block(number).into_iter().take(RATE));
    let elements = rows.iter().zip(stream).map(|(&row, pad)| row + pad).collect();
    Ciphertext { nonce, key_check: block(0)[0], elements }
}
