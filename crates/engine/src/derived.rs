//! Working out derived columns: for a batch that is to be stored, and in a job for the rows that have none yet.
//!
//! A round's circuits read a derived column as if every row had it. The rows that lack it get it first, from the very circuit that
//! makes stored ones. So the sums are the same whichever rows those are. Where they are too many for one attempt, other
//! attempts work them out first, and the chunk is [given](Chunk::given) the results.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshSerialize;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{ColumnSet, DerivedColumn, Format};
use ledgerline_sharing::{Digest, Shares};

use crate::chunk::Lacking;
use crate::circuit::Subject;
use crate::cost::{Load, Loads};
use crate::pass::Pass;
use crate::prepare::Preparation;
use crate::{Chunk, Round, Run};

/// The circuit of some derived columns, which reads only a trip's own.
#[derive(BorshSerialize)]
pub struct DerivedCircuit {
    pub(crate) preparation: Preparation,
    /// Their numbers.
    columns: Vec<usize>,
    #[borsh(skip)]
    pub(crate) load: Load,
}

impl DerivedCircuit {
    /// Of those among some columns that are derived.
    pub fn new(format: &Arc<Format>, wanted: impl IntoIterator<Item = usize>) -> Self {
        let mut preparation = Preparation::new(Subject { format: format.clone(), cells: None }, None);
        preparation.circuit.reads_derived = false;
        let mut columns = Vec::new();
        for (column, (_, of)) in wanted.into_iter().filter_map(|column| Some((column, format.derived().get(column)?))) {
            let circuit = &mut preparation.circuit;
            preparation.columns.push(match of {
                DerivedColumn::Value(of) => circuit.number(of).value,
                DerivedColumn::Digits(of, at) => {
                    let clamped = circuit.clamp(of).expect("only wide quotients have their digits stored");
                    circuit.columns_of(clamped).swap_remove(*at)
                }
            });
            columns.push(column);
        }
        Self { load: preparation.load(false), preparation, columns }
    }

    /// How many columns it gives.
    pub fn width(&self) -> usize {
        self.columns.len()
    }

    /// How many rows one attempt may take.
    pub fn most_rows(&self) -> usize {
        Loads { row: self.load, ..Loads::default() }.limit(false, 1).rows
    }

    /// Roughly how many bytes an attempt on so many holds.
    pub fn memory(&self, rows: usize) -> usize {
        rows * self.load.held * size_of::<u64>()
    }

    /// How many masks it spends on so many.
    pub fn masks(&self, rows: usize) -> usize {
        self.preparation.circuit.masks(rows)
    }

    /// The stored columns that it reads.
    pub fn reads(&self) -> BTreeSet<usize> {
        self.preparation.circuit.columns(self.preparation.columns.iter())
    }

    /// Loads what it reads of so many rows: `column` gives a stored column of theirs.
    pub fn chunk<E>(&self, rows: usize, mut column: impl FnMut(usize) -> Result<Shares, E>) -> Result<Chunk, E> {
        let columns = self.reads().into_iter().map(|at| Ok((at, column(at)?))).collect::<Result<_, E>>()?;
        Ok(Chunk {
            runs: vec![Run { rows, driver: Digest::default(), is_old: false, saved: 0 }],
            columns,
            ..Chunk::default()
        })
    }

    /// Gives each column.
    pub async fn run(&self, cx: &mut Context, chunk: &Chunk) -> Result<Vec<Arc<Shares>>, Halt> {
        Ok(self.preparation.run(cx, chunk.into()).await?.1)
    }
}

impl Chunk {
    /// Fills in what a round's [circuit](Round::derived_circuit) has made of some stretches of its rows, each with its columns end to end.
    #[must_use]
    pub fn given(mut self, round: &Round, made: Vec<(Range<usize>, Arc<Shares>)>) -> Self {
        let Some(lacking) = self.lacking.take_if(|_| !made.is_empty()) else { return self };
        let circuit = round.pass.derived();
        for (rows, columns) in &made {
            for (number, part) in circuit.columns.iter().zip(columns.chunks(rows.len())) {
                self.columns.entry(*number).and_modify(|column| column[rows.clone()].copy_from_slice(part));
            }
        }
        let is_left = |(_, row): &(usize, &usize)| !made.iter().any(|(rows, _)| rows.contains(row));
        let (left, places): (Vec<usize>, Vec<usize>) = lacking.places.iter().enumerate().filter(is_left).unzip();
        let column = |at| Ok::<_, Infallible>(left.iter().map(|&row| lacking.rows.columns[&at][row]).collect());
        let Ok(rows) = circuit.chunk(left.len(), column);
        Self { lacking: (!places.is_empty()).then(|| Lacking { places, rows }.into()), ..self }
    }
}

impl Pass {
    /// The circuit of the derived columns that it reads.
    pub fn derived(&self) -> &DerivedCircuit {
        self.derived.get_or_init(|| {
            let [columns, _] = self.reads(Some(&[]));
            DerivedCircuit::new(&self.tallies.circuit.subject.format, columns)
        })
    }

    pub fn derived_sets(&self) -> impl Iterator<Item = ColumnSet> {
        let ([columns, _], derived) = (self.reads(Some(&[])), self.tallies.circuit.subject.format.derived());
        columns.into_iter().filter_map(|column| Some(derived.get(column)?.0))
    }

    /// Loads what it takes to give some rows their derived columns, if any of the columns that are `read` is one.
    pub fn lacking<E>(
        &self,
        read: &BTreeSet<usize>,
        places: Vec<usize>,
        mut column: impl FnMut(usize) -> Result<Shares, E>,
    ) -> Result<Option<Box<Lacking>>, E> {
        let derived = self.tallies.circuit.subject.format.derived();
        if places.is_empty() || read.last().is_none_or(|&last| derived.get(last).is_none()) {
            return Ok(None);
        }
        let pick = |whole: Shares| places.iter().map(|&row| whole[row]).collect();
        let rows = self.derived().chunk(places.len(), |at| column(at).map(pick))?;
        Ok(Some(Lacking { places, rows }.into()))
    }

    /// The chunk with those columns filled in, if it lacks any.
    pub async fn complete(&self, cx: &mut Context, chunk: &Chunk) -> Result<Option<Chunk>, Halt> {
        let Some(lacking) = &chunk.lacking else { return Ok(None) };
        let made = self.derived().run(cx, &lacking.rows).await?;
        let mut whole = Chunk { lacking: None, ..chunk.clone() };
        for (number, made) in self.derived().columns.iter().zip(made) {
            if let Some(column) = whole.columns.get_mut(number) {
                lacking.places.iter().zip(made.iter()).for_each(|(&row, &share)| column[row] = share);
            }
        }
        Ok(Some(whole))
    }
}
