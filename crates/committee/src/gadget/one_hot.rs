//! Random digits in radix 4. The usual random bit is which root of an opened square a random element was (Damgård, Fitzi, Kiltz,
//! Nielsen and Toft, 2006). With fourth powers that gives two bits, and every function of them is linear.

use ledgerline_sharing::{Field, Fp, Product, Shares, inverse_fourth_roots, vector};

use crate::{Context, Halt};

/// A square root of -1.
const I: Fp = Fp::new(1 << 48);

/// Shares of some digits: of whether each is 1, whether it is 2, and whether it is 3.
#[derive(Default)]
pub struct OneHot(pub [Shares; 3]);

impl OneHot {
    /// How many digits.
    pub fn len(&self) -> usize {
        self.0[0].len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Shares of the digits themselves.
    pub fn values(&self) -> Shares {
        Shares::combine(&[1, 2, 3].map(Fp::new), &self.0)
    }

    /// Cuts them into `count` pieces of one length, and drops what is left over.
    pub fn pieces(self, count: usize) -> Vec<Self> {
        let len = self.len() / count;
        (0..count).map(|at| Self(self.0.each_ref().map(|column| column[at * len..][..len].into()))).collect()
    }

    /// Whether one of them is 0, 1, 2 and 3.
    pub fn at(&self, at: usize) -> [Fp; 4] {
        let [one, two, three] = [self.0[0][at], self.0[1][at], self.0[2][at]];
        [Fp::ONE - one - two - three, one, two, three]
    }
}

/// Shares `count` uniform digits, less one for each random element that is zero.
///
/// The fourth power of a random r is opened. Then r over a fixed root of that is z = i^d, for a uniform digit d.
pub async fn random_digits(cx: &mut Context, count: usize) -> Result<OneHot, Halt> {
    let roots = cx.random(count).await?;
    let squares = cx.times(&roots, &roots).await?;
    let cubes = cx.times(&squares, &roots).await?;
    let inverses = inverse_fourth_roots(&cx.open_harmless(Product::each(&squares, &squares)).await?);

    let scale = Vec::from_iter(inverses.iter().map(|inverse| inverse.unwrap_or_default()));
    let scale_squared = vector::times(&scale, &scale);
    let powers = [
        Shares::constant(Fp::ONE, count),
        roots.times(&scale),
        squares.times(&scale_squared),
        cubes.times(&vector::times(&scale_squared, &scale)),
    ];
    // The inverse Fourier transform: the mean of the powers of z / i^value.
    let has = |value: u64| {
        let weights = [0, 1, 2, 3].map(|power| I.pow(power * (4 - value)) * Fp::HALF * Fp::HALF);
        let all = Shares::combine(&weights, &powers);
        all.iter().zip(&inverses).filter_map(|(&share, inverse)| inverse.and(Some(share))).collect()
    };
    Ok(OneHot([1, 2, 3].map(has)))
}
