//! The Goldilocks field, in which shares live, and its quadratic extension, in which challenges and pads live.
//!
//! Elements are always canonical, so a vector of them can be hashed, sent and stored as the bytes that it already is.

use std::fmt::Debug;
use std::io;
use std::iter::{Product, Sum};
use std::ops::{Add, AddAssign, Mul, MulAssign, Neg, Sub, SubAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use multiversion::multiversion;

#[cfg(target_endian = "big")]
compile_error!("vectors of field elements are sent as they lie in memory, which must be little-endian");

const P: u64 = 0xffff_ffff_0000_0001;
/// 2^64 mod p.
const WRAP: u64 = 0xffff_ffff;
/// Generates the multiplicative group, so it is no square.
pub(crate) const GENERATOR: Fp = Fp(7);

/// What polynomial code needs from either field.
pub trait Field:
    Copy
    + Debug
    + Eq
    + From<Fp>
    + Add<Output = Self>
    + Sub<Output = Self>
    + Mul<Output = Self>
    + Mul<Fp, Output = Self>
    + Neg<Output = Self>
    + AddAssign
    + SubAssign
    + MulAssign
    + Sum
{
    /// The additive identity.
    const ZERO: Self;
    /// The multiplicative identity.
    const ONE: Self;
    /// The inverse of any element but zero.
    fn inverse(self) -> Option<Self>;
}

/// An integer modulo p = 2^64 - 2^32 + 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, bytemuck::NoUninit)]
#[repr(transparent)]
pub struct Fp(u64);

impl zeroize::DefaultIsZeroes for Fp {}

impl Fp {
    /// The modulus.
    pub const MODULUS: u64 = P;
    /// The inverse of two.
    pub const HALF: Self = Self(P / 2 + 1);

    /// Reduces an integer.
    #[inline(always)]
    pub const fn new(value: u64) -> Self {
        Self(if value >= P { value - P } else { value })
    }

    /// Reduces a signed integer.
    pub fn signed(value: i64) -> Self {
        let size = Self::new(value.unsigned_abs());
        if value < 0 { -size } else { size }
    }

    /// The representative in `0..p`.
    #[inline(always)]
    pub const fn value(self) -> u64 {
        self.0
    }

    /// The representative nearest to zero.
    pub const fn centred(self) -> i64 {
        if self.0 > P / 2 { -((P - self.0) as i64) } else { self.0 as i64 }
    }

    /// Reduces `low + 2^64 high`, using 2^64 = 2^32 - 1 and 2^96 = -1. It has no branches, so loops over it vectorise.
    #[inline(always)]
    pub(crate) fn reduce(low: u64, high: u64) -> Self {
        let middle = high & WRAP;
        // This cannot wrap, but a check for that would be a branch. See `examples/kernels.rs`.
        Self::new(low) - Self(high >> 32) + Self((middle << 32).wrapping_sub(middle))
    }

    /// This element to a public power.
    pub fn pow(self, mut exponent: u64) -> Self {
        let (mut result, mut square) = (Self::ONE, self);
        while exponent > 0 {
            if exponent & 1 == 1 {
                result *= square;
            }
            square *= square;
            exponent >>= 1;
        }
        result
    }

    /// The wire and disk form of a vector: eight little-endian bytes an element.
    pub fn as_bytes(elements: &[Self]) -> &[u8] {
        bytemuck::cast_slice(elements)
    }

    /// Reads a vector, refusing a ragged length or a word of p or more.
    pub fn from_bytes(bytes: &[u8]) -> Option<Vec<Self>> {
        let (words, rest) = bytes.as_chunks();
        let elements: Vec<_> = words.iter().map(|word| Self(u64::from_le_bytes(*word))).collect();
        (rest.is_empty() && all_canonical(bytemuck::cast_slice(&elements))).then_some(elements)
    }

    /// Reads words as elements, where they lie, unless one of them is p or more.
    pub(crate) fn from_words(words: Vec<u64>) -> Result<Vec<Self>, Vec<u64>> {
        if all_canonical(&words) { Ok(words.into_iter().map(Self).collect()) } else { Err(words) }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn all_canonical(words: &[u64]) -> bool {
    words.iter().fold(0, |most, &word| word.max(most)) < P
}

impl Field for Fp {
    const ZERO: Self = Self(0);
    const ONE: Self = Self(1);

    fn inverse(self) -> Option<Self> {
        (self != Self::ZERO).then(|| self.pow(P - 2))
    }
}

impl From<bool> for Fp {
    fn from(bit: bool) -> Self {
        Self(bit.into())
    }
}

impl BorshDeserialize for Fp {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let word = u64::deserialize_reader(reader)?;
        if word < P { Ok(Self(word)) } else { Err(io::ErrorKind::InvalidData.into()) }
    }
}

impl Add for Fp {
    type Output = Self;
    #[inline(always)]
    #[expect(clippy::suspicious_arithmetic_impl, reason = "subtracting the negation needs only one correction")]
    fn add(self, other: Self) -> Self {
        self - Self(P.wrapping_sub(other.0))
    }
}

impl Sub for Fp {
    type Output = Self;
    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        let difference = self.0.wrapping_sub(other.0);
        Self(std::hint::select_unpredictable(self.0 < other.0, difference.wrapping_add(P), difference))
    }
}

impl Mul for Fp {
    type Output = Self;
    #[inline(always)]
    #[expect(clippy::suspicious_arithmetic_impl, reason = "the shift takes the product's high word")]
    fn mul(self, other: Self) -> Self {
        let wide = u128::from(self.0).wrapping_mul(u128::from(other.0));
        Self::reduce(wide as u64, (wide >> 64) as u64)
    }
}

/// An element `re + im·X` of the field with X² = 7.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ext {
    /// The coefficient of 1.
    pub re: Fp,
    /// The coefficient of X.
    pub im: Fp,
}

impl Ext {
    /// The element that extends the base field.
    pub const X: Self = Self { re: Fp::ZERO, im: Fp::ONE };
    pub(crate) const X_SQUARED: Fp = GENERATOR;

    /// Reads consecutive pairs of base elements as extension elements.
    pub fn from_pairs(elements: &[Fp]) -> Vec<Self> {
        elements.as_chunks().0.iter().map(|&[re, im]| Self { re, im }).collect()
    }

    /// The inverse of [`Ext::from_pairs`].
    pub fn to_pairs(elements: impl IntoIterator<Item = Self>) -> Vec<Fp> {
        elements.into_iter().flat_map(|e| [e.re, e.im]).collect()
    }
}

impl Field for Ext {
    const ZERO: Self = Self { re: Fp::ZERO, im: Fp::ZERO };
    const ONE: Self = Self { re: Fp::ONE, im: Fp::ZERO };

    fn inverse(self) -> Option<Self> {
        let norm = self.re * self.re - Self::X_SQUARED * self.im * self.im;
        Some(Self { re: self.re, im: -self.im } * norm.inverse()?)
    }
}

impl From<Fp> for Ext {
    fn from(re: Fp) -> Self {
        Self { re, im: Fp::ZERO }
    }
}

impl Add for Ext {
    type Output = Self;
    #[inline]
    fn add(self, other: Self) -> Self {
        Self { re: self.re + other.re, im: self.im + other.im }
    }
}

impl Sub for Ext {
    type Output = Self;
    #[inline]
    fn sub(self, other: Self) -> Self {
        Self { re: self.re - other.re, im: self.im - other.im }
    }
}

impl Mul for Ext {
    type Output = Self;
    #[inline]
    fn mul(self, other: Self) -> Self {
        Self {
            re: self.re * other.re + Self::X_SQUARED * (self.im * other.im),
            im: self.re * other.im + self.im * other.re,
        }
    }
}

impl Mul<Fp> for Ext {
    type Output = Self;
    #[inline]
    fn mul(self, scale: Fp) -> Self {
        Self { re: self.re * scale, im: self.im * scale }
    }
}

macro_rules! derived_operators {
    ($($field:ty),*) => {$(
        impl Neg for $field {
            type Output = Self;
            #[inline(always)]
            fn neg(self) -> Self { Self::ZERO - self }
        }
        impl AddAssign for $field {
            #[inline(always)]
            fn add_assign(&mut self, other: Self) { *self = *self + other }
        }
        impl SubAssign for $field {
            #[inline(always)]
            fn sub_assign(&mut self, other: Self) { *self = *self - other }
        }
        impl MulAssign for $field {
            #[inline(always)]
            fn mul_assign(&mut self, other: Self) { *self = *self * other }
        }
        impl Sum for $field {
            fn sum<I: Iterator<Item = Self>>(terms: I) -> Self { terms.fold(Self::ZERO, Add::add) }
        }
        impl Product for $field {
            fn product<I: Iterator<Item = Self>>(factors: I) -> Self { factors.fold(Self::ONE, Mul::mul) }
        }
    )*};
}
derived_operators!(Fp, Ext);
