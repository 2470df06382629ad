//! The pieces of work that the core is timed on: on shares by real workers, and in the clear.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use ledgerline_committee::{Context, Halt, gadget, transfer, transfer_by_dealing};
use ledgerline_sharing::{Fp, Prg, Product, Runs, Seed, Shares};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use crate::sim::{Cast, Script, Sim, TIMEOUT};

/// The seats of the committee that is timed.
pub(super) const COMMITTEE: usize = 13;
/// The columns of a cross-product, and the terms of a gate.
pub(super) const COLUMNS: usize = 8;
/// The rows of a typical logbook.
const LOGBOOK: usize = 20;

/// What one attempt does with each of its units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Work {
    /// Multiplies two numbers, by dealing.
    Product,
    /// The same through kings.
    KingProduct,
    /// Makes one of those sharings, which is what a stock takes off the wait.
    RandomSharing,
    /// Adds a row of 8 columns to their 36 cross-products.
    CrossProducts,
    /// Hands an element over to another committee.
    Handover,
    /// The same with no kings.
    DealtHandover,
    /// Sums 8 products within a row, as a comparison with a one-hot digit does.
    Gate,
    /// Adds a row's weight times each of 8 columns to its logbook's sums, as a median's counts do.
    LogbookSums,
    /// Makes a random digit.
    RandomDigit,
    /// Opens an element.
    Opening,
}

/// What some work took, summed over everybody who took part.
#[derive(Clone, Copy, Default)]
pub(super) struct Cost {
    pub cpu: Duration,
    pub bytes: u64,
}

/// The input of an attempt, shared and in the clear.
pub(super) struct Chunk {
    work: Work,
    units: usize,
    cast: Cast,
    input: Vec<Fp>,
    shares: Vec<Arc<Shares>>,
}

impl Chunk {
    /// Deals a random input of `units` units to a committee of `n`.
    pub fn new(work: Work, units: usize, n: usize) -> Self {
        let seed = Seed::fresh();
        let cast = if matches!(work, Work::Handover | Work::DealtHandover) {
            Cast::with_senders(n, n, &seed)
        } else {
            Cast::new(n, &seed)
        };
        let mut coins = Prg::new(&seed);
        let input = coins.elements(work.width() * units);
        let shares = cast.share(&input, &mut coins).into_iter().map(Arc::new).collect();
        Self { work, units, cast, input, shares }
    }

    /// Runs the work as a task, from its roll call to its last message, and checks every member's result.
    pub fn on_shares(&self) -> anyhow::Result<Cost> {
        let (work, units, shares, members) = (self.work, self.units, self.shares.clone(), self.cast.members());
        let (run, cpu) = timed(|| {
            let mut sim = Sim::new(self.cast.clone(), &Seed::fresh(), move |place| {
                Script::new((work, units, shares[place].clone()), |(work, units, input), cx| {
                    Box::pin(work.on_shares(cx, *units, input))
                })
            });
            sim.finish(&members, TIMEOUT);
            // Shares that come after a member has its result are still checked, so they count.
            sim.run_for(TIMEOUT / 2);
            sim.record
        });
        let results = members.iter().map(|&member| Some((member, &run.results[member].first()?.1)));
        let results = results.collect::<Option<Vec<_>>>().context("a member has no result")?;
        let answer = self.cast.reconstruct(&results).context("the members' results disagree")?;
        ensure!(run.verdicts.is_empty() && self.is_right(&answer), "{work:?} gave a wrong answer");
        Ok(Cost { cpu, bytes: run.bytes })
    }

    /// The CPU time of the same arithmetic in the clear, with the same vector code, if there is any to do.
    pub fn in_the_clear(&self) -> Option<Duration> {
        let logbooks = logbooks(self.units);
        let product = self.work.product(self.units, &self.input, &logbooks)?;
        Some(timed(|| std::hint::black_box(product.evaluate())).1)
    }

    /// Checks an answer element by element, so that a fault in the vector code cannot vouch for itself.
    fn is_right(&self, answer: &[Fp]) -> bool {
        let rows = self.units;
        let term = |i: usize, j: usize, row: usize| self.input[i * rows + row] * self.input[j * rows + row];
        let expected: Vec<Fp> = match self.work {
            Work::Handover | Work::DealtHandover | Work::Opening => return answer == self.input,
            Work::RandomDigit => {
                let counts = [0, 1, 2, 3].map(|digit| answer.iter().filter(|it| it.value() == digit).count());
                return counts.iter().sum::<usize>() == rows && counts.iter().all(|&count| count > rows / 8);
            }
            Work::RandomSharing => return answer.len() == rows && answer.windows(2).all(|pair| pair[0] != pair[1]),
            Work::Product | Work::KingProduct => (0..rows).map(|row| term(0, 1, row)).collect(),
            Work::Gate => (0..rows).map(|row| (0..COLUMNS).map(|k| term(k, COLUMNS + k, row)).sum()).collect(),
            Work::CrossProducts => {
                let pairs = (0..COLUMNS).flat_map(|i| (i..COLUMNS).map(move |j| (i, j)));
                pairs.map(|(i, j)| (0..rows).map(|row| term(i, j, row)).sum()).collect()
            }
            Work::LogbookSums => {
                let sums = (1..=COLUMNS).flat_map(|j| (0..rows).step_by(LOGBOOK).map(move |first| (j, first)));
                sums.map(|(j, first)| (first..rows.min(first + LOGBOOK)).map(|row| term(0, j, row)).sum()).collect()
            }
        };
        answer == expected
    }
}

impl Work {
    /// How many columns the input has.
    fn width(self) -> usize {
        match self {
            Self::RandomDigit | Self::RandomSharing => 0,
            Self::Handover | Self::DealtHandover | Self::Opening => 1,
            Self::Product | Self::KingProduct => 2,
            Self::CrossProducts => COLUMNS,
            Self::LogbookSums => 1 + COLUMNS,
            Self::Gate => 2 * COLUMNS,
        }
    }

    fn product<'a>(self, rows: usize, input: &'a [Fp], logbooks: &'a [usize]) -> Option<Product<'a>> {
        let columns: Vec<_> = input.chunks(rows).collect();
        Some(match self {
            Self::Product | Self::KingProduct => Product::each(columns[0], columns[1]),
            Self::CrossProducts => Product::cross(columns, Runs::Whole),
            Self::Gate => (1..COLUMNS).fold(Product::each(columns[0], columns[COLUMNS]), |product, k| {
                product.plus(vec![columns[k]], vec![columns[COLUMNS + k]])
            }),
            Self::LogbookSums => Product::new(vec![columns[0]], columns[1..].to_vec(), Runs::Ragged(logbooks)),
            Self::Handover | Self::DealtHandover | Self::RandomDigit | Self::RandomSharing | Self::Opening => {
                return None;
            }
        })
    }

    /// One member's part. What is opened is returned as its own share.
    async fn on_shares(self, cx: &mut Context, units: usize, input: &Shares) -> Result<Shares, Halt> {
        match (self, self.product(units, input, &logbooks(units))) {
            (Self::KingProduct, Some(product)) => Ok(cx.multiply_through_kings(&[product]).await?.remove(0)),
            (_, Some(product)) => Ok(cx.multiply_by_dealing(&[product]).await?.remove(0)),
            (Self::RandomSharing, _) => cx.random(units).await,
            (Self::Handover, _) => transfer(cx, units, Some(input)).await,
            (Self::DealtHandover, _) => transfer_by_dealing(cx, units, Some(input)).await,
            (Self::RandomDigit, _) => Ok(gadget::random_digits(cx, units).await?.values()),
            _ => Ok(cx.open(input).await?.into()),
        }
    }
}

fn logbooks(rows: usize) -> Vec<usize> {
    (0..rows).step_by(LOGBOOK).map(|first| LOGBOOK.min(rows - first)).collect()
}

/// The CPU time that this thread spends on `work`, in the kernel too.
pub(super) fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is not negative");
    let start = now();
    (work(), now() - start)
}

#[cfg(test)]
mod tests {
    use ledgerline_sharing::Field;

    use super::*;

    #[test]
    fn every_work_passes_its_check_and_a_wrong_answer_does_not() {
        use Work::*;
        for work in [
            Product,
            KingProduct,
            RandomSharing,
            CrossProducts,
            Handover,
            DealtHandover,
            Gate,
            LogbookSums,
            RandomDigit,
            Opening,
        ] {
            let mut chunk = Chunk::new(work, 333, 4);
            assert!(chunk.on_shares().unwrap().bytes > 0);
            if let Some(last) = chunk.input.last_mut() {
                *last += Fp::ONE;
                assert!(chunk.on_shares().is_err(), "{work:?}");
            }
        }
        assert!(!Chunk::new(RandomDigit, 333, 4).is_right(&[Fp::ZERO; 333]));
    }
}
