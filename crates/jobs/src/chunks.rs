//! Summing one chunk of a partition's version.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ledgerline_committee::{Context, Fallback, Halt, Input, Place, Program, one_of_each, one_of_each_and_extra};
use ledgerline_engine::{Chunk, Portion, Round, Summed, Wanted};
use ledgerline_ledger::{Seats, Snapshot};
use ledgerline_store::{BatchId, Error};

use super::crews::Crews;
use super::derived::DerivedBatches;
use super::disk_mask_pool::Allotment;
use super::excuses::Excuses;
use super::pieces::Pieces;
use super::restoring::Restored;
use super::slices::Slices;
use super::slot::Slot;
use ledgerline_seat::cuts::Term;
use ledgerline_seat::cuts::{Chains, Cut, Reader, Source};
use ledgerline_seat::{Seat, Tenure};
use ledgerline_tasks::spill::{SpillStore, Stowed};

/// For each chunk, the first of its long driver's pieces, or else itself.
pub(super) fn firsts(portions: impl Iterator<Item = Portion>) -> Arc<[usize]> {
    let mut firsts = Vec::new();
    for (at, portion) in portions.enumerate() {
        let pieces = portion.pieces(at);
        firsts.push(pieces.start);
        firsts[pieces.clone()].fill(pieces.start);
    }
    firsts.into()
}

/// The task of summing one chunk. Its first input is the sharings of the chunk's batches, named together, and then come any
/// pieces that it closes. Last is what the round before made of the chunk, and mask batches of masks, unless somebody lacks them.
#[derive(Clone)]
pub(super) struct SumChunk {
    pub(crate) seat: Arc<Seat>,
    pub(crate) round: Arc<Round>,
    pub(crate) cut: Arc<Cut>,
    pub(crate) pieces: Pieces,
    pub(crate) slices: Slices,
    /// If it has retired rows.
    pub(crate) restored: Option<Restored>,
    pub(crate) before: Arc<Slot<Stowed<Summed>>>,
    /// Whether attempts have failed on inputs that some lacked. Liars may be claiming what the round before left with too few honest members.
    pub(crate) is_doubted: Arc<AtomicBool>,
    pub(crate) masks: Allotment,
    pub(crate) excuses: Arc<Excuses>,
    pub(crate) crews: Arc<Crews>,
    pub(crate) fallback: Fallback,
    /// Those who lack its batches, or what the round before has kept.
    pub(crate) outsiders: Seats,
    pub(crate) spill_store: Arc<SpillStore>,
    pub(crate) memory: usize,
    /// The same, if it lacks what the round before left.
    pub(crate) memory_afresh: usize,
    /// By its job's position in the log, and then by its index.
    pub(crate) rank: u64,
    /// How many of the round's chunks keep the links busy.
    pub(crate) side_by_side: usize,
}

impl SumChunk {
    /// Waits until the log says that the committee has been given the chunk's batches. A round that went on without them would
    /// be found lacking again and again, and each time have all the rest summed anew.
    pub(crate) async fn handed_over(&self) {
        let (Tenure { partition, number }, batches) = (self.seat.tenure, &self.cut.batches);
        let has_them = |current: &Arc<Snapshot>| {
            let custody = current.state.partition(partition).ok()?.custody(number)?;
            (!custody.unshared().meets(batches)).then(|| current.clone())
        };
        self.seat.reach(&*self.seat.node.replica().until(has_them).await).await;
    }

    pub(crate) fn has_rows(&self) -> bool {
        self.held().is_some()
    }

    pub(crate) fn is_crew_only(&self) -> bool {
        self.fallback().is_some_and(|fallback| !fallback.is_taken())
    }

    /// What an attempt is expected to hold, but for unpacking. One member that lacks the round before has all the others begin afresh
    /// too, and they go no faster than it admits their attempts.
    pub(crate) fn memory_to_sum(&self) -> usize {
        let resumes = self.expects_to_resume();
        let spelling = self.restored.as_ref().map_or(0, |restored| restored.memory(&self.cut, resumes));
        spelling + if resumes { self.memory } else { self.memory_afresh }
    }

    pub(crate) fn expects_to_resume(&self) -> bool {
        let has_before = if self.is_crew_only() { !self.before.is_empty() } else { self.kept().next().is_some() };
        (has_before || self.before.is_excused()) && !self.is_doubted.load(Relaxed)
    }

    /// How many inputs it cannot do without.
    fn needed(&self) -> usize {
        1 + self.pieces.range.len()
    }

    /// What it can offer of the round before.
    fn kept(&self) -> impl Iterator<Item = Input> {
        self.before.offers(self.needed()).into_iter().filter(|result| self.crews.has_kept(result))
    }

    /// Chooses inputs, and with them what the round before left if `enough` hold that.
    fn choose_resuming_with(&self, enough: usize, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        // Of a piece that was summed again, the result that most hold is taken, so that whoever asked for it can join.
        let widest = if self.pieces.range.is_empty() { quorum } else { offers.len() };
        let without_before = || (quorum..=widest).rev().find_map(|it| one_of_each_and_extra(self.needed(), offers, it));
        let mut inputs = one_of_each(self.needed() + 1, offers, enough).or_else(without_before)?;
        inputs.retain(|input| input.slot <= self.needed());
        let resumes = inputs.len() > self.needed();
        if let Some(restored) = &self.restored {
            return restored.choose(inputs, resumes, offers, quorum);
        } else if resumes && self.round.derived_circuit(true).is_none() {
            return Some(inputs);
        }
        [self.derived(), DerivedBatches::default()].iter().find_map(|derived| {
            let inputs = inputs.iter().copied().chain(derived.offer()).collect();
            self.slices.choose(inputs, &self.lacking(derived, resumes), offers, quorum)
        })
    }

    /// The rows of a sliced chunk that need derived columns, and have none in some batches.
    fn lacking(&self, derived: &DerivedBatches, resumes: bool) -> Vec<usize> {
        if self.slices.is_empty() || self.round.derived_circuit(resumes).is_none() {
            return Vec::new();
        }
        derived.locate(&self.seat, &self.cut.batches, &self.cut.rows).lacking()
    }

    /// Those that are expected to. This blocks.
    pub(crate) fn rows_to_derive(&self) -> Vec<usize> {
        let logged = DerivedBatches::logged(&self.seat, &self.cut.batches, self.round.derived_sets());
        self.lacking(&logged, !self.before.is_empty() || self.before.is_excused())
    }

    pub(crate) fn held(&self) -> Option<(Input, Vec<BatchId>)> {
        self.cut.held(&self.seat)
    }

    fn derived(&self) -> DerivedBatches {
        let sets = if self.restored.is_none() { self.round.derived_sets() } else { &Default::default() };
        DerivedBatches::held(&self.seat, &self.cut.batches, sets)
    }

    async fn sum(
        &self,
        cx: &mut Context,
        (source, derived): (&Source, &DerivedBatches),
        before: Option<Arc<Summed>>,
        completed: impl FnOnce(Chunk) -> Chunk,
    ) -> Result<Summed, Halt> {
        let Cut { batches, rows, runs, first, .. } = &*self.cut;
        let located = self.cut.locate(&self.seat, source).map_err(|error| self.abstain(&error))?;
        let carried = match &self.cut.term {
            Term::Recent { of, chains, is_before } if before.is_none() || !self.round.resumes() => {
                let (Chains { cut, wanted, .. }, running) = (&**chains, &of.recent().running);
                let read =
                    cut.read(&self.seat, source, |trip, city| running.load(chains.lengths(), wanted, trip, city));
                Some((running.before(cx, &read.map_err(|error| self.abstain(&error))?, wanted).await?, *is_before))
            }
            _ => None,
        };
        let derived = derived.locate(&self.seat, batches, self.cut.archived.as_ref().map_or(rows, |it| &it.all));
        let trip = |stored: Reader, at| derived.read(at).unwrap_or_else(|| stored(at));
        let chunk = located.read(|stored, city| {
            self.round.chunk((*first, runs.clone()), before.as_deref(), derived.lacking(), |at| trip(stored, at), city)
        });
        drop(before);
        let chunk = completed(chunk.map_err(|error| self.abstain(&error))?);
        let chunk = carried.into_iter().fold(chunk, |chunk, (sums, is_before)| chunk.carrying(sums, is_before));
        let reader = |wanted: &Wanted| {
            located.read(|stored, city| wanted.read(|at| trip(stored, at), city)).map_err(|error| self.abstain(&error))
        };
        self.round.sum_chunk(cx, &chunk, &reader).await
    }

    pub(crate) fn abstain(&self, error: &Error) -> Halt {
        self.cut.abstain(&self.seat, error)
    }

    fn stow(&self, mut summed: Summed) -> Stowed<Summed> {
        summed.sums = self.cut.term.of(summed.sums);
        self.spill_store.stow(summed)
    }
}

impl Program for SumChunk {
    type Output = Stowed<Summed>;

    fn holdings(&self) -> Vec<Input> {
        let pieces = self.pieces.offers().into_iter().chain(self.masks.offers()).chain(self.derived().offer());
        self.held()
            .map(|held| held.0)
            .into_iter()
            .chain(pieces)
            .chain(self.slices.offers())
            .chain(self.restored.iter().flat_map(Restored::offers))
            .chain(self.kept())
            .collect()
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        // A coordinator that lacks what the round before made, and was not excused from it, must not leave itself out.
        let may_spare = (!self.before.is_empty() || self.before.is_excused()) && !self.is_doubted.load(Relaxed);
        let enough = if may_spare { self.excuses.enough(offers.len(), quorum) } else { offers.len() };
        let inputs = self.choose_resuming_with(enough, offers, quorum)?;
        Some(self.masks.choose(inputs, offers))
    }

    /// A piece's subtotals are for everybody. A lookup has no product to spare.
    fn fallback(&self) -> Option<&Fallback> {
        let is_plain = self.cut.portion == Portion::Whole
            && matches!(self.cut.term, Term::Added | Term::Tested(_) | Term::Figures { .. } | Term::Recent { .. });
        Some(&self.fallback).filter(|_| is_plain && self.round.suits_crew_only())
    }

    /// The crew of the round before goes on from what it has kept, if the coordinator was one of it.
    fn choose_for_crew(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        let enough = if self.kept().next().is_some() { quorum } else { offers.len() };
        let inputs = self.choose_resuming_with(enough, offers, quorum)?;
        Some(self.masks.choose_for_crew(inputs, offers, quorum))
    }

    fn excuses(&self, left_out: Place) -> bool {
        !matches!(self.cut.portion, Portion::Piece { .. }) && self.excuses.grant(left_out)
    }

    fn has_turn(&self, member: Place) -> bool {
        !self.outsiders.contains(member)
    }

    fn is_chunk(&self) -> bool {
        true
    }

    fn memory(&self) -> usize {
        self.memory_to_sum() + self.cut.unpacking.unwrap_or(0)
    }

    fn rank(&self) -> u64 {
        self.rank
    }

    /// It is the same in every round, so that a chunk keeps its crew.
    fn rotation(&self) -> Option<usize> {
        Some(self.rank as usize)
    }

    async fn run(&self, cx: &mut Context) -> Result<Self::Output, Halt> {
        if cx.is_idle() {
            self.masks.discard(cx.inputs());
            let summed = self.crews.follow(cx, &self.round, &self.cut.runs).await?;
            self.crews.note_keepers(cx, &self.round, self.rank);
            return Ok(self.stow(summed));
        }
        let (batches, ids) = self.held().ok_or(Halt::Abstained)?;
        let mut inputs = cx.inputs().to_vec();
        cx.allow_masks();
        cx.hurry(self.side_by_side);
        cx.bring(self.masks.take(&mut inputs).ok_or(Halt::Abstained)?);
        let derived = self.derived().chosen(&mut inputs).ok_or(Halt::Abstained)?;
        let resumes = inputs.iter().any(|input| input.slot == self.needed());
        let slices = self.slices.chosen(&mut inputs, &self.lacking(&derived, resumes)).ok_or(Halt::Abstained)?;
        let fields =
            self.restored.as_ref().map(|it| it.chosen(&self.seat, &mut inputs, resumes).ok_or(Halt::Abstained));
        let fields = fields.transpose()?;
        if inputs.first() != Some(&batches) {
            return Err(Halt::Abstained);
        }
        if let Term::LookedUp(lookup) = &self.cut.term {
            let sums = lookup.sums(ids.iter().map(|&id| self.seat.page(id))).map_err(|error| self.abstain(&error))?;
            return Ok(self.stow(Summed::from_vectors(0, vec![sums])));
        }
        let (pieces, len) = (inputs.get(1..self.needed()), self.round.subtotals(self.cut.runs.len()));
        let subtotals = pieces.and_then(|inputs| self.pieces.chosen(inputs, len)).ok_or(Halt::Abstained)?;
        let before = match &inputs[self.needed()..] {
            [] => None,
            [before] if self.crews.has_kept(before) => {
                Some(self.before.fetch(self.needed(), before).ok_or(Halt::Abstained)?)
            }
            _ => return Err(Halt::Abstained),
        };
        let (rank, members) = (self.rank, cx.members());
        tracing::debug!(rank, batches = ?self.cut.batches, ?members, resumes, "summing a chunk");
        if let Some(cause) = self.fallback.cause().filter(|_| !cx.is_crew_only()) {
            tracing::info!(rank, ?cause, "summing a chunk that has fallen back");
        }
        let figures = match (&self.cut.term, before.as_ref().and_then(|it| it.columns())) {
            (Term::Changed { change, .. }, Some(kept)) => Some((change, kept.clone())),
            (Term::Changed { change, is_before, .. }, None) => {
                Some((change, change.work_out(cx, &self.seat, &ids, *is_before).await?))
            }
            _ => None,
        };
        let source = match self.restored.as_ref().zip(fields) {
            _ if let Some((change, figures)) = &figures => change.source(&self.seat, figures),
            Some((restored, fields)) => restored.source(cx, (&self.seat, &self.cut), &ids, (fields, resumes)).await?,
            None => Source::open(cx, (&self.seat, &self.cut), &ids, || self.round.reads(resumes)).await?,
        };
        let completed = |chunk: Chunk| chunk.being(self.cut.portion, subtotals).given(&self.round, slices);
        let mut summed = self.sum(cx, (&source, &derived), before, completed).await?;
        if let Some((_, figures)) = figures {
            summed = summed.with_columns(figures);
        } else if let Term::Subtracted = self.cut.term {
            summed.sums = self.round.without_stripes(cx, summed.sums).await?;
        }
        let summed = self.round.share(cx, summed).await?;
        self.crews.note_keepers(cx, &self.round, self.rank);
        Ok(self.stow(summed))
    }
}
