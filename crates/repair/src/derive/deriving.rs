//! The attempts that make one derived batch. Each works out one part of its [`Recipe`], and a last one puts those together and seals them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use ledgerline_committee::{Class, Context, Halt, Input, Place, Program, SealKey, one_of_each};
use ledgerline_ledger::Derivation;
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::BatchId;

use super::recipe::{Due, Recipe};
use crate::custody_of;
use crate::lock;
use ledgerline_seat::{Saved, Seat, Shape, Tenure};

/// A derived batch in the making.
pub(super) struct Deriving {
    seat: Arc<Seat>,
    due: Due,
    recipe: Recipe,
    /// Commits to all of the above.
    name: Digest,
    /// The batch without a sharing.
    unshared: Saved,
    parts: Vec<Part>,
}

#[derive(Default)]
struct Part {
    /// Each coordinator's last result, with its name.
    results: Mutex<BTreeMap<Place, (Digest, Arc<Shares>)>>,
}

impl Deriving {
    /// The seat must have read the records of the sources.
    pub(crate) fn new(seat: Arc<Seat>, due: Due) -> Self {
        let recipe = Recipe::new(&seat, &due);
        let unshared = seat.index().borrow().derived_from(due.batch(), due.sources());
        let name = Digest::of("derived batch", &(seat.tenure.partition, seat.tenure.number, &due, recipe.name()));
        Self { parts: (0..recipe.parts()).map(|_| Part::default()).collect(), seat, due, recipe, name, unshared }
    }

    pub(crate) fn parts(self: &Arc<Self>) -> impl Iterator<Item = Step> {
        (0..self.parts.len()).map(|index| Step { of: self.clone(), index })
    }

    pub(crate) fn sealing(self: &Arc<Self>) -> Step {
        Step { of: self.clone(), index: self.parts.len() }
    }

    /// Whether a step is a part of which this member has a result.
    pub(crate) fn has(&self, step: usize) -> bool {
        self.parts.get(step).is_some_and(|part| !lock(&part.results).is_empty())
    }

    pub(crate) fn keep(&self, part: usize, coordinator: Place, name: Digest, columns: Shares) {
        lock(&self.parts[part].results).insert(coordinator, (name, columns.into()));
    }

    /// What the log and the store are told of the sealing that has some name. It is not yet dated.
    pub(crate) fn result(&self, transcript: Digest) -> (Derivation, Saved) {
        let Tenure { partition, number: tenure } = self.seat.tenure;
        let (batch, sources, update) = (self.due.batch(), self.due.sources().clone(), self.due.update());
        let derivation = Derivation { partition, tenure, made_ms: 0, batch, sources, update, transcript };
        let saved = Saved { sharing: derivation.sharing(), ..self.unshared.clone() };
        (derivation, saved)
    }

    /// The current sharings of what a part reads, if the log takes this member to hold them. No seal is checked, so no other will do.
    fn held(&self, part: usize) -> Option<(Input, Vec<BatchId>)> {
        let (seat, current, index) = (&self.seat, self.seat.node.replica().current(), self.seat.index());
        let (retired, reads) = (seat.retired(), self.recipe.reads(part));
        let is_lost_pack = retired.sources(self.due.batch().number()).is_some();
        let batches = &if is_lost_pack { reads.clone() } else { retired.stored_for(reads) };
        let ids: Vec<_> = batches.iter().map(|it| index.borrow().get(it).map(Saved::id)).collect::<Option<_>>()?;
        // The log lists no holders of a summary that may not be handed on, nor of retired batches themselves.
        let is_held = match is_lost_pack || seat.can_remake(batches) {
            true => seat.sharings(batches).is_ok_and(|held| held == ids),
            false => custody_of(seat, &current)?.1.holders_of_all(batches).contains(seat.place),
        };
        is_held.then(|| (Input { slot: 0, name: Digest::of("sharings of a row group", &ids) }, ids))
    }

    async fn compute(&self, cx: &mut Context, part: usize) -> Result<Shares, Halt> {
        let (_, ids) = self.held(part).filter(|held| cx.inputs() == [held.0]).ok_or(Halt::Abstained)?;
        self.recipe.compute(cx, &self.seat, part, &ids).await
    }

    /// Gives the elements as the store has them: the columns, the seals and the key.
    async fn seal(&self, cx: &mut Context) -> Result<Shares, Halt> {
        let chosen = |(slot, part): (usize, &Part)| {
            let input = cx.inputs().get(slot).filter(|input| input.slot == slot)?;
            lock(&part.results).values().find(|result| result.0 == input.name).map(|result| result.1.clone())
        };
        let parts: Vec<_> = self.parts.iter().enumerate().map(chosen).collect::<Option<_>>().ok_or(Halt::Abstained)?;
        let (Shape { width, rows, .. }, columns) = (self.shape(), self.recipe.assemble(&parts));
        let by_row = Shares::from_iter((0..rows * width).map(|at| columns[at % width * rows + at / width]));
        let key = SealKey::generate(cx, width).await?;
        // After a split, a half may have none of a group's rows.
        let seals = if rows > 0 { cx.product(key.sealing(by_row.chunks(width).collect())).await? } else { by_row };
        Ok(Shares::concat([&columns[..], &seals[..], key.stored()]))
    }

    fn shape(&self) -> Shape {
        self.seat.shape(&self.unshared)
    }
}

/// One part, or after the last of those the sealing.
pub(super) struct Step {
    of: Arc<Deriving>,
    index: usize,
}

impl Step {
    /// Commits to all that it depends on.
    pub(crate) fn name(&self) -> Digest {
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
            return self.of.held(self.index).into_iter().map(|held| held.0).collect();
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
        let sealing = 3 * self.of.shape().stored_len() * size_of::<u64>();
        self.part().map_or(sealing, |_| self.of.recipe.memory(self.index))
    }

    async fn run(&self, cx: &mut Context) -> Result<Shares, Halt> {
        match self.part() {
            Some(_) => self.of.compute(cx, self.index).await,
            None => self.of.seal(cx).await,
        }
    }
}
