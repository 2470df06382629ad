//! The home's part in a query's sums: it carries, does the arithmetic that was asked for, and opens only the results.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_committee::gadget::{Masks, carry};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Format, Measure, PRESENT, Table};
use ledgerline_sharing::{Digest, Field, Fp, Shares};

use crate::binary::two_to;
use crate::circuit::{Circuit, Subject};
use crate::reading::fits;
use crate::values::Values;
use crate::wire::{Source, Wire};
use crate::{Chunk, Run};

/// A measure that partitions sum.
pub(crate) struct Summand {
    pub measure: usize,
    /// For each of its places, where each cell's sum lies.
    pub places: Vec<Vec<usize>>,
    /// How many bits each is worth more than the one before.
    pub bits: u32,
    pub is_signed: bool,
}

/// A column that is opened: part of a measure, to be shifted up by so many bits.
struct Output {
    measure: usize,
    wire: Wire,
    shift: u32,
    is_signed: bool,
}

/// A circuit whose rows are the published cells. Their measures are its stored columns, and then the wide ones' places.
pub(crate) struct Measures {
    pub circuit: Circuit,
    pub summands: Vec<Summand>,
    outputs: Vec<Output>,
    width: usize,
}

impl Measures {
    pub fn new(format: &Arc<Format>, table: &Table, rows: u64, summands: Vec<Summand>) -> Self {
        let mut circuit =
            Circuit::new(Subject { format: format.clone(), cells: Some((table.grouping.clone().into(), rows)) });
        let (width, column, mut outputs) = (table.measures.len(), |at| Wire::of(Source::Stored(1 + at)), Vec::new());
        let mut next_place = width..;
        for &Summand { measure, ref places, bits, is_signed } in &summands {
            let own = match places.len() {
                1 => vec![measure],
                count => next_place.by_ref().take(count).collect(),
            };
            let output = |(place, at)| Output {
                measure,
                wire: column(at),
                shift: bits * place as u32,
                is_signed: is_signed && place + 1 == places.len(),
            };
            outputs.extend(own.into_iter().enumerate().map(output).filter(|_| table.opened[measure].is_some()));
        }
        for (measure, of) in table.measures.iter().enumerate() {
            let Measure::Derived(of) = of else { continue };
            let bounds = circuit.bounds(of);
            circuit.is_too_wide |= !fits(bounds);
            outputs.push(Output { measure, wire: circuit.number(of).value, shift: 0, is_signed: bounds.low < 0 });
        }
        Self { circuit, summands, outputs, width }
    }

    /// How many masks it spends on each cell.
    pub fn masks(&self) -> usize {
        self.circuit.masks(1) + self.summands.iter().map(|summand| summand.places.len() - 1).sum::<usize>()
    }

    /// Fills in the sums of the published cells, where they have passed their tests.
    pub async fn open(
        &self,
        cx: &mut Context,
        (table, total): (&Table, &[Fp]),
        all: &mut [Option<Vec<i128>>],
        masks: &mut Masks,
    ) -> Result<(), Halt> {
        let (cells, mut measures): (Vec<_>, Vec<_>) =
            all.iter_mut().enumerate().filter_map(|(cell, it)| Some((cell, it.as_mut()?))).unzip();
        let count = cells.len();
        if count == 0 || self.outputs.is_empty() {
            return Ok(());
        }
        masks.top_up(cx, self.masks() * count).await?;
        let mut columns = BTreeMap::from([(PRESENT, Shares::constant(Fp::ONE, count))]);
        let mut next_place = 1 + self.width..;
        for Summand { measure, places, bits, .. } in &self.summands {
            let places =
                Vec::from_iter(places.iter().map(|at| Shares::from_iter(cells.iter().map(|&cell| total[at[cell]]))));
            let whole = places.iter().rfold(Shares::zeros(count), |high, place| high * two_to(*bits) + place);
            columns.insert(1 + measure, whole);
            if places.len() > 1 {
                // The subtotals of the places say more than the sum does.
                columns.extend(
                    carry(cx, places, *bits, masks).await?.into_iter().zip(&mut next_place).map(|(it, at)| (at, it)),
                );
            }
        }
        let chunk = Chunk {
            runs: vec![Run { rows: count, driver: Digest::default(), is_old: false, saved: 0 }],
            columns,
            cells,
            ..Chunk::default()
        };
        let values = Values::new(cx, &self.circuit, (&chunk).into(), masks).await?;
        let passed = |output: &Output| {
            let flags = Vec::from_iter(measures.iter().map(|own| Fp::from(table.passes(output.measure, own))));
            Shares::from(&values.wire(&output.wire)[..]).times(&flags)
        };
        let opened = cx.open(&Shares::concat(self.outputs.iter().map(passed))).await?;
        for (output, column) in self.outputs.iter().zip(opened.chunks(count)) {
            let integer =
                |element: &Fp| if output.is_signed { element.centred().into() } else { i128::from(element.value()) };
            measures
                .iter_mut()
                .zip(column)
                .for_each(|(own, element)| own[output.measure] += integer(element) << output.shift);
        }
        Ok(())
    }
}
