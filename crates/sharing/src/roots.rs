//! Square roots of many public numbers at once, for making random bits.
//!
//! p - 1 is 2^32 · q with q odd. With y = x^((q-1)/2), the *excess* x·y² = x^q is some power g^e of a generator of the
//! 2^32nd roots of unity. If e is even, y · g^(-e/2) is one over a root of x; if not, x is no square. Tonelli and Shanks
//! find e a bit at a time. Here tables give it a byte at a time, so every element takes the same steps, as SIMD needs.

use std::sync::LazyLock;

use crate::field::GENERATOR;
use crate::vector::{multiply, square};
use crate::{Field, Fp};

struct Tables {
    /// Entry `[k][byte]` is g^(-byte · 256^k).
    inverse_powers: [[Fp; 256]; 4],
    /// Each g^(byte · 256³) with its byte, in order of value.
    logarithms: [(u64, u8); 256],
}

static TABLES: LazyLock<Tables> = LazyLock::new(|| {
    let g = GENERATOR.pow(Fp::MODULUS >> 32);
    let mut logarithms = std::array::from_fn(|byte| (g.pow((byte as u64) << 24).value(), byte as u8));
    logarithms.sort_unstable();
    let inverse_power = |k: usize, byte: usize| g.pow((1 << 32) - ((byte as u64) << (8 * k)));
    Tables { inverse_powers: std::array::from_fn(|k| std::array::from_fn(|byte| inverse_power(k, byte))), logarithms }
});

/// One over a square root of each element that is a nonzero square. Every caller gets the same root. The time that it
/// takes depends on the elements, so they must be public.
pub fn inverse_square_roots(elements: &[Fp]) -> Vec<Option<Fp>> {
    /// Elements at a time: their powers stay in the first cache.
    const BLOCK: usize = 512;
    elements.chunks(BLOCK).flat_map(of_block).collect()
}

fn of_block(elements: &[Fp]) -> impl Iterator<Item = Option<Fp>> {
    // q = 2^32 - 1, so (q-1)/2 is 31 ones. This turns x to the power of k ones into x to the power of 2k+1 ones.
    let lengthen = |ones: Vec<Fp>, k| multiplied(squared(multiplied(squared(ones.clone(), k), &ones), 1), elements);
    let mut roots = [1, 3, 7, 15].into_iter().fold(elements.to_vec(), lengthen);
    let exponents = logarithms(multiplied(squared(roots.clone(), 1), elements));
    for k in 0..4 {
        multiply(&mut roots, &inverse_powers(k, exponents.iter().map(|e| (e / 2).to_le_bytes()[k])));
    }
    roots.into_iter().zip(exponents).map(|(root, e)| (root != Fp::ZERO && e % 2 == 0).then_some(root))
}

/// For each g^e, its e. The 256^(3-k)th power depends only on bytes 0 to k of e, of which all but the last are known.
fn logarithms(excesses: Vec<Fp>) -> Vec<u32> {
    let (table, mut exponents) = (&TABLES.logarithms, vec![0u32; excesses.len()]);
    let mut powers = vec![excesses];
    (0..3).for_each(|last| powers.push(squared(powers[last].clone(), 8)));
    for (k, mut power) in powers.into_iter().rev().enumerate() {
        for known in 0..k {
            multiply(&mut power, &inverse_powers(3 - k + known, exponents.iter().map(|e| e.to_le_bytes()[known])));
        }
        for (exponent, root_of_unity) in exponents.iter_mut().zip(power) {
            // Only zero is not in the table.
            let found = table.binary_search_by_key(&root_of_unity.value(), |entry| entry.0);
            *exponent |= u32::from(table[found.unwrap_or(0)].1) << (8 * k);
        }
    }
    exponents
}

fn inverse_powers(k: usize, bytes: impl Iterator<Item = u8>) -> Vec<Fp> {
    let table = &TABLES.inverse_powers[k];
    bytes.map(|byte| table[usize::from(byte)]).collect()
}

fn squared(mut elements: Vec<Fp>, times: usize) -> Vec<Fp> {
    (0..times).for_each(|_| square(&mut elements));
    elements
}

fn multiplied(mut elements: Vec<Fp>, by: &[Fp]) -> Vec<Fp> {
    multiply(&mut elements, by);
    elements
}
