//! The inner loops. Each has a scalar form, and a form in 32-bit limbs that the compiler turns into SIMD; the
//! processor is asked at run time which to use. All delay reduction until the end of a sum.

use multiversion::multiversion;
use multiversion::target::target_cfg_f;

use crate::{Ext, Field, Fp};

const LOW: u64 = 0xffff_ffff;
/// Below this length, setting up SIMD costs more than it saves.
const SHORT: usize = 32;
/// How many vectors are read side by side. With more, the processor stops fetching them ahead.
const STREAMS: usize = 16;

/// The inner product of two vectors of one length.
#[inline]
pub fn dot(a: &[Fp], b: &[Fp]) -> Fp {
    dots(a, [b])[0]
}

/// The inner products of one vector with a few others of its length, in one pass.
#[inline]
pub fn dots<const N: usize>(one: &[Fp], others: [&[Fp]; N]) -> [Fp; N] {
    assert!(others.iter().all(|other| other.len() == one.len()));
    if one.len() < SHORT {
        return others.map(|other| scalar_dot(one.iter().copied().zip(other.iter().copied())));
    }
    #[cfg(target_arch = "x86_64")]
    if let Some(ifma) = super::ifma::Ifma::detect() {
        return ifma.dots(one, others);
    }
    others.map(|other| long_dot(one, other))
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

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn long_dot(a: &[Fp], b: &[Fp]) -> Fp {
    /// Each term adds less than 2^54 to a sum, which must stay below 2^63.
    const MOST_TERMS: usize = 512;
    if !target_cfg_f!(target_feature = "avx2") {
        return scalar_dot(a.iter().copied().zip(b.iter().copied()));
    }
    let mut total = Fp::ZERO;
    for (a, b) in a.chunks(MOST_TERMS).zip(b.chunks(MOST_TERMS)) {
        // The halves of one side meet three 22-bit limbs of the other.
        let (mut low, mut high) = ([0u64; 3], [0u64; 3]);
        for (a, b) in a.iter().zip(b) {
            for limb in 0..3 {
                let part = (b.value() >> (22 * limb)) & 0x3f_ffff;
                low[limb] = low[limb].wrapping_add((a.value() & LOW).wrapping_mul(part));
                high[limb] = high[limb].wrapping_add((a.value() >> 32).wrapping_mul(part));
            }
        }
        total += Weight::total(low) + Weight::total(high) * Fp::new(1 << 32);
    }
    total
}

/// Adds a vector to another of its length.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn add(sums: &mut [Fp], terms: &[Fp]) {
    assert_eq!(sums.len(), terms.len());
    for (sum, &term) in sums.iter_mut().zip(terms) {
        *sum += term;
    }
}

/// Subtracts a vector from another of its length.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn subtract(sums: &mut [Fp], terms: &[Fp]) {
    assert_eq!(sums.len(), terms.len());
    for (sum, &term) in sums.iter_mut().zip(terms) {
        *sum -= term;
    }
}

/// One product, in the form that vectorises if `simd`.
#[inline(always)]
fn product(a: Fp, b: Fp, simd: bool) -> Fp {
    if !simd {
        return a * b;
    }
    let (a0, a1, b0, b1) = (a.value() & LOW, a.value() >> 32, b.value() & LOW, b.value() >> 32);
    let low = a0.wrapping_mul(b0);
    let cross = a0.wrapping_mul(b1).wrapping_add(low >> 32);
    let middle = a1.wrapping_mul(b0).wrapping_add(cross & LOW);
    let high = a1.wrapping_mul(b1).wrapping_add(cross >> 32).wrapping_add(middle >> 32);
    Fp::reduce((middle << 32) | (low & LOW), high)
}

/// Multiplies a vector by another of its length, element by element.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub(crate) fn multiply(vector: &mut [Fp], by: &[Fp]) {
    assert_eq!(vector.len(), by.len());
    for (a, &b) in vector.iter_mut().zip(by) {
        *a = product(*a, b, target_cfg_f!(target_feature = "avx2"));
    }
}

/// Squares each element.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub(crate) fn square(vector: &mut [Fp]) {
    for a in vector {
        *a = product(*a, *a, target_cfg_f!(target_feature = "avx2"));
    }
}

/// Adds to each sum the product of two vectors' elements in its place.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub(crate) fn add_products(sums: &mut [Fp], a: &[Fp], b: &[Fp]) {
    assert!(sums.len() == a.len() && a.len() == b.len());
    for ((sum, &a), &b) in sums.iter_mut().zip(a).zip(b) {
        *sum += product(a, b, target_cfg_f!(target_feature = "avx2"));
    }
}

/// Adds a multiple of a vector to another of its length.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub fn add_scaled(sums: &mut [Fp], terms: &[Fp], weight: Fp) {
    assert_eq!(sums.len(), terms.len());
    if weight == Fp::ONE {
        return add(sums, terms);
    }
    for (sum, &term) in sums.iter_mut().zip(terms) {
        *sum += product(term, weight, target_cfg_f!(target_feature = "avx2"));
    }
}

/// [`multiply`] over the extension. Each vector is given as its two parts.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
pub(crate) fn multiply_ext(re: &mut [Fp], im: &mut [Fp], by_re: &[Fp], by_im: &[Fp]) {
    assert!([im.len(), by_re.len(), by_im.len()] == [re.len(); 3]);
    let simd = target_cfg_f!(target_feature = "avx2");
    for ((re, im), (&by_re, &by_im)) in re.iter_mut().zip(im).zip(by_re.iter().zip(by_im)) {
        let (first, last) = (product(*re, by_re, simd), product(*im, by_im, simd));
        *im = product(*re + *im, by_re + by_im, simd) - first - last;
        *re = first + product(last, Ext::X_SQUARED, simd);
    }
}

/// A factor that many elements meet. An element's halves meet it and 2^32 times it, each cut into three 22-bit limbs, so
/// that products can be summed with no carries.
#[derive(Clone, Copy)]
struct Weight([[u32; 2]; 3]);

impl Weight {
    fn new(weight: Fp) -> Self {
        let both = [weight, weight * Fp::new(1 << 32)];
        Self([0, 22, 44].map(|shift| both.map(|factor| (factor.value() >> shift) as u32 & 0x3f_ffff)))
    }

    /// What `x` times this weight adds to the sum for one limb.
    #[inline(always)]
    fn term(&self, limb: usize, x: Fp) -> u64 {
        let [low, high] = self.0[limb];
        (x.value() & LOW).wrapping_mul(low.into()).wrapping_add((x.value() >> 32).wrapping_mul(high.into()))
    }

    /// The element that three limbs' sums stand for.
    #[inline(always)]
    fn total([low, middle, top]: [u64; 3]) -> Fp {
        let middle = middle.wrapping_add(low >> 22);
        let top = top.wrapping_add(middle >> 22);
        Fp::reduce((low & 0x3f_ffff) | ((middle & 0x3f_ffff) << 22) | (top << 44), top >> 20)
    }
}

/// Sums one or more vectors of one length under each row of `weights`, reading them from memory only once. The sums go
/// to `sink` in order, a few elements at a time, with the number of their row.
pub(crate) fn combine_into(weights: &[Vec<Fp>], vectors: &[&[Fp]], mut sink: impl FnMut(usize, &[Fp])) {
    let len = vectors[0].len();
    assert!(weights.iter().all(|row| row.len() == vectors.len()) && vectors.iter().all(|vector| vector.len() == len));
    if len < SHORT || vectors.len() <= STREAMS {
        return combine_few(weights, vectors, &mut sink);
    }
    let mut sums = vec![vec![Fp::ZERO; len]; weights.len()];
    for (group, vectors) in vectors.chunks(STREAMS).enumerate() {
        let weights: Vec<_> = weights.iter().map(|row| row[group * STREAMS..][..vectors.len()].to_vec()).collect();
        let mut rests: Vec<_> = sums.iter_mut().map(Vec::as_mut_slice).collect();
        combine_few(&weights, vectors, &mut |row, part| {
            let next = rests[row].split_off_mut(..part.len()).expect("the parts make up the length");
            next.iter_mut().zip(part).for_each(|(sum, &term)| *sum += term);
        });
    }
    sums.iter().enumerate().for_each(|(row, sum)| sink(row, sum));
}

fn combine_few(weights: &[Vec<Fp>], vectors: &[&[Fp]], sink: &mut impl FnMut(usize, &[Fp])) {
    #[cfg(target_arch = "x86_64")]
    if let Some(ifma) = super::ifma::Ifma::detect().filter(|_| vectors[0].len() >= SHORT) {
        let done = ifma.combine(weights, vectors, sink);
        return scalar_combine(weights, vectors, done, sink);
    }
    let done = if vectors[0].len() < SHORT { 0 } else { simd_combine(weights, vectors, sink) };
    scalar_combine(weights, vectors, done, sink);
}

fn scalar_combine(weights: &[Vec<Fp>], vectors: &[&[Fp]], from: usize, sink: &mut impl FnMut(usize, &[Fp])) {
    for k in from..vectors[0].len() {
        for (row, weights) in weights.iter().enumerate() {
            sink(row, &[scalar_dot(weights.iter().zip(vectors).map(|(&weight, vector)| (weight, vector[k])))]);
        }
    }
}

/// Returns how many elements it has done.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn simd_combine<Sink: FnMut(usize, &[Fp])>(weights: &[Vec<Fp>], vectors: &[&[Fp]], sink: &mut Sink) -> usize {
    /// Elements at a time: their sums stay in registers.
    const LANES: usize = if target_cfg_f!(target_feature = "avx512f") { 32 } else { 8 };
    if !target_cfg_f!(target_feature = "avx2") {
        return 0;
    }
    let weights: Vec<Vec<_>> = weights.iter().map(|row| row.iter().copied().map(Weight::new).collect()).collect();
    let vectors: Vec<&[[Fp; LANES]]> = vectors.iter().map(|vector| vector.as_chunks().0).collect();
    for block in 0..vectors[0].len() {
        for (row, weights) in weights.iter().enumerate() {
            // Each term adds less than 2^55 to a sum, which must stay below 2^63.
            let mut sums = [[0u64; LANES]; 3];
            for (weight, vector) in weights.iter().zip(&vectors) {
                for (lane, &x) in vector[block].iter().enumerate() {
                    for (limb, sums) in sums.iter_mut().enumerate() {
                        sums[lane] = sums[lane].wrapping_add(weight.term(limb, x));
                    }
                }
            }
            let mut totals = [Fp::ZERO; LANES];
            for (lane, total) in totals.iter_mut().enumerate() {
                *total = Weight::total([sums[0][lane], sums[1][lane], sums[2][lane]]);
            }
            sink(row, &totals);
        }
    }
    vectors[0].len() * LANES
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::vector::{ExtVec, combine, times};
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
                assert!(a.iter().zip(b).all(|(&a, &b)| product(a, b, true) == product(a, b, false)));
                let (mut sums, mut squares) = (b.clone(), a.clone());
                add_products(&mut sums, a, b);
                square(&mut squares);
                for weight in [Fp::ONE, -Fp::ONE, Fp::new(LOW + 2)] {
                    let mut scaled = b.clone();
                    add_scaled(&mut scaled, a, weight);
                    assert!((0..len).all(|k| scaled[k] == b[k] + a[k] * weight));
                }
                assert!((0..len).all(|k| sums[k] == b[k] + products[k] && squares[k] == a[k] * a[k]));
                assert_eq!(dot(a, b), products.iter().copied().sum());
                assert_eq!([long_dot(a, b), long_dot(a, a)], dots(a, [b, a]));
                assert_eq!(dot(a, b), scalar_dot(a.iter().copied().zip(b.iter().copied())));
            }
        }
    }

    #[test]
    fn kernels_over_the_extension_agree_with_plain_arithmetic() {
        let all = vectors(77);
        let all = Vec::from_iter((0..16).map(|k| ExtVec { re: all[k / 4].clone(), im: all[k % 4].clone() }));
        for (a, b) in all.iter().flat_map(|a| all.iter().map(move |b| (a, b))) {
            let mut products = a.clone();
            multiply_ext(&mut products.re, &mut products.im, &b.re, &b.im);
            (0..77).for_each(|k| assert_eq!(products.at(k), a.at(k) * b.at(k)));
        }
    }

    #[test]
    fn combining_many_terms_does_not_overflow() {
        let all = vectors(300);
        for terms in [1, 5, 16, 17, 256, 257, 1000] {
            for weights in vectors(terms) {
                for pick in [|k: usize| k % 4, |_| 3] {
                    let chosen: Vec<&[Fp]> = (0..terms).map(|k| &all[pick(k)][..]).collect();
                    let plain = |k| weights.iter().zip(&chosen).map(|(&w, v): (_, &&[Fp])| w * v[k]).sum();
                    let expected: Vec<Fp> = (0..300usize).map(plain).collect();
                    assert_eq!(combine(&weights, &chosen), expected);
                    let mut scalar = Vec::new();
                    scalar_combine(std::slice::from_ref(&weights), &chosen, 0, &mut |_, sums| {
                        scalar.extend_from_slice(sums)
                    });
                    assert_eq!(scalar, expected);
                    if terms <= STREAMS {
                        let mut portable = Vec::new();
                        let mut sink = |_, sums: &[Fp]| portable.extend_from_slice(sums);
                        let done = simd_combine(std::slice::from_ref(&weights), &chosen, &mut sink);
                        assert_eq!(portable, expected[..done]);
                    }
                }
            }
        }
    }
}
