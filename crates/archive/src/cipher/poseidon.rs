//! Poseidon (Grassi, Khovratovich, Rechberger, Roy and Schofnegger, 2021) on shares, for many states at once.
//!
//! States lie lane by lane: all their first elements, then all their second, and so on. Only the S-boxes cost traffic. Each
//! takes four products in three layers, and no fewer of either reach the seventh power without opening something.

use ledgerline_committee::{Context, Halt};
use ledgerline_sharing::vector::spread;
use ledgerline_sharing::{Field, Fp, Product, Runs, Shares};
use p3_field::PrimeField64;
use p3_goldilocks::MATRIX_CIRC_MDS_12_COL as MDS_COLUMN;
use p3_goldilocks::poseidon1::{
    GOLDILOCKS_POSEIDON_HALF_FULL_ROUNDS as HALF_FULL, GOLDILOCKS_POSEIDON1_RC_12 as ROUND_CONSTANTS,
};

pub(super) const WIDTH: usize = 12;
const ROUNDS: usize = ROUND_CONSTANTS.len();
/// After so many S-boxes, which hold about 25 MB until they are proved, the next round begins with a proof.
const WORTH_PROVING: usize = 1 << 17;
/// The coefficients of x, x², ... in (1 + x)^7.
const BINOMIALS: [u64; 7] = [7, 21, 35, 35, 21, 7, 1];

/// Makes `counts[i]` states of the i-th, by adding 0, and then `skips[i]` + 1, + 2, ... to one lane.
pub(super) struct Counters<'a> {
    pub lane: usize,
    pub counts: &'a [usize],
    pub skips: &'a [usize],
}

pub(super) struct Poseidon<'a> {
    cx: &'a mut Context,
    unproved: usize,
}

impl<'a> Poseidon<'a> {
    pub fn new(cx: &'a mut Context) -> Self {
        Self { cx, unproved: 0 }
    }

    pub async fn permute(&mut self, states: Shares) -> Result<Shares, Halt> {
        self.rounds_from(0, states).await
    }

    /// Permutes the states that the counters make of some. Their first round is paid for once for each of those: the other
    /// lanes are alike, and the seventh power of x plus a public number is linear in the powers of x.
    pub async fn permute_counting(&mut self, mut starts: Shares, counters: Counters<'_>) -> Result<Shares, Halt> {
        let Counters { lane, counts, skips } = counters;
        add_constants(0, &mut starts);
        let counted = lane * counts.len()..(lane + 1) * counts.len();
        let [squares, cubes, fourths] = self.low_powers(&starts).await?;
        let low = [&starts, &squares, &cubes, &fourths].map(|power| &power[counted.clone()]);
        let last = [Product::each(&cubes, &fourths), Product::new(vec![low[3]], low[..2].to_vec(), Runs::Each)];
        let made = self.cx.multiply(&last).await?;
        let (fifths, sixths) = made[1].split_at(counts.len());
        let powers = [low[0], low[1], low[2], low[3], fifths, sixths, &made[0][counted]];

        let seventh = |start: usize, number: usize| {
            let number = Fp::new(number as u64);
            let terms = powers.iter().zip(BINOMIALS).map(|(power, binomial)| power[start] * Fp::new(binomial));
            terms.fold(Fp::ONE, |sum, term| sum * number + term)
        };
        let mut lanes = Vec::from_iter(made[0].chunks(counts.len()).map(|it| Shares::from(spread(it, counts))));
        let numbers = |start: usize| [0].into_iter().chain(skips[start] + 1..).take(counts[start]);
        let numbers = (0..counts.len()).flat_map(|start| numbers(start).map(move |it| (start, it)));
        lanes[lane] = numbers.map(|(start, number)| seventh(start, number)).collect();
        self.rounds_from(1, mix(&lanes)).await
    }

    async fn rounds_from(&mut self, first: usize, mut states: Shares) -> Result<Shares, Halt> {
        for round in first..ROUNDS {
            add_constants(round, &mut states);
            let is_partial = (HALF_FULL..ROUNDS - HALF_FULL).contains(&round);
            let boxed = if is_partial { states.len() / WIDTH } else { states.len() };
            let [_, cubes, fourths] = self.low_powers(&states[..boxed]).await?;
            states[..boxed].copy_from_slice(&self.cx.times(&cubes, &fourths).await?);
            states = mix(&states.pieces(WIDTH));
        }
        Ok(states)
    }

    /// The second, third and fourth powers. The last two are one matrix product, which makes their proof half as long.
    async fn low_powers(&mut self, values: &[Fp]) -> Result<[Shares; 3], Halt> {
        if self.unproved >= WORTH_PROVING {
            self.cx.prove().await?;
            self.unproved = 0;
        }
        self.unproved += values.len();
        let squares = self.cx.times(values, values).await?;
        let both = self.cx.product(Product::new(vec![&squares], vec![values, &squares], Runs::Each)).await?;
        let (cubes, fourths) = both.split_at(values.len());
        Ok([squares, cubes.into(), fourths.into()])
    }
}

fn add_constants(round: usize, states: &mut [Fp]) {
    for (lane, constant) in states.chunks_mut(states.len() / WIDTH).zip(ROUND_CONSTANTS[round]) {
        let constant = Fp::new(constant.as_canonical_u64());
        lane.iter_mut().for_each(|element| *element += constant);
    }
}

/// The linear layer, whose matrix is circulant.
fn mix(lanes: &[Shares]) -> Shares {
    let row = |row: usize| (0..WIDTH).map(|column| Fp::signed(MDS_COLUMN[(WIDTH + row - column) % WIDTH])).collect();
    Shares::combine_each(&Vec::from_iter((0..WIDTH).map(row)), lanes)
}
