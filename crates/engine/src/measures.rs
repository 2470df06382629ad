//! The home's part in a query's sums: it carries, does the arithmetic that was asked for, and opens only the results.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_committee::gadget::{Masks, split};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Format, Measure, PRESENT, Table};
use ledgerline_sharing::{Digest, Field, Fp, Shares};

use crate::binary::two_to;
use crate::circuit::{Circuit, Subject};
use crate::reading::{LOW_PLACE, fits};
use crate::values::Values;
use crate::wire::{Source, Wire};
use crate::{Chunk, Run};

/// A measure that partitions sum.
pub(crate) struct Summand {
    pub measure: usize,
    /// For each of its places, where each cell's sum lies.
    pub places: Vec<Vec<usize>>,
    pub is_signed: bool,
}

/// A column that is opened: part of a measure, to be shifted up by so many bits.
struct Output {
    measure: usize,
    wire: Wire,
    shift: u32,
    is_signed: bool,
}

/// A circuit whose rows are the published cells. Their measures are its stored columns, and then the wide ones' low places.
pub(crate) struct Measures {
    pub circuit: Circuit,
    summands: Vec<Summand>,
    outputs: Vec<Output>,
    width: usize,
}

impl Measures {
    pub fn new(format: &Arc<Format>, table: &Table, rows: u64, summands: Vec<Summand>) -> Self {
        let mut circuit =
            Circuit::new(Subject { format: format.clone(), cells: Some((table.grouping.clone().into(), rows)) });
        let (width, column, mut outputs) = (table.measures.len(), |at| Wire::of(Source::Stored(1 + at)), Vec::new());
        for &Summand { measure, ref places, is_signed } in
            summands.iter().filter(|it| table.opened[it.measure].is_some())
        {
            let (whole, low) = (column(measure), column(width + measure));
            if places.len() == 1 {
                outputs.push(Output { measure, wire: whole, shift: 0, is_signed });
            } else {
                let high = &(whole - &low) * Fp::HALF.pow(LOW_PLACE.into());
                outputs.push(Output { measure, wire: high, shift: LOW_PLACE, is_signed });
                outputs.push(Output { measure, wire: low, shift: 0, is_signed: false });
            }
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
        self.circuit.load().masks + self.summands.iter().map(|summand| summand.places.len() - 1).sum::<usize>()
    }

    /// Gives each of some cells its measures, with zero for those that stay secret or are found later.
    pub async fn open(
        &self,
        cx: &mut Context,
        total: &[Fp],
        cells: Vec<usize>,
        masks: &mut Masks,
    ) -> Result<Vec<Vec<i128>>, Halt> {
        let (count, mut measures) = (cells.len(), vec![vec![0; self.width]; cells.len()]);
        if count == 0 || self.outputs.is_empty() {
            return Ok(measures);
        }
        masks.top_up(cx, self.masks() * count).await?;
        let mut columns = BTreeMap::from([(PRESENT, Shares::constant(Fp::ONE, count))]);
        for Summand { measure, places, .. } in &self.summands {
            let mut places = places.iter().map(|at| Shares::from_iter(cells.iter().map(|&cell| total[at[cell]])));
            let mut whole = places.next().expect("a sum has a place");
            if let Some(high) = places.next() {
                // The subtotals of the places say more than the sum does.
                let [low, _] = split(cx, &whole, LOW_PLACE, masks).await?;
                columns.insert(1 + self.width + measure, low);
                whole = whole + &(high * two_to(LOW_PLACE));
            }
            columns.insert(1 + measure, whole);
        }
        let chunk =
            Chunk { runs: vec![Run { rows: count, driver: Digest::default() }], columns, cells, ..Chunk::default() };
        let values = Values::new(cx, &self.circuit, (&chunk).into(), masks).await?;
        let opened = cx.open(&Shares::concat(self.outputs.iter().map(|output| values.wire(&output.wire)))).await?;
        for (output, column) in self.outputs.iter().zip(opened.chunks(count)) {
            let integer =
                |element: &Fp| if output.is_signed { element.centred().into() } else { i128::from(element.value()) };
            measures
                .iter_mut()
                .zip(column)
                .for_each(|(own, element)| own[output.measure] += integer(element) << output.shift);
        }
        Ok(measures)
    }
}
