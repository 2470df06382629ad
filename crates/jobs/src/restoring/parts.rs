//! The tasks that make one piece's parts. Their names have no job's, so jobs that read the same piece share them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_committee::{Context, Fallback, Halt, Input, Place, Program, Task, one_of_each};
use ledgerline_engine::{memory_to_decrypt, memory_to_split, split};
use ledgerline_query::Staged;
use ledgerline_seat::Seat;
use ledgerline_seat::archived::{Archived, Piece};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::BatchId;
use ledgerline_tasks::Pace;
use ledgerline_tasks::spill::{SpillStore, Stowed};
use tokio::task::JoinSet;

use crate::excuses::Excuses;
use crate::post::Post;
use crate::slot::Slot;

/// Members end a task at different times, and one that answers the next roll call before that is left out.
pub(super) const FOR_THE_OTHERS: Duration = Duration::from_millis(300);
/// Beyond the rank of every chunk, so that other jobs get memory first.
const RANKS: u64 = 1 << 63;

/// One of the things that are made of a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, borsh::BorshSerialize)]
pub(super) enum Part {
    /// Its packed rows, one element after another.
    Packed,
    /// The fields of one element, of its rows (table 0) or of its runs' headers (table 1), one field after another.
    Fields { table: usize, element: usize },
}

pub(super) type Made = Arc<Slot<Stowed<Shares>>>;

/// One piece, with its tasks open.
pub(super) struct Working {
    pub parts: BTreeMap<Part, Made>,
    _workers: JoinSet<()>,
}

/// Some retired uploads that a job reads, and the tasks of their pieces.
pub(crate) struct Restoration {
    pub(crate) archived: Arc<Archived>,
    pub(super) pieces: Vec<Arc<Working>>,
}

impl Part {
    pub fn all(seat: &Seat) -> impl Iterator<Item = Self> {
        let tables = seat.format.pack().staged.iter().enumerate();
        let elements = tables.flat_map(|(table, it)| it.elements.iter().enumerate().map(move |own| (table, own)));
        let fields = elements.filter(|(_, (_, fields))| !fields.is_empty());
        [Self::Packed].into_iter().chain(fields.map(|(table, (element, _))| Self::Fields { table, element }))
    }

    pub fn table(self) -> usize {
        if let Self::Fields { table, .. } = self { table } else { 0 }
    }

    /// About how many bytes an attempt at it holds.
    pub fn memory(self, seat: &Seat, piece: &Piece) -> usize {
        match self {
            Self::Packed => memory_to_decrypt(piece.rows.len(), piece.runs.len()),
            Self::Fields { table, element } => {
                memory_to_split(&seat.format.pack().staged[table], element) * piece.of(table).len()
            }
        }
    }
}

impl Restoration {
    pub(super) fn open(post: &Post, seat: &Arc<Seat>, archived: Arc<Archived>) -> Self {
        let (work, shelf) = (&post.work, &post.work.shelf);
        let open = |piece: &Piece, earlier: &BTreeMap<Part, Made>, number: usize| {
            let slot = |part| (part, earlier.get(&part).map_or_else(Slot::new, |made| made.again()));
            let (parts, mut workers) = (BTreeMap::from_iter(Part::all(seat).map(slot)), JoinSet::new());
            for (&part, made) in &parts {
                let name = Digest::of("restoring", &(post.partition, post.tenure, piece.name, part));
                let (network, committee) = (work.node.network().id_with_rules(), post.committee.clone());
                let program = MakePart {
                    seat: seat.clone(),
                    archived: archived.clone(),
                    piece: piece.clone(),
                    part,
                    packed: parts[&Part::Packed].clone(),
                    fallback: Fallback::default(),
                    excuses: post.excuses.clone(),
                    spill_store: shelf.spill_store.clone(),
                    memory: part.memory(seat, piece),
                    number,
                };
                let task = Task { network, work: name, committee, senders: None };
                let running = work.tasks.stand_by(task.into(), post.place, program);
                let (work, made, packed) = (work.clone(), made.clone(), parts[&Part::Packed].clone());
                let lacking = move || _ = (part != Part::Packed).then(|| packed.refill());
                let fill = async move { made.fill(&work, running, Pace::InTurn, lacking).await };
                workers.spawn(crate::contained(post.work.clone(), None, fill));
            }
            Working { parts, _workers: workers }
        };
        let working = |(number, piece): (usize, &Piece)| {
            shelf.working(((seat.tenure, piece.name), piece.rows.len()), |earlier| open(piece, earlier, number))
        };
        Self { pieces: archived.pieces().iter().enumerate().map(working).collect(), archived }
    }
}

impl Working {
    /// Whether this member has a part, or need not.
    pub fn has(&self, part: Part) -> bool {
        !self.parts[&part].is_empty() || self.parts[&part].is_excused()
    }

    /// Goes for those of some fields that it lacks, one after another. The headers' take next to no memory.
    pub async fn make(&self, parts: &[Part]) {
        if parts.iter().all(|&part| self.has(part)) {
            return;
        } else if !self.has(Part::Packed) {
            self.make_again(Part::Packed).await;
            tokio::time::sleep(FOR_THE_OTHERS).await;
        }
        let of_a_table = async |own: usize| {
            for &part in parts.iter().filter(|part| part.table() == own) {
                if !self.has(part) && !self.parts[&Part::Packed].is_empty() {
                    self.make_again(part).await;
                }
            }
        };
        join_all([0, 1].map(of_a_table)).await;
    }

    pub async fn make_again(&self, part: Part) {
        tokio::select! {
            biased;
            () = self.parts[&part].refill() => {}
            () = self.parts[&part].excused() => {}
        }
    }
}

/// The task of one part. Its input is the key table, or else the packed rows.
struct MakePart {
    seat: Arc<Seat>,
    archived: Arc<Archived>,
    piece: Piece,
    part: Part,
    packed: Made,
    fallback: Fallback,
    excuses: Arc<Excuses>,
    spill_store: Arc<SpillStore>,
    memory: usize,
    number: usize,
}

impl MakePart {
    fn table(&self) -> Option<(Input, BatchId)> {
        let id = self.seat.held_table(&self.seat.table_below(self.archived.below)?)?;
        Some((Input { slot: 0, name: id.name }, id))
    }

    fn fields(&self, table: usize, element: usize) -> (&Staged, Range<usize>) {
        let staged = &self.seat.format.pack().staged[table];
        (staged, staged.elements[element].clone())
    }

    fn len(&self) -> usize {
        match self.part {
            Part::Packed => self.seat.format.pack().bits.len() * self.piece.rows.len(),
            Part::Fields { table, element } => self.fields(table, element).1.len() * self.piece.of(table).len(),
        }
    }

    async fn compute(&self, cx: &mut Context) -> Result<Shares, Halt> {
        let &[input] = cx.inputs() else { return Err(Halt::Abstained) };
        let Part::Fields { table, element } = self.part else {
            let (_, id) = self.table().filter(|table| table.0 == input).ok_or(Halt::Abstained)?;
            let rows = std::slice::from_ref(&self.piece.rows);
            return Ok(Shares::concat(self.archived.restore(cx, (&self.seat, id), rows).await?));
        };
        let packed = self.packed.fetch(0, &input).ok_or(Halt::Abstained)?;
        let column = &packed[element * self.piece.rows.len()..][..self.piece.rows.len()];
        let headers = || self.archived.headers_of(&self.piece).into_iter().map(|row| column[row]).collect();
        split(cx, self.fields(table, element).0, element, if table == 0 { column.into() } else { headers() }).await
    }
}

impl Program for MakePart {
    type Output = Stowed<Shares>;

    fn holdings(&self) -> Vec<Input> {
        match self.part {
            Part::Packed => self.table().map(|table| table.0).into_iter().collect(),
            Part::Fields { .. } => self.packed.offers(0),
        }
    }

    /// Whoever is left out has it all done again, so it takes what most hold.
    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        (quorum..=offers.len()).rev().find_map(|holders| one_of_each(1, offers, holders))
    }

    fn fallback(&self) -> Option<&Fallback> {
        Some(&self.fallback).filter(|_| self.len() > 0)
    }

    fn excuses(&self, left_out: Place) -> bool {
        self.excuses.grant(left_out)
    }

    fn is_chunk(&self) -> bool {
        true
    }

    fn memory(&self) -> usize {
        self.memory
    }

    fn rank(&self) -> u64 {
        RANKS + self.number as u64
    }

    fn rotation(&self) -> Option<usize> {
        Some(self.number)
    }

    async fn run(&self, cx: &mut Context) -> Result<Self::Output, Halt> {
        if cx.is_idle() {
            return Ok(self.spill_store.stow(cx.await_result(self.len()).await?));
        }
        cx.allow_masks();
        let made = self.compute(cx).await?;
        Ok(self.spill_store.stow(cx.share_result(made).await?))
    }
}
