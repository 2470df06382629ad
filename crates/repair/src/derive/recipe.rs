//! How each kind of derived batch is cut into parts, worked out, and put together.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_committee::{Context, Halt, Scheduler};
use ledgerline_engine::DerivedCircuit;
use ledgerline_ledger::{Derived, Kind, Partition, Ranges, Update};
use ledgerline_query::Rate;
use ledgerline_seat::{NextPage, Seat, TRIPS};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::BatchId;

use super::figuring::Figuring;
use super::packing::Packing;
use super::read;
use super::results::Made;
use super::summarising::{Fetched, Summarising};
use crate::archiving::{TableDue, Tabling};
use crate::blocking;

/// A derived batch that is due.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub(super) enum Due {
    /// With the saved batches of its row group.
    OfRowGroup(Derived, Ranges),
    /// Running figures, with the same, and with the batches that may have their drivers' earlier logbooks.
    Figures(Rate, u32, [Ranges; 2]),
    Page(Box<NextPage>),
    Table(Box<TableDue>),
}

impl Due {
    pub(crate) fn of_row_group(partition: &Partition, batch: Derived, sources: Ranges) -> Self {
        let Kind::Figures(rate) = batch.kind else { return Self::OfRowGroup(batch, sources) };
        let earlier = Ranges::from(partition.unkept().count()..sources.as_slice().last().map_or(0, |last| last.end));
        Self::Figures(
            rate,
            batch.index,
            [sources, earlier.without(&partition.lost).without(partition.retired.batches())],
        )
    }

    pub(crate) fn batch(&self) -> Derived {
        match self {
            Self::OfRowGroup(batch, _) => *batch,
            Self::Figures(rate, group, _) => Derived::figures(*rate, *group),
            Self::Page(page) => page.to.page(page.to.pages),
            Self::Table(table) => table.batch(),
        }
    }

    pub(crate) fn sources(&self) -> &Ranges {
        match self {
            Self::OfRowGroup(_, sources) | Self::Figures(.., [sources, _]) => sources,
            Self::Page(page) => &page.to.batches,
            Self::Table(table) => &table.sources,
        }
    }

    pub(crate) fn update(&self, recipe: &Recipe) -> Option<Update> {
        let (Self::Page(page), Recipe::Page(recipe)) = (self, recipe) else { return None };
        let NextPage { from, to, .. } = &**page;
        Some(Update {
            from: from.as_ref().map(|from| from.generation),
            exclusions: to.exclusions,
            goes_on: recipe.goes_on,
        })
    }
}

pub(super) enum Recipe {
    Columns(Box<Columns>),
    Page(Box<Summarising>),
    Pack(Packing),
    Table(Tabling),
    Figures(Box<Figuring>),
}

/// Each part works the columns out for some rows.
pub(super) struct Columns {
    sources: Ranges,
    circuit: DerivedCircuit,
    parts: Vec<Range<usize>>,
}

impl Columns {
    fn new(seat: &Seat, batch: Derived, sources: Ranges) -> Self {
        let Kind::Columns(set) = batch.kind else { unreachable!("a pack has a recipe of its own") };
        let circuit = DerivedCircuit::new(&seat.format, seat.format.derived().of_set(set));
        let rows = seat.index().borrow().derived_from(batch, &sources).rows();
        let count = rows.div_ceil(circuit.most_rows());
        Self { sources, circuit, parts: (0..count).map(|at| rows * at / count..rows * (at + 1) / count).collect() }
    }

    async fn compute(&self, cx: &mut Context, seat: &Seat, part: usize, ids: &[BatchId]) -> Result<Shares, Halt> {
        let chunk = read(seat, || {
            let trips = seat.store.snapshot(ids)?.select(TRIPS, self.parts[part].clone())?;
            let mut columns = trips.columns();
            self.circuit.chunk(self.parts[part].len(), |column| Ok(columns.read(column)?.into()))
        })?;
        Ok(Shares::concat(self.circuit.run(cx, &chunk).await?.iter().map(|column| &column[..])))
    }
}

impl Recipe {
    /// The seat must have read the records of the sources.
    pub(crate) async fn prepare(seat: Arc<Seat>, due: Due, scheduler: &Scheduler, fetched: &Fetched) -> Self {
        match due {
            Due::Table(table) => Self::Table(Tabling::prepare(&seat, &table, scheduler).await),
            Due::Page(page) => Self::Page(Summarising::prepare(seat, *page, fetched).await.into()),
            due => blocking(move || Self::new(&seat, &due)).await,
        }
    }

    fn new(seat: &Seat, due: &Due) -> Self {
        match due {
            Due::Table(_) | Due::Page(_) => unreachable!("their recipes may have to wait for other nodes"),
            Due::OfRowGroup(Derived { kind: Kind::Pack, .. }, sources) => Self::Pack(Packing::new(seat, sources)),
            Due::Figures(rate, _, [sources, readable]) => {
                Self::Figures(Figuring::new(seat, *rate, sources, readable).into())
            }
            Due::OfRowGroup(batch, sources) => Self::Columns(Columns::new(seat, *batch, sources.clone()).into()),
        }
    }

    /// Commits to what its parts compute.
    pub(crate) fn name(&self) -> Digest {
        match self {
            Self::Columns(it) => Digest::of("circuit of derived columns", &it.circuit),
            Self::Page(it) => it.name(),
            Self::Pack(it) => it.name(),
            Self::Table(it) => it.name(),
            Self::Figures(it) => it.name(),
        }
    }

    pub(crate) fn parts(&self) -> usize {
        match self {
            Self::Columns(it) => it.parts.len(),
            Self::Page(it) => it.parts.len(),
            Self::Pack(it) => it.cuts.len(),
            Self::Table(it) => it.parts(),
            Self::Figures(it) => it.parts.len(),
        }
    }

    /// The earlier parts whose results a part takes.
    pub(crate) fn needs(&self, part: usize) -> &[usize] {
        if let Self::Page(it) = self { &it.parts[part].needs } else { &[] }
    }

    /// The batches that a part reads.
    pub(crate) fn reads(&self, part: usize) -> &Ranges {
        match self {
            Self::Columns(it) => &it.sources,
            Self::Page(it) => &it.parts[part].reads,
            Self::Pack(it) => &it.cuts[part].batches,
            Self::Table(it) => it.reads(part),
            Self::Figures(it) => &it.parts[part].chains.cut.batches,
        }
    }

    /// About how many bytes an attempt at a part holds.
    pub(crate) fn memory(&self, part: usize) -> usize {
        match self {
            Self::Columns(it) => it.circuit.memory(it.parts[part].len()),
            Self::Page(it) => it.memory(part),
            Self::Pack(it) => it.memory(part),
            Self::Table(it) => it.memory(part),
            Self::Figures(it) => it.memory(part),
        }
    }

    /// Works a part out from these sharings of what it reads, and results of what it needs.
    pub(crate) async fn compute(
        &self,
        cx: &mut Context,
        seat: &Seat,
        part: usize,
        (ids, given): (&[BatchId], &[Arc<Made>]),
    ) -> Result<Shares, Halt> {
        match self {
            Self::Columns(it) => it.compute(cx, seat, part, ids).await,
            Self::Page(it) => it.compute(cx, (seat, part), ids, given).await,
            Self::Pack(it) => it.compute(cx, seat, part, ids).await,
            Self::Table(it) => it.compute(cx, seat, part, ids).await,
            Self::Figures(it) => it.compute(cx, seat, part, ids).await,
        }
    }

    /// If it is a key table's.
    pub(crate) fn table(&self) -> Option<&Tabling> {
        if let Self::Table(it) = self { Some(it) } else { None }
    }

    /// The batch's columns, one after another, from a result of each part that is no stage.
    pub(crate) fn assemble(&self, parts: &[Arc<Shares>]) -> Shares {
        match self {
            Self::Columns(it) => {
                let width = it.circuit.width();
                let column = |at| parts.iter().map(move |part| &part[at * part.len() / width..][..part.len() / width]);
                Shares::concat((0..width).flat_map(column))
            }
            Self::Page(it) => parts.iter().fold(Shares::zeros(it.page.elements()), |page, part| page + &**part),
            Self::Pack(it) => it.assemble(parts),
            Self::Table(_) => Tabling::assemble(parts),
            Self::Figures(it) => it.assemble(parts),
        }
    }
}
