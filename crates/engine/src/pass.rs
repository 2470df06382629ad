//! All that a partition does to one chunk in one round, and what that takes.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use borsh::BorshSerialize;
use ledgerline_committee::{Context, Halt};
use ledgerline_sharing::{Digest, Shares};

use crate::chunk::Left;
use crate::circuit::Circuit;
use crate::evaluate::sum_rows;
use crate::prepare::Preparation;
use crate::rollup::Rollup;
use crate::tally::{Tallies, Tally};
use crate::values::Rows;
use crate::wire::Wire;
use crate::{Chunk, DerivedCircuit, Portion, Reader, Summed};

/// So many gates hold more than all of a trip's columns do.
const FEW_GATES: usize = 32;

#[derive(BorshSerialize)]
pub(crate) struct Pass {
    pub preparation: Arc<Preparation>,
    pub tallies: Tallies,
    /// For counting distinct drivers, and for their fixed effects: the prepared rows summed by driver, and tallies of those. Their sums come last.
    pub distinct: Option<(Rollup, Tallies)>,
    #[borsh(skip)]
    pub derived: OnceLock<DerivedCircuit>,
}

impl Circuit {
    /// The stored columns that it and some wires on it read.
    pub fn columns<'a>(&'a self, wires: impl Iterator<Item = &'a Wire>) -> BTreeSet<usize> {
        let in_gates = self.gates.iter().flat_map(|gate| &gate.terms).flat_map(|(a, b)| [a, b]);
        let sources = in_gates.chain(self.packs.iter().map(|pack| &pack.of)).chain(wires).flat_map(Wire::terms);
        sources.filter_map(|(source, _)| source.column()).collect()
    }
}

impl Rollup {
    pub fn columns(&self) -> BTreeSet<usize> {
        self.circuit.columns(self.lanes.iter().chain(&self.sums))
    }

    fn cities(&self) -> impl Iterator<Item = usize> {
        let all = 0..if self.by_city { self.subject.format.schema().cities().len() } else { 0 };
        all.chain(self.circuit.city_sets.iter().flatten().copied())
    }
}

impl Tallies {
    pub fn cities(&self) -> BTreeSet<usize> {
        self.circuit.city_sets.iter().chain(self.list.iter().flat_map(Tally::cities)).flatten().copied().collect()
    }
}

impl Pass {
    pub fn new(preparation: Arc<Preparation>, tallies: Tallies) -> Self {
        Self { preparation, tallies, distinct: None, derived: OnceLock::new() }
    }

    /// How many sums it gives.
    pub fn len(&self) -> usize {
        self.tallies.len + self.distinct.as_ref().map_or(0, |(_, tallies)| tallies.len)
    }

    /// The first is of the trips, and any other of its result.
    pub fn rollups(&self) -> impl Iterator<Item = &Rollup> {
        self.preparation.rollup.iter().chain(self.distinct.iter().map(|(rollup, _)| rollup))
    }

    /// Its first rollup, if that takes some drivers [a trip at a time](crate::sparse).
    pub fn sparse(&self) -> Option<&Rollup> {
        self.preparation.rollup.as_ref().filter(|rollup| rollup.sparse_rows > 0)
    }

    /// Whether drivers have slots by city, and nothing is summed over several of a driver's cities.
    pub fn closes_in_parts(&self) -> bool {
        self.rollups().next().is_some() && self.rollups().all(|rollup| rollup.by_city)
    }

    pub fn circuits(&self) -> impl Iterator<Item = &Circuit> {
        let tallies = [&self.tallies].into_iter().chain(self.distinct.iter().map(|(_, tallies)| tallies));
        let prepared = [&self.derived().preparation.circuit, &self.preparation.circuit];
        self.rollups().map(|it| &it.circuit).chain(prepared).chain(tallies.map(|it| &it.circuit))
    }

    /// Whether it [reads](crate::reader) each column for the steps that need it. Masks, or many gates, take far more memory than
    /// columns do. A driver's rows lie all over, and a study's audit takes steps of its own. Each figure has a header to itself,
    /// so a chunk of those is cut for its cities anyway.
    pub fn reads_late(&self) -> bool {
        let is_small = |circuit: &Circuit| circuit.packs.is_empty() && circuit.gates.len() <= FEW_GATES;
        !matches!(self.tallies.list[..], [Tally::BothSides(_)])
            && self.rollups().next().is_none()
            && !self.preparation.circuit.is_on_figures
            && is_small(&self.preparation.circuit)
            && is_small(&self.tallies.circuit)
    }

    /// The stored columns of trips, and of headers, that it reads. `recap` is given unless the chunk has been prepared.
    pub fn reads(&self, recap: Option<&[Tallies]>) -> [BTreeSet<usize>; 2] {
        let Preparation { rollup, circuit, columns: derived, .. } = &*self.preparation;
        let tallies = || recap.into_iter().flatten().chain([&self.tallies]);
        let mut columns = BTreeSet::from_iter(tallies().flat_map(|tallies| tallies.circuit.columns(tallies.wires())));
        let mut cities = BTreeSet::from_iter(tallies().flat_map(Tallies::cities));
        if recap.is_some() {
            columns.extend(circuit.columns(derived.iter()));
            cities.extend(circuit.city_sets.iter().flatten());
        }
        if let Some((rollup, _)) = &self.distinct {
            columns.extend(rollup.columns());
            cities.extend(rollup.cities());
        }
        if let Some(rollup) = rollup {
            // So far these were columns of its result.
            columns = recap.map(|_| rollup.columns()).unwrap_or_default();
            cities.extend(rollup.cities().filter(|_| recap.is_some()));
        }
        [columns, cities]
    }

    /// `recap` has the earlier rounds' circuits, for a chunk that has lost what they left.
    pub async fn run(
        &self,
        cx: &mut Context,
        seed: Digest,
        (trips, reader): (&Chunk, Reader<'_>),
        recap: &[Tallies],
    ) -> Result<Summed, Halt> {
        let completed = self.complete(cx, trips).await?;
        let trips = completed.as_ref().unwrap_or(trips);
        let nothing = |subtotals| Summed::piece(self.len(), subtotals);
        match (&self.preparation.rollup, trips.portion, &trips.left) {
            // All else is done to the driver's sums, and so by the closing chunk.
            (Some(_), Portion::Piece { .. }, Some(left)) => Ok(nothing(left.subtotals.clone())),
            (Some(rollup), Portion::Piece { .. }, None) => {
                Ok(nothing(rollup.subtotals(cx, Rows { reader, ..trips.into() }).await?))
            }
            // The pieces have done all that is done to trips.
            (None, Portion::Closing { .. }, _) => {
                let sums = Shares::concat([Shares::zeros(self.tallies.len), self.count(cx, seed, trips.into()).await?]);
                Ok(Summed { sums, left: Left::default() })
            }
            _ => self.sum(cx, seed, (trips, reader), recap).await,
        }
    }

    async fn sum(
        &self,
        cx: &mut Context,
        seed: Digest,
        (trips, reader): (&Chunk, Reader<'_>),
        recap: &[Tallies],
    ) -> Result<Summed, Halt> {
        let (rolled, mut derived) = match &trips.left {
            Some(Left { derived, .. }) => {
                let secret_cells = derived.iter().skip(self.preparation.lasting).cloned().collect();
                let rolled =
                    self.preparation.rollup.as_ref().map(|rollup| Chunk { secret_cells, ..rollup.frame(trips) });
                (rolled, derived.clone())
            }
            None => self.preparation.run(cx, Rows { reader, ..trips.into() }).await?,
        };
        let (rows, mut recapped) =
            (Rows { chunk: rolled.as_ref().unwrap_or(trips), reader, derived: &derived, kept: &[] }, Vec::new());
        for earlier in recap {
            (_, recapped) = sum_rows(cx, earlier, seed, Rows { kept: &recapped, ..rows }, false).await?;
            cx.prove().await?;
        }
        let kept = trips.left.as_ref().map_or(&recapped, |left| &left.kept);
        let is_result = self.distinct.is_none() && !self.preparation.shares_columns();
        let (sums, kept) = sum_rows(cx, &self.tallies, seed, Rows { kept, ..rows }, is_result).await?;
        let (counts, subtotals) = match (&self.distinct, rows.chunk.portion) {
            (Some((rollup, tallies)), Portion::Piece { .. }) => {
                (Shares::zeros(tallies.len), rollup.subtotals(cx, rows).await?)
            }
            _ => (self.count(cx, seed, rows).await?, Shares::default()),
        };
        derived.truncate(self.preparation.lasting);
        derived.extend(rolled.into_iter().flat_map(|it| it.secret_cells).filter(|_| self.preparation.lasting > 0));
        Ok(Summed { sums: Shares::concat([sums, counts]), left: Left { derived, kept, subtotals } })
    }

    /// The sums that count distinct drivers, if there are any.
    async fn count(&self, cx: &mut Context, seed: Digest, rows: Rows<'_>) -> Result<Shares, Halt> {
        let Some((rollup, tallies)) = &self.distinct else { return Ok(Shares::default()) };
        let drivers = rollup.run(cx, rows).await?;
        Ok(sum_rows(cx, tallies, seed, (&drivers).into(), false).await?.0)
    }
}
