//! Restoring an object as a job would, and comparing it with the packs that it was made of. All that is opened is whether they differ.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use futures::future::select_all;
use ledgerline_committee::{Class, Context, Halt, Input, Program, PublicKey, Task, one_of_each};
use ledgerline_engine::are_zeros;
use ledgerline_ledger::{Position, Ranges};
use ledgerline_query::PackFormat;
use ledgerline_seat::archived::{Archived, Sought, Unread};
use ledgerline_seat::{Seat, TRIPS};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::{BatchId, Error};
use ledgerline_tasks::{Report, Tasks};

use super::due::Due;
use crate::{blocking, custody_of};

/// How many of an object's pieces a member works towards at once.
const AT_ONCE: usize = 2;
/// What a member of the crew holds for each row that it restores.
const BYTES_A_ROW: usize = 7 << 10;

/// An object that has been fetched from the slots.
pub(super) struct Comparison {
    seat: Arc<Seat>,
    due: Due,
    archived: Arc<Archived>,
    /// For each of its uploads that is in one of the packs: its rows, the pack's place among those, and its first row there.
    places: Vec<(Range<usize>, usize, usize)>,
}

/// An upload that the window has: its position, its runs, and where it is packed.
type Held = (Position, Vec<u32>, Option<(usize, usize)>);

impl Comparison {
    /// It is `None` unless the object lists just the uploads that the window has. The seat must have read their records.
    pub async fn fetch(seat: &Arc<Seat>, due: &Due) -> Result<Option<Self>, Unread> {
        let (below, hashes) = (due.object.scope.batches.end, 0..=u64::MAX);
        let sought = Sought { batches: due.batches.clone(), ..Sought::saved_at(below, Ranges::default(), hashes) };
        let (archived, seat, due) =
            (seat.archived_by(&due.table, &sought, usize::MAX).await?, seat.clone(), due.clone());
        Ok(blocking(move || Self::new(seat, due, archived)).await)
    }

    fn new(seat: Arc<Seat>, due: Due, archived: Arc<Archived>) -> Option<Self> {
        let (mut held, mut places) = (uploads(&seat, &due), Vec::new());
        for found in archived.uploads() {
            let (saved, runs, packed) = held.remove(&(found.batch, found.driver))?;
            (saved == found.saved && runs[..] == found.runs[..]).then_some(())?;
            places.extend(packed.map(|(pack, first)| (found.rows(), pack, first)));
        }
        held.is_empty().then_some(Self { seat, due, archived, places })
    }

    /// Takes part in comparing each piece, for ever, since a fellow may have been left out of one. It says once whether all are equal.
    pub async fn run(self, tasks: &Arc<Tasks>, conclude: impl FnOnce(bool)) {
        let (of, mut conclude) = (Arc::new(self), Some(conclude));
        let stand_by = |index| {
            let (piece, seat) = (Piece { of: of.clone(), index }, &of.seat);
            let (network, committee) = (seat.node.network().id_with_rules(), seat.committee.clone());
            tasks.stand_by(Task { network, work: piece.name(), committee, senders: None }.into(), seat.place, piece)
        };
        let mut workers = Vec::from_iter((0..of.archived.pieces().len()).map(stand_by));
        let (mut results, mut begun) = (vec![None; workers.len()], 0);
        loop {
            if results.contains(&Some(false)) || !results.contains(&None) {
                conclude.take().into_iter().for_each(|conclude| conclude(!results.contains(&Some(false))));
            }
            for index in (0..workers.len()).filter(|&index| results[index].is_none()).take(AT_ONCE) {
                if index >= begun {
                    workers[index].coordinate();
                    begun = index + 1;
                }
            }
            if workers.is_empty() {
                return std::future::pending().await;
            }
            let (report, index, _) = select_all(workers.iter_mut().map(|worker| Box::pin(worker.next()))).await;
            if let Report::Done { output, .. } = report {
                results[index] = Some(output);
            }
        }
    }

    /// The current sharings of the packs and then of the table, if the log takes this member to hold them.
    fn held(&self) -> Option<(Input, Vec<BatchId>)> {
        let (seat, current, index) = (&self.seat, self.seat.node.replica().current(), self.seat.index());
        let own = custody_of(seat, &current)?.1;
        let id =
            |number| own.holders_of(number).contains(seat.place).then(|| Some(index.borrow().get(number)?.id()))?;
        let numbers = self.due.packs.iter().map(|pack| pack.0).chain([self.due.table.number()]);
        let ids: Vec<_> = numbers.map(id).collect::<Option<_>>()?;
        Some((Input { slot: 0, name: Digest::of("sharings of an object's packs", &ids) }, ids))
    }

    /// What some restored rows exceed their packed ones by, given a column for each of their elements. This blocks.
    fn differences(&self, rows: &Range<usize>, restored: &[Shares], packs: &[BatchId]) -> Result<Shares, Error> {
        let mut differences = Vec::with_capacity(rows.len() * restored.len());
        for (place, &id) in packs.iter().enumerate() {
            let pack = self.seat.store.snapshot(&[id])?;
            let (columns, height) = (pack.elements()?, pack.rows(TRIPS));
            for (own, _, first) in self.places.iter().filter(|it| it.1 == place) {
                for row in own.start.max(rows.start)..own.end.min(rows.end) {
                    let packed = first + row - own.start;
                    let (sealed, trip) = (packed / PackFormat::TRIPS_A_SEAL, packed % PackFormat::TRIPS_A_SEAL);
                    (sealed < height).then_some(()).ok_or(Error::Damaged(id))?;
                    let element = |at: usize| columns[(trip * restored.len() + at) * height + sealed];
                    differences.extend((0..restored.len()).map(|at| restored[at][row - rows.start] - element(at)));
                }
            }
        }
        Ok(differences.into())
    }
}

/// The uploads with trips that this committee has in an object's batches, by their batches and drivers.
fn uploads(seat: &Seat, due: &Due) -> HashMap<(u64, PublicKey), Held> {
    let (current, index, mut all) = (seat.node.replica().current(), seat.index(), HashMap::new());
    let (index, mut next_rows) = (index.borrow(), vec![0; due.packs.len()]);
    let kept = due.batches.without(&(0..index.start()).into());
    for saved in kept.iter().filter_map(|number| index.get(number)) {
        let pack = due.packs.iter().position(|(_, sources)| sources.contains(saved.number));
        for runs in saved.runs.chunk_by(|a, b| a.0 == b.0) {
            let (driver, lengths) = (runs[0].0, Vec::from_iter(runs.iter().map(|run| run.1 as u32)));
            let packed = pack.map(|pack| (pack, next_rows[pack]));
            pack.into_iter().for_each(|pack| next_rows[pack] += runs.iter().map(|run| run.1).sum::<usize>());
            if !current.state.exclusions().is_erased(seat.tenure.number, &driver, saved.position) {
                all.insert((saved.number, driver), (saved.position, lengths, packed));
            }
        }
    }
    all
}

/// The comparison of one piece.
struct Piece {
    of: Arc<Comparison>,
    index: usize,
}

impl Piece {
    /// Commits to all that it depends on.
    fn name(&self) -> Digest {
        let Comparison { seat, due, archived, .. } = &*self.of;
        let tenure = (seat.tenure.partition, seat.tenure.number);
        Digest::of("comparison of an object", &(tenure, due, self.index, archived.pieces()[self.index].name))
    }

    fn rows(&self) -> &Range<usize> {
        &self.of.archived.pieces()[self.index].rows
    }
}

impl Program for Piece {
    /// Whether its rows are equal.
    type Output = bool;

    fn class(&self) -> Class {
        Class::Background
    }

    fn holdings(&self) -> Vec<Input> {
        self.of.held().into_iter().map(|held| held.0).collect()
    }

    /// Whoever is left out cannot sign, so it takes what most hold.
    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        (quorum..=offers.len()).rev().find_map(|holders| one_of_each(1, offers, holders))
    }

    fn wants_everybody(&self) -> bool {
        true
    }

    fn memory(&self) -> usize {
        self.rows().len() * BYTES_A_ROW
    }

    async fn run(&self, cx: &mut Context) -> Result<bool, Halt> {
        let (Comparison { seat, archived, .. }, rows) = (&*self.of, self.rows());
        let (_, ids) = self.of.held().filter(|held| cx.inputs() == [held.0]).ok_or(Halt::Abstained)?;
        let (&table, packs) = ids.split_last().ok_or(Halt::Abstained)?;
        let Ok(restored) = archived.try_to_restore(cx, (seat, table), std::slice::from_ref(rows)).await? else {
            return Ok(false);
        };
        are_zeros(cx, &crate::read(seat, || self.of.differences(rows, &restored, packs))?).await
    }
}
