//! The home's part in a quantile: opening the next digit of each [search](Search).
//!
//! Each comparison that is opened says only whether the digit is above some value. Two fit under one mask, and a committee
//! waits as long for one as for many. So a digit's range is cut in five at a time, which finds any usual digit in two goes.

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline_committee::gadget::Masks;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Bounds, PRESENT};
use ledgerline_sharing::{Digest, Field, Fp, Shares};

use crate::circuit::{Circuit, Subject};
use crate::descent::Search;
use crate::values::Values;
use crate::wire::{Source, Wire};
use crate::{Chunk, Run};

/// The comparisons that each search makes in one go.
const PROBES: usize = 4;
/// With no more comparisons than this to make, round trips cost more than masks, and all are made at once.
const ALL_AT_ONCE: usize = 48;
/// How many searches share a batch of masks.
const BATCH: usize = 1024;

/// How some searches make their comparisons.
pub(crate) struct Probing {
    /// Its rows are searches, and its columns what would be spare at each probe.
    circuit: Circuit,
    /// For each probe, whether the digit is above it.
    is_above: Vec<Wire>,
    /// How many masks the searches are sure to spend. Any more are made when the need is known.
    pub masks: usize,
}

impl Probing {
    pub fn new(subject: Subject, searches: &[Search], rows: u64) -> Self {
        let widest = i128::from(searches.iter().map(|search| search.fraction[1]).max().unwrap_or(1) * rows.max(1));
        let radices = searches.iter().map(|search| search.floors.len());
        let exhaustive = radices.clone().max().map_or(0, |radix| radix - 1);
        let probes = if exhaustive * searches.len() <= ALL_AT_ONCE { exhaustive } else { exhaustive.min(PROBES) };

        let mut circuit = Circuit::new(subject);
        let is_above = Vec::from_iter((1..=probes).map(|column| {
            let spare = circuit.binary(&Wire::of(Source::Stored(column)), Bounds::new(-widest, widest));
            circuit.negative(&spare)
        }));
        // A range of more than half of (probes + 1)^k values nearly always takes k goes.
        let goes: usize = radices.map(|radix| (2 * radix - 1).ilog(probes.max(1) + 1).max(1) as usize).sum();
        Self { masks: circuit.masks(goes), circuit, is_above }
    }

    /// Opens the digit of each search, given what it has spare.
    pub async fn open_digits(
        &self,
        cx: &mut Context,
        total: &[Fp],
        searches: &[(&Search, Fp)],
        masks: &mut Masks,
    ) -> Result<Vec<usize>, Halt> {
        let mut digits = Vec::new();
        for batch in searches.chunks(BATCH) {
            let mut ranges = Vec::from_iter(batch.iter().map(|(search, _)| 0..search.floors.len()));
            loop {
                let open = Vec::from_iter((0..batch.len()).filter(|&at| ranges[at].len() > 1));
                if open.is_empty() {
                    break;
                }
                let spare =
                    |probe, at: usize| batch[at].0.still_spare(total, batch[at].1, self.probe(&ranges[at], probe));
                let column = |probe| open.iter().map(|&at| spare(probe, at)).collect();
                let above = self.compare(cx, (0..self.is_above.len()).map(column).collect(), masks).await?;
                for (row, &at) in open.iter().enumerate() {
                    let passed = above[row..].iter().step_by(open.len()).filter(|&&above| above == Fp::ONE).count();
                    ranges[at] = self.part(&ranges[at], passed);
                }
            }
            digits.extend(ranges.into_iter().map(|range| range.start));
        }
        Ok(digits)
    }

    /// One of the parts, some of them empty, into which the probes cut a range.
    fn part(&self, range: &Range<usize>, part: usize) -> Range<usize> {
        let edge = |part: usize| range.start + (range.len() * part).div_ceil(self.is_above.len() + 1);
        edge(part)..edge(part + 1)
    }

    /// The last digit of a part, or of the part before if it is empty.
    fn probe(&self, range: &Range<usize>, part: usize) -> usize {
        self.part(range, part).end - 1
    }

    /// Opens whether each element of each column is negative.
    async fn compare(&self, cx: &mut Context, columns: Vec<Shares>, masks: &mut Masks) -> Result<Vec<Fp>, Halt> {
        let rows = columns[0].len();
        let mut columns = BTreeMap::from_iter((1..).zip(columns));
        columns.insert(PRESENT, Shares::constant(Fp::ONE, rows));
        let chunk =
            Chunk { runs: vec![Run { rows, driver: Digest::default(), is_old: false }], columns, ..Chunk::default() };
        let values = Values::new(cx, &self.circuit, (&chunk).into(), masks).await?;
        cx.open(&Shares::concat(values.wires(&self.is_above))).await
    }
}
