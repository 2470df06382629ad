//! Sums of products with AVX-512's 52-bit multiply-and-add, which the compiler does not find by itself. That is seven
//! instructions for eight products, where the portable [kernels](super::kernels) take twelve to twenty.
#![expect(unsafe_code, reason = "calls into code for instructions that the processor has been asked about")]

use std::arch::x86_64::*;

use crate::{Field, Fp};

const LANES: usize = 8;
/// So many elements' products can be summed, over all lanes, without a carry.
const MOST_TERMS: usize = 2048;

/// Proof that the processor has the instructions.
#[derive(Clone, Copy)]
pub(super) struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512f")).then_some(Self(()))
    }

    /// The inner products of one vector with a few others of its length.
    pub fn dots<const N: usize>(self, one: &[Fp], others: [&[Fp]; N]) -> [Fp; N] {
        // SAFETY: `self` shows that the processor has them.
        unsafe { dots(one, others) }
    }

    /// As [`combine_into`](super::combine_into), for a few vectors. Returns how many elements it has done.
    pub fn combine(self, weights: &[Vec<Fp>], vectors: &[&[Fp]], sink: &mut impl FnMut(usize, &[Fp])) -> usize {
        // SAFETY: as above.
        unsafe { combine(weights, vectors, sink) }
    }
}

/// Eight elements. An instruction reads only the low 52 bits of `whole`, and `top` is the other twelve.
#[derive(Clone, Copy)]
struct Split {
    whole: __m512i,
    top: __m512i,
}

/// Running sums of products: one of weight 1, three of 2^52 and three of 2^104. None waits for another.
#[derive(Clone, Copy)]
struct Sums([__m512i; 7]);

impl Split {
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn of(elements: &[Fp; LANES]) -> Self {
        let whole = bytemuck::pod_read_unaligned(bytemuck::cast_slice(elements));
        Self { whole, top: _mm512_srli_epi64::<52>(whole) }
    }
}

impl Sums {
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add(&mut self, a: Split, b: Split) {
        let [s0, s1, s2, s3, s4, s5, s6] = self.0;
        self.0 = [
            _mm512_madd52lo_epu64(s0, a.whole, b.whole),
            _mm512_madd52hi_epu64(s1, a.whole, b.whole),
            _mm512_madd52lo_epu64(s2, a.top, b.whole),
            _mm512_madd52lo_epu64(s3, a.whole, b.top),
            _mm512_madd52hi_epu64(s4, a.top, b.whole),
            _mm512_madd52hi_epu64(s5, a.whole, b.top),
            _mm512_madd52lo_epu64(s6, a.top, b.top),
        ];
    }

    /// Each lane's sum.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn lanes(self) -> [Fp; LANES] {
        let three = |at: usize| _mm512_add_epi64(_mm512_add_epi64(self.0[at], self.0[at + 1]), self.0[at + 2]);
        let [low, middle, high] = [self.0[0], three(1), three(4)];
        // With 2^64 = 2^32 - 1 and 2^96 = -1, what `middle` has beyond 64 bits comes back as two halves.
        let halves = _mm512_set1_epi64(u32::MAX.into());
        let (at_64, at_96) =
            (_mm512_and_si512(_mm512_srli_epi64::<12>(middle), halves), _mm512_srli_epi64::<44>(middle));
        let folded = _mm512_sub_epi64(_mm512_slli_epi64::<32>(at_64), at_64);
        // And 2^104 = -2^8.
        let lost = _mm512_add_epi64(_mm512_slli_epi64::<8>(high), at_96);
        let modulus = _mm512_set1_epi64(Fp::MODULUS.cast_signed());
        let terms = [folded, low, _mm512_sub_epi64(modulus, lost)];
        let sum = terms.into_iter().fold(_mm512_slli_epi64::<52>(middle), |sum, term| {
            // Each term is at most p, so making up for a carry cannot carry again.
            let sum = _mm512_add_epi64(sum, term);
            _mm512_mask_add_epi64(sum, _mm512_cmplt_epu64_mask(sum, term), sum, halves)
        });
        let (words, mut lanes) = (bytemuck::cast::<_, [u64; LANES]>(sum), [Fp::ZERO; LANES]);
        lanes.iter_mut().zip(&words).for_each(|(lane, &word)| *lane = Fp::new(word));
        lanes
    }
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn dots<const N: usize>(one: &[Fp], others: [&[Fp]; N]) -> [Fp; N] {
    let (whole, rest) = one.as_chunks::<LANES>();
    let tail = |other: &[Fp]| rest.iter().zip(&other[one.len() - rest.len()..]).map(|(&a, &b)| a * b).sum();
    let mut totals: [Fp; N] = others.map(tail);
    for (block, one) in whole.chunks(MOST_TERMS / LANES).enumerate() {
        let others = others.map(|other| &other[block * MOST_TERMS..].as_chunks::<LANES>().0[..one.len()]);
        let mut sums = [Sums([_mm512_setzero_si512(); 7]); N];
        for k in 0..one.len() {
            // With an iterator over the others, the sums do not stay in registers.
            for other in 0..N {
                sums[other].add(Split::of(&one[k]), Split::of(&others[other][k]));
            }
        }
        for (total, sums) in totals.iter_mut().zip(sums) {
            *total += sums.lanes().into_iter().sum();
        }
    }
    totals
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn combine(weights: &[Vec<Fp>], vectors: &[&[Fp]], sink: &mut impl FnMut(usize, &[Fp])) -> usize {
    /// Registers' worth at a time, in the innermost loop and for each call of the sink.
    const ABREAST: usize = 2;
    const STRETCH: usize = 4;
    assert!(vectors.len() <= MOST_TERMS / LANES);
    let split = |row: &Vec<Fp>| Vec::from_iter(row.iter().map(|&weight| Split::of(&[weight; LANES])));
    let weights = Vec::from_iter(weights.iter().map(split));
    let vectors: Vec<&[[[[Fp; LANES]; ABREAST]; STRETCH]]> =
        vectors.iter().map(|vector| vector.as_chunks().0.as_chunks().0.as_chunks().0).collect();
    for block in 0..vectors[0].len() {
        for (row, weights) in weights.iter().enumerate() {
            let mut totals = [[[Fp::ZERO; LANES]; ABREAST]; STRETCH];
            for (part, totals) in totals.iter_mut().enumerate() {
                let mut sums = [Sums([_mm512_setzero_si512(); 7]); ABREAST];
                for (&weight, vector) in weights.iter().zip(&vectors) {
                    for (sums, elements) in sums.iter_mut().zip(&vector[block][part]) {
                        sums.add(weight, Split::of(elements));
                    }
                }
                for (total, sums) in totals.iter_mut().zip(sums) {
                    *total = sums.lanes();
                }
            }
            sink(row, totals.as_flattened().as_flattened());
        }
    }
    vectors[0].len() * STRETCH * ABREAST * LANES
}
