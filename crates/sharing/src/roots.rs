//! Fourth roots of many public numbers at once, for making random digits.
//!
//! p - 1 is 2^32 · q with q odd. With y = x^((3q-1)/4), the *excess* x·y⁴ = x^3q is some power g^e of a generator of the
//! 2^32nd roots of unity. If 4 divides e, y · g^(-e/4) is one over a root of x; if not, x has none. Tonelli and Shanks
//! find e a bit at a time. Here tables give it a byte at a time, so every element takes the same steps, as SIMD needs.

use std::sync::LazyLock;

use crate::field::GENERATOR;
use crate::vector::{multiply, square};
use crate::{Field, Fp};

struct Tables {
    /// Entry `[k][byte]` is g^(-byte · 256^k).
    inverse_powers: [[Fp; 256]; 4],
    /// The byte of each g^(byte · 256³), at its [`slot`].
    logarithms: [u8; SLOTS],
}

const SLOTS: usize = 1 << 12;

/// A hash under which no two of the 256th roots of unity collide.
fn slot(root: Fp) -> usize {
    (root.value().wrapping_mul(0x8197_d502_d548_0f57) >> (u64::BITS - SLOTS.ilog2())) as usize
}

static TABLES: LazyLock<Tables> = LazyLock::new(|| {
    let (g, mut logarithms) = (GENERATOR.pow(Fp::MODULUS >> 32), [0; SLOTS]);
    let slot_of = |byte: u8| slot(g.pow(u64::from(byte) << 24));
    (0..=u8::MAX).for_each(|byte| logarithms[slot_of(byte)] = byte);
    assert!((0..=u8::MAX).all(|byte| logarithms[slot_of(byte)] == byte));
    let inverse_power = |k: usize, byte: usize| g.pow((1 << 32) - ((byte as u64) << (8 * k)));
    Tables { inverse_powers: std::array::from_fn(|k| std::array::from_fn(|byte| inverse_power(k, byte))), logarithms }
});

/// One over a fourth root of each element that is a nonzero fourth power. Every caller gets the same root. The time that it
/// takes depends on the elements, so they must be public.
pub fn inverse_fourth_roots(elements: &[Fp]) -> Vec<Option<Fp>> {
    /// Elements at a time: their powers stay in the first cache.
    const BLOCK: usize = 512;
    elements.chunks(BLOCK).flat_map(of_block).collect()
}

fn of_block(elements: &[Fp]) -> impl Iterator<Item = Option<Fp>> {
    // This turns x to the power of k ones into x to the power of 2k ones.
    let doubled = |ones: Vec<Fp>, k| multiplied(squared(ones.clone(), k), &ones);
    let and_one = |ones: Vec<Fp>| multiplied(squared(ones, 1), elements);
    let fifteen = [1, 3, 7].into_iter().fold(elements.to_vec(), |ones, k| and_one(doubled(ones, k)));
    // q = 2^32 - 1, so (3q-1)/4 is a one, a zero and 30 ones.
    let mut roots = multiplied(squared(multiplied(squared(elements.to_vec(), 16), &fifteen), 15), &fifteen);
    let exponents = logarithms(multiplied(squared(roots.clone(), 2), elements));
    for k in 0..4 {
        multiply(&mut roots, &inverse_powers(k, exponents.iter().map(|e| (e / 4).to_le_bytes()[k])));
    }
    roots.into_iter().zip(exponents).map(|(root, e)| (root != Fp::ZERO && e % 4 == 0).then_some(root))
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
            // Only zero is not in the table, and its root is zero whatever is found.
            *exponent |= u32::from(table[slot(root_of_unity)]) << (8 * k);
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
