//! The attempts that make one derived batch. Each *part* works the columns out for some of its rows, and a last one seals them all.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use ledgerline_committee::{Class, Context, Halt, Input, Place, Program, SealKey, one_of_each};
use ledgerline_engine::DerivedCircuit;
use ledgerline_ledger::{Derivation, Derived, Kind, Ranges};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::{BatchId, Error};

use super::custody_of;
use crate::lock;
use crate::seat::{Saved, Seat, TRIPS, Tenure};

/// A derived batch in the making.
pub(super) struct Deriving {
    seat: Arc<Seat>,
    batch: Derived,
    sources: Ranges,
    circuit: DerivedCircuit,
    /// Commits to all of the above.
    name: Digest,
    parts: Vec<Part>,
}

struct Part {
    rows: Range<usize>,
    /// Each conductor's last result, with its name: one column after another.
    results: Mutex<BTreeMap<Place, (Digest, Arc<Shares>)>>,
}

impl Deriving {
    /// The seat must have read the records of the `sources`.
    pub fn new(seat: Arc<Seat>, batch: Derived, sources: Ranges) -> Self {
        let Kind::Columns(set) = batch.kind else { unreachable!("only columns are ever due") };
        let circuit = DerivedCircuit::new(&seat.format, seat.format.derived().of_set(set));
        let rows = seat.index().borrow().derived_from(batch, &sources).rows();
        let count = rows.div_ceil(circuit.most_rows());
        let part = |at| Part { rows: rows * at / count..rows * (at + 1) / count, results: Mutex::default() };
        let name = Digest::of("derived batch", &(seat.tenure.partition, seat.tenure.number, batch, &sources, &circuit));
        Self { seat, batch, sources, circuit, name, parts: (0..count).map(part).collect() }
    }

    /// Each part, and then the sealing.
    pub fn steps(self: &Arc<Self>) -> impl Iterator<Item = Step> {
        (0..=self.parts.len()).map(|index| Step { of: self.clone(), index })
    }

    /// Whether a step is a part of which this member has a result.
    pub fn has(&self, step: usize) -> bool {
        self.parts.get(step).is_some_and(|part| !lock(&part.results).is_empty())
    }

    pub fn keep(&self, part: usize, conductor: Place, name: Digest, columns: Shares) {
        lock(&self.parts[part].results).insert(conductor, (name, columns.into()));
    }

    /// What the log and the store are told of the sealing that has some name. It is not yet dated.
    pub fn result(&self, transcript: Digest) -> (Derivation, Saved) {
        let (Tenure { partition, number: tenure }, sources) = (self.seat.tenure, self.sources.clone());
        let derivation = Derivation { partition, tenure, made_ms: 0, batch: self.batch, sources, transcript };
        let unshared = self.seat.index().borrow().derived_from(self.batch, &self.sources);
        let saved = Saved { sharing: derivation.sharing(), ..unshared };
        (derivation, saved)
    }

    /// The current sharings of the sources, if the log takes this member to hold them. No seal is checked, so no other will do.
    fn held(&self) -> Option<(Input, Vec<BatchId>)> {
        let (seat, current, index) = (&self.seat, self.seat.node.replica().current(), self.seat.index());
        custody_of(seat, &current)?.1.holders_of_all(&self.sources).contains(seat.place).then_some(())?;
        let ids: Vec<_> = self.sources.iter().map(|it| index.borrow().get(it).map(Saved::id)).collect::<Option<_>>()?;
        Some((Input { slot: 0, name: Digest::of("sharings of a row group", &ids) }, ids))
    }

    async fn compute(&self, cx: &mut Context, rows: Range<usize>) -> Result<Shares, Halt> {
        let (_, ids) = self.held().filter(|held| cx.inputs() == [held.0]).ok_or(Halt::Abstained)?;
        let read = || -> Result<_, Error> {
            let trips = self.seat.store.snapshot(&ids)?.select(TRIPS, rows.clone())?;
            let mut columns = trips.columns();
            self.circuit.chunk(rows.len(), |column| Ok(columns.read(column)?.into()))
        };
        let chunk = read().inspect_err(|_| self.seat.doubt()).map_err(|_| Halt::Abstained)?;
        Ok(Shares::concat(self.circuit.run(cx, &chunk).await?.iter().map(|column| &column[..])))
    }

    /// Gives the elements as the store has them: the columns, the seals and the key.
    async fn seal(&self, cx: &mut Context) -> Result<Shares, Halt> {
        let chosen = |(slot, part): (usize, &Part)| {
            let input = cx.inputs().get(slot).filter(|input| input.slot == slot)?;
            lock(&part.results).values().find(|result| result.0 == input.name).map(|result| result.1.clone())
        };
        let parts: Vec<_> = self.parts.iter().enumerate().map(chosen).collect::<Option<_>>().ok_or(Halt::Abstained)?;
        let (width, rows) = (self.width(), self.rows());
        let column = |at: usize| parts.iter().map(move |part| &part[at * part.len() / width..][..part.len() / width]);
        let columns = Shares::concat((0..width).flat_map(column));
        let by_row = Shares::from_iter((0..rows * width).map(|at| columns[at % width * rows + at / width]));
        let key = SealKey::generate(cx, width).await?;
        // After a split, a half may have none of a group's rows.
        let seals = if rows > 0 { cx.product(key.sealing(by_row.chunks(width).collect())).await? } else { by_row };
        Ok(Shares::concat([&columns[..], &seals[..], key.stored()]))
    }

    fn rows(&self) -> usize {
        self.parts.last().map_or(0, |last| last.rows.end)
    }

    fn width(&self) -> usize {
        self.circuit.width()
    }
}

/// One part, or after the last of those the sealing.
pub(super) struct Step {
    of: Arc<Deriving>,
    index: usize,
}

impl Step {
    /// Commits to all that it depends on.
    pub fn name(&self) -> Digest {
        Digest::of("step of a derived batch", &(self.of.name, self.index, self.of.parts.len()))
    }

    fn part(&self) -> Option<&Part> {
        self.of.parts.get(self.index)
    }
}

impl Program for Step {
    type Output = Shares;

    fn holdings(&self) -> Vec<Input> {
        if self.part().is_some() {
            return self.of.held().into_iter().map(|held| held.0).collect();
        }
        let offers = |(slot, part): (usize, &Part)| {
            Vec::from_iter(lock(&part.results).values().map(|&(name, _)| Input { slot, name }))
        };
        self.of.parts.iter().enumerate().flat_map(offers).collect()
    }

    /// Whoever is left out has to be topped up, so it takes what most hold.
    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        let slots = if self.part().is_some() { 1 } else { self.of.parts.len() };
        (quorum..=offers.len()).rev().find_map(|holders| one_of_each(slots, offers, holders))
    }

    fn class(&self) -> Class {
        Class::Background
    }

    fn wants_everybody(&self) -> bool {
        true
    }

    /// The sealing has the batch three times over: by column, by row, and as it is stored.
    fn memory(&self) -> usize {
        let sealing = 3 * self.of.rows() * (self.of.width() + 1) * size_of::<u64>();
        self.part().map_or(sealing, |part| self.of.circuit.memory(part.rows.len()))
    }

    async fn run(&self, cx: &mut Context) -> Result<Shares, Halt> {
        match self.part() {
            Some(part) => self.of.compute(cx, part.rows.clone()).await,
            None => self.of.seal(cx).await,
        }
    }
}
