//! The three inner loops. Each has a scalar form, and a form in 32-bit limbs that the compiler turns into SIMD; the
//! processor is asked at run time which to use. All delay reduction until the end of a sum.

use multiversion::multiversion;
use multiversion::target::target_cfg_f;

use crate::Fp;

const LOW: u64 = 0xffff_ffff;
/// Below this length, setting up SIMD costs more than it saves.
const SHORT: usize = 32;

/// The inner product of two vectors of one length.
#[inline]
pub fn dot(a: &[Fp], b: &[Fp]) -> Fp {
    assert_eq!(a.len(), b.len());
    if a.len() < SHORT { scalar_dot(a.iter().copied().zip(b.iter().copied())) } else { long_dot(a, b) }
}

#[inline(always)]
fn scalar_dot(pairs: impl Iterator<Item = (Fp, Fp)>) -> Fp {
    let (mut sum, mut carries) = (0u128, 0u64);
    for (a, b) in pairs {
        let (next, carry) = sum.overflowing_add(u128::from(a.value()).wrapping_mul(b.value().into()));
        (sum, carries) = (next, carries.wrapping_add(carry.into()));
    }
    // 2^128 = -2^32.
    Fp::reduce(sum as u64, (sum >> 64) as u64) - Fp::new(carries << 32)
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl"))]
fn long_dot(a: &[Fp], b: &[Fp]) -> Fp {
    if !target_cfg_f!(target_feature = "avx512f") {
        return scalar_dot(a.iter().copied().zip(b.iter().copied()));
    }
    // For each of the three weights 1, 2^32 and 2^64: the sum modulo 2^64, and the sum of the terms' high halves.
    let (mut wrapped, mut high) = ([0u64; 3], [0u64; 3]);
    for (a, b) in a.iter().zip(b) {
        let (a0, a1, b0, b1) = (a.value() & LOW, a.value() >> 32, b.value() & LOW, b.value() >> 32);
        let low = a0.wrapping_mul(b0);
        let cross = a0.wrapping_mul(b1);
        let terms = [low, a1.wrapping_mul(b0).wrapping_add(cross & LOW), a1.wrapping_mul(b1).wrapping_add(cross >> 32)];
        for k in 0..3 {
            wrapped[k] = wrapped[k].wrapping_add(terms[k]);
            high[k] = high[k].wrapping_add(terms[k] >> 32);
        }
    }
    let shift = Fp::new(1 << 32);
    let whole = |k: usize| Fp::new(wrapped[k].wrapping_sub(high[k] << 32)) + Fp::new(high[k]) * shift;
    whole(0) + (whole(1) + whole(2) * shift) * shift
}

/// The product of two vectors of one length, element by element.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn times(a: &[Fp], b: &[Fp]) -> Vec<Fp> {
    assert_eq!(a.len(), b.len());
    let mut result = a.to_vec();
    for (a, &b) in result.iter_mut().zip(b) {
        if target_cfg_f!(target_feature = "avx2") {
            let (a0, a1, b0, b1) = (a.value() & LOW, a.value() >> 32, b.value() & LOW, b.value() >> 32);
            let low = a0.wrapping_mul(b0);
            let cross = a0.wrapping_mul(b1).wrapping_add(low >> 32);
            let middle = a1.wrapping_mul(b0).wrapping_add(cross & LOW);
            let high = a1.wrapping_mul(b1).wrapping_add(cross >> 32).wrapping_add(middle >> 32);
            *a = Fp::reduce((middle << 32) | (low & LOW), high);
        } else {
            *a *= b;
        }
    }
    result
}

/// The sum of one or more vectors of one length, under `weights`.
pub fn combine(weights: &[Fp], vectors: &[&[Fp]]) -> Vec<Fp> {
    let len = vectors[0].len();
    assert!(weights.len() == vectors.len() && vectors.iter().all(|vector| vector.len() == len));
    if len < SHORT { scalar_combine(weights, vectors) } else { long_combine(weights, vectors) }
}

fn scalar_combine(weights: &[Fp], vectors: &[&[Fp]]) -> Vec<Fp> {
    let column = |k| scalar_dot(weights.iter().zip(vectors).map(|(&weight, vector)| (weight, vector[k])));
    (0..vectors[0].len()).map(column).collect()
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn long_combine(weights: &[Fp], vectors: &[&[Fp]]) -> Vec<Fp> {
    /// Elements at a time: their sums stay in the first cache.
    const BLOCK: usize = 256;
    /// Terms at a time: each adds less than 2^55 to a sum, which must stay below 2^63.
    const TERMS: usize = 256;
    if !target_cfg_f!(target_feature = "avx2") {
        return scalar_combine(weights, vectors);
    }
    // An element's halves meet the weight and 2^32 times the weight, each cut into three 22-bit limbs.
    let cut = |weight: Fp| [0, 22, 44].map(|shift| (weight.value() >> shift) as u32 & 0x3f_ffff);
    let limbs: Vec<_> = weights.iter().map(|&weight| (cut(weight), cut(weight * Fp::new(1 << 32)))).collect();
    let mut result = vec![Fp::new(0); vectors[0].len()];
    for (block, result) in result.chunks_mut(BLOCK).enumerate() {
        for (limbs, vectors) in limbs.chunks(TERMS).zip(vectors.chunks(TERMS)) {
            let mut sums = [[0u64; BLOCK]; 3];
            for ((low, high), vector) in limbs.iter().zip(vectors) {
                for (k, x) in (0..BLOCK).zip(&vector[block * BLOCK..]) {
                    for limb in 0..3 {
                        let from_low = (x.value() & LOW).wrapping_mul(low[limb].into());
                        let from_high = (x.value() >> 32).wrapping_mul(high[limb].into());
                        sums[limb][k] = sums[limb][k].wrapping_add(from_low).wrapping_add(from_high);
                    }
                }
            }
            for (k, result) in (0..BLOCK).zip(result.iter_mut()) {
                let middle = sums[1][k].wrapping_add(sums[0][k] >> 22);
                let top = sums[2][k].wrapping_add(middle >> 22);
                let low = (sums[0][k] & 0x3f_ffff) | ((middle & 0x3f_ffff) << 22) | (top << 44);
                *result += Fp::reduce(low, top >> 20);
            }
        }
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Prg, Seed};

    /// Random vectors, and ones made of the words that carry most.
    fn vectors(len: usize) -> Vec<Vec<Fp>> {
        let mut prg = Prg::new(&Seed([1; 32]));
        let edges = [0, 1, LOW, LOW + 1, Fp::MODULUS - 1, Fp::MODULUS - 2, u64::MAX >> 1].map(Fp::new);
        let mixed = (0..len).map(|_| edges[prg.below(7) as usize]).collect();
        vec![prg.elements(len), mixed, vec![edges[4]; len], vec![edges[5]; len]]
    }

    #[test]
    fn every_form_of_a_kernel_agrees_with_plain_arithmetic() {
        for len in [0, 1, 31, 32, 33, 257, 5000] {
            let all = vectors(len);
            for (a, b) in all.iter().flat_map(|a| all.iter().map(move |b| (a, b))) {
                let products: Vec<_> = a.iter().zip(b).map(|(&a, &b)| a * b).collect();
                assert_eq!(times(a, b), products);
                assert_eq!(dot(a, b), products.iter().copied().sum());
                assert_eq!(dot(a, b), scalar_dot(a.iter().copied().zip(b.iter().copied())));
            }
        }
    }

    #[test]
    fn combining_many_terms_does_not_overflow() {
        let all = vectors(300);
        for terms in [1, 5, 256, 257, 1000] {
            for weights in vectors(terms) {
                for pick in [|k: usize| k % 4, |_| 3] {
                    let chosen: Vec<&[Fp]> = (0..terms).map(|k| &all[pick(k)][..]).collect();
                    let plain = |k| weights.iter().zip(&chosen).map(|(&w, v): (_, &&[Fp])| w * v[k]).sum();
                    let expected: Vec<Fp> = (0..300usize).map(plain).collect();
                    assert_eq!(combine(&weights, &chosen), expected);
                    assert_eq!(scalar_combine(&weights, &chosen), expected);
                }
            }
        }
    }
}
