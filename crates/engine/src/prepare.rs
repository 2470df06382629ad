//! What is done to a chunk before any tally: perhaps summing it by driver, and then working out new columns. A query does
//! this once, and keeps what its later rounds read.

use std::sync::Arc;

use borsh::BorshSerialize;
use ledgerline_committee::gadget::Masks;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::Subquery;
use ledgerline_query::budget::spend;
use ledgerline_sharing::Shares;

use crate::Chunk;
use crate::circuit::{Circuit, Subject};
use crate::rollup::Rollup;
use crate::values::{Rows, Values};
use crate::wire::{Source, Wire};

#[derive(BorshSerialize)]
pub(crate) struct Preparation {
    pub rollup: Option<Rollup>,
    /// On the rollup's rows if there is one, and otherwise on the trips.
    pub circuit: Circuit,
    pub columns: Vec<Wire>,
    /// How many of the columns, from the first, later rounds read.
    pub lasting: usize,
    /// A cheaper circuit for a chunk of short drivers, and its wires for the same columns.
    pub for_short: Option<(Circuit, Vec<Wire>)>,
    /// What each export has given.
    #[borsh(skip)]
    exported: Vec<Wire>,
}

impl Preparation {
    pub fn new(trips: Subject, subquery: Option<&Subquery>) -> Self {
        let rollup = subquery.map(|subquery| Rollup::of(Circuit::new(trips.clone()), subquery));
        let circuit = Circuit::new(rollup.as_ref().map_or(trips, |rollup| rollup.subject.clone()));
        Self { rollup, circuit, columns: Vec::new(), lasting: 0, for_short: None, exported: Vec::new() }
    }

    /// Takes the circuit of one that was made in the same way for short drivers, if that is cheaper and has come to the same columns.
    pub fn offer(&mut self, short: Self) {
        let is_cheaper = short.circuit.load().products < self.circuit.load().products && !short.circuit.is_too_wide;
        self.for_short = (is_cheaper && short.is_like(self)).then_some((short.circuit, short.columns));
    }

    /// Whether one that was made in the same way has come to the same columns.
    pub fn is_like(&self, other: &Self) -> bool {
        self.exported == other.exported
    }

    /// One of its circuit's wires, as the tallies can read it.
    pub fn export(&mut self, wire: &Wire) -> Wire {
        let column = self.column_of(wire);
        self.exported.push(column.clone());
        column
    }

    fn column_of(&mut self, wire: &Wire) -> Wire {
        let width = self.circuit.subject.format.trips().stored_width();
        let is_own = |(source, _)| matches!(source, Source::Stored(column) if column < width);
        let is_stored = self.rollup.is_none() && wire.terms().all(is_own);
        if is_stored || wire.as_constant().is_some() {
            return wire.clone();
        }
        spend(self.columns.len());
        let at = self.columns.iter().position(|column| column == wire).unwrap_or_else(|| {
            self.columns.push(wire.clone());
            self.columns.len() - 1
        });
        Wire::of(Source::Derived(at))
    }

    /// Gives the rows that take the trips' place, if any do, and the new columns.
    pub async fn run(&self, cx: &mut Context, trips: Rows<'_>) -> Result<(Option<Chunk>, Vec<Arc<Shares>>), Halt> {
        let rolled = match &self.rollup {
            Some(rollup) => Some(rollup.run(cx, trips).await?),
            None => None,
        };
        let rows = rolled.as_ref().map_or(trips, Rows::from);
        let (circuit, columns) = match &self.for_short {
            Some((circuit, columns)) if trips.chunk.is_short() => (circuit, columns),
            _ => (&self.circuit, &self.columns),
        };
        let values = Values::new(cx, circuit, rows, &mut Masks::from_stock(cx, None)).await?;
        let columns = values.columns(columns)?.into_iter().map(Arc::new).collect();
        Ok((rolled, columns))
    }
}
