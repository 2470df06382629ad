//! The attempts that make one derived batch. Each works out one part of its [`Recipe`], and a last one puts those together and seals them.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_committee::{Class, Context, Halt, Input, Place, Program, Scheduler, SealKey, one_of_each};
use ledgerline_ledger::archive::Draft;
use ledgerline_ledger::{Derivation, Derived};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::BatchId;

use super::recipe::{Due, Recipe};
use super::results::{Made, Results, Shared};
use crate::archiving::Outline;
use crate::{blocking, custody_of};
use ledgerline_seat::{Saved, Seat, Shape, Tenure};

/// The numbers of saved batches.
const SAVED: Range<u64> = 0..Derived::SERIES;

/// A derived batch in the making.
pub(super) struct Deriving {
    seat: Arc<Seat>,
    due: Due,
    recipe: Recipe,
    /// Commits to all of the above.
    name: Digest,
    /// The batch without a sharing.
    unshared: Saved,
    parts: Vec<Arc<Results>>,
    /// How many of those are stages, which only other parts read.
    pub(crate) stages: usize,
}

impl Deriving {
    /// The seat must have read the records of the sources.
    pub(crate) async fn new(seat: Arc<Seat>, due: Due, scheduler: &Scheduler, shared: &Shared) -> Self {
        let recipe = Recipe::prepare(seat.clone(), due.clone(), scheduler, &shared.fetched).await;
        let unshared = match recipe.table() {
            Some(table) => Saved::table(due.batch().number(), table.keys()),
            None => seat.index().borrow().derived_from(due.batch(), due.sources()),
        };
        let name = Digest::of("derived batch", &(seat.tenure.partition, seat.tenure.number, &due, recipe.name()));
        let mut parts = if let Recipe::Page(page) = &recipe { shared.stages(&page.stages()) } else { Vec::new() };
        let stages = parts.len();
        parts.resize_with(recipe.parts(), Arc::default);
        Self { seat, due, recipe, name, unshared, parts, stages }
    }

    /// The batch's, among its partition's.
    pub(crate) fn number(&self) -> u64 {
        self.unshared.number
    }

    /// The number of the sealing among its steps. The parts come before it.
    pub(crate) fn sealing(&self) -> usize {
        self.parts.len()
    }

    pub(crate) fn step(self: &Arc<Self>, index: usize) -> Step {
        Step { of: self.clone(), index }
    }

    /// The parts whose results a step takes.
    pub(crate) fn needs(&self, step: usize) -> Vec<usize> {
        if step == self.sealing() { (self.stages..step).collect() } else { self.recipe.needs(step).into() }
    }

    /// Whether a step is a part of which this member has a result.
    pub(crate) fn has(&self, step: usize) -> bool {
        self.parts.get(step).is_some_and(|part| part.any().is_some())
    }

    /// Whether this member has a result of each part, or holds what that reads.
    pub(crate) async fn may_have_every_part(self: &Arc<Self>) -> bool {
        let own = self.clone();
        blocking(move || (0..own.sealing()).all(|part| own.has(part) || own.held(part).is_some())).await
    }

    pub(crate) async fn keep(&self, part: usize, coordinator: Place, name: Digest, columns: Shares) {
        // Every attempt opens the same ciphertext, so any result will do.
        let is_public = self.recipe.table().is_some() && part > 0;
        let (coordinator, name) = if is_public { Default::default() } else { (coordinator, name) };
        let results = self.parts[part].clone();
        let keep = move || results.keep(coordinator, name, columns);
        if part < self.stages { blocking(keep).await } else { keep() }
    }

    /// Builds a key table's object, once this member has every part. That takes too long for an attempt.
    pub(crate) async fn conclude(self: &Arc<Self>, scheduler: &Scheduler) -> Option<()> {
        let _memory = scheduler.admit(Class::Background, self.recipe.table()?.memory_to_conclude()?).await;
        let any = |part: &Arc<Results>| part.any()?.fetch().ok();
        let (parts, own) = (self.parts.iter().map(any).collect::<Option<Vec<_>>>()?, self.clone());
        blocking(move || own.recipe.table().map(|table| table.conclude(&own.seat, &parts))).await
    }

    /// If it is a key table, what the log and the store are told of it besides.
    pub(crate) fn outline(&self) -> Option<Arc<Outline>> {
        self.recipe.table()?.outline()
    }

    /// What the log and the store are told of the sealing that has some name. It is not yet dated.
    pub(crate) fn result(&self, name: Digest) -> (Derivation, Saved) {
        let transcript = self.outline().map_or(name, |it| Draft::transcript(name, it.from, &it.table));
        let Tenure { partition, number: tenure } = self.seat.tenure;
        let (batch, sources, update) = (self.due.batch(), self.due.sources().clone(), self.due.update(&self.recipe));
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
        // The log lists no holders of retired batches themselves, and a derived batch may be held without its knowing.
        let unlisted = if is_lost_pack { batches.clone() } else { retired.stood_for(batches).without(&SAVED.into()) };
        let is_held = seat
            .sharings(&unlisted)
            .is_ok_and(|held| held.iter().eq(ids.iter().filter(|id| unlisted.contains(id.sequence))))
            && custody_of(seat, &current)?.1.holders_of_all(&batches.without(&unlisted)).contains(seat.place);
        is_held.then(|| (Input { slot: 0, name: Digest::of("sharings of a row group", &ids) }, ids))
    }

    /// The results that some inputs name of the parts that a step needs. Their slots begin at `first`.
    fn chosen(&self, step: usize, inputs: &[Input], first: usize) -> Option<Vec<Arc<Made>>> {
        let chosen =
            |(slot, part): (usize, usize)| self.parts[part].named(inputs.get(slot).filter(|it| it.slot == slot)?.name);
        (first..).zip(self.needs(step)).map(chosen).collect()
    }

    async fn compute(&self, cx: &mut Context, part: usize) -> Result<Shares, Halt> {
        let given =
            self.chosen(part, cx.inputs(), 1).filter(|it| cx.inputs().len() == 1 + it.len()).ok_or(Halt::Abstained)?;
        let (_, ids) = self.held(part).filter(|held| cx.inputs()[0] == held.0).ok_or(Halt::Abstained)?;
        self.recipe.compute(cx, &self.seat, part, (&ids, &given)).await
    }

    /// Gives the elements as the store has them: the columns, the seals and the key.
    async fn seal(&self, cx: &mut Context) -> Result<Shares, Halt> {
        self.recipe.table().map(|table| table.outline().ok_or(Halt::Abstained)).transpose()?;
        let parts = self.chosen(self.sealing(), cx.inputs(), 0).ok_or(Halt::Abstained)?;
        let parts: Vec<_> = parts.iter().map(|made| made.fetch()).collect::<Result<_, _>>()?;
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

    /// A part's first input is the batches that it reads.
    fn is_part(&self) -> bool {
        self.index < self.of.sealing()
    }
}

impl Program for Step {
    type Output = Shares;

    fn holdings(&self) -> Vec<Input> {
        if !self.is_part() && self.of.recipe.table().is_some_and(|table| table.outline().is_none()) {
            return Vec::new();
        }
        let batches = self.is_part().then(|| self.of.held(self.index)).flatten().map(|held| held.0);
        let needs = (usize::from(self.is_part())..).zip(self.of.needs(self.index));
        batches.into_iter().chain(needs.flat_map(|(slot, part)| self.of.parts[part].offers(slot))).collect()
    }

    /// Whoever is left out has to be topped up, so it takes what most hold.
    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        let slots = usize::from(self.is_part()) + self.of.needs(self.index).len();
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
        if self.is_part() { self.of.recipe.memory(self.index) } else { sealing }
    }

    async fn run(&self, cx: &mut Context) -> Result<Shares, Halt> {
        if self.is_part() { self.of.compute(cx, self.index).await } else { self.of.seal(cx).await }
    }
}
