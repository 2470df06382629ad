//! Dividing a member's store when its partition splits.
//!
//! The member then has two seats, one for each half. Each copies its own drivers' rows out of the *estate*, which is the
//! store of the whole. The same rows of the same sharing are a sharing too, and every row has its own seal, so this needs
//! no other member. After a restart they go on with what they lack. The estate is erased when both have finished, and no decree can
//! undo the split.
//!
//! Batches that are damaged or unavailable are passed over at first, so that a bad sector holds up no other. They are tried again for as
//! long as the seat lasts, and the estate stays until they are copied.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use ledgerline_client::Backoff;
use ledgerline_ledger::{Derived, Forebear, Ranges, State};
use ledgerline_messages::saving::Papers;
use ledgerline_query::PackFormat;
use ledgerline_store::{BatchId, Error, Listing, Snapshot, Store};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::stretches::{self, Stretch, View};
use super::{Duty, LOGBOOKS, Metadata, Read, Saved, Seat, Seating, TRIPS, Tenure, commit_taken, papers};
use crate::{blocking, lock};

const RETRY: Backoff = Backoff::from_millis(1000, 16_000);
/// The most batches, and about the most elements, that are read and written in one go.
const WINDOW: u64 = 256;
const ELEMENTS: usize = 1 << 20;

/// What one half has of some sharings of the whole.
pub(super) struct Half {
    pub(crate) whole: Snapshot,
    pub(crate) views: Vec<View>,
    pub(crate) papers: Vec<Vec<Papers>>,
}

/// How far a seat that came of a split is with copying its half.
#[derive(Default)]
pub(super) struct Inheritance {
    /// The batches below this number need no more copying from the forebear's store.
    inherited: watch::Sender<u64>,
    /// That store, once it can be read and until all has been.
    estate: watch::Sender<Option<Store>>,
    /// The stores that it was to be copied from, if a decree has dropped its split.
    wholes: Mutex<Vec<Store>>,
}

impl Inheritance {
    pub fn wholes(&self) -> Vec<Store> {
        lock(&self.wholes).clone()
    }
}

impl Seating {
    /// Gives a seat its share of an estate, if it has one coming.
    pub(super) async fn bequeath(self: Arc<Self>, heir: Arc<Seat>) {
        let began = Instant::now();
        let mut unread = Ranges::default();
        if let Some(forebear) = heir.forebear {
            while let Err(error) = self.divide(&heir, forebear, &mut unread).await {
                tracing::warn!(tenure = ?heir.tenure, %error, "cannot yet divide a store");
                // A member that only lacks room is still a holder.
                let can_send = matches!(error, Error::Full) && heir.estate().is_some();
                heir.note(if can_send { Duty::Stage } else { Duty::Inherit }, false);
                sleep(RETRY.after(0)).await;
            }
            heir.note(Duty::Inherit, true);
            heir.note(Duty::Stage, true);
            tracing::info!(tenure = ?heir.tenure, took = ?began.elapsed(), "took this half's rows from the whole");
        }
        heir.inheritance.inherited.send_replace(u64::MAX);
        if let Some(estate) = heir.estate() {
            heir.inherit_in_the_end(estate, unread).await;
        }
        heir.inheritance.estate.send_replace(None);
        if heir.forebear.is_some() {
            heir.await_deed().await;
            heir.secure(heir.opened_at).await;
        }
        self.bequeathed.notify_one();
    }

    /// Makes up for a split in dropped blocks that this member missed, or did not finish, while its fellows erased the whole.
    pub(super) async fn complete(self: Arc<Self>, half: Arc<Seat>) {
        let (mut seats, mut done) = (self.seats.subscribe(), Vec::new());
        let is_whole =
            |it: &Seat| it.committee == half.committee && it.range != half.range && it.range.includes(half.range);
        while half.origin.is_some() {
            let is_next = |it: &&Arc<Seat>| is_whole(it) && !done.contains(&it.tenure);
            let next = seats.borrow_and_update().values().flatten().find(is_next).cloned();
            let Some(whole) = next else {
                _ = seats.changed().await;
                continue;
            };
            lock(&half.inheritance.wholes).push(whole.store.clone());
            half.reach(&self.node.replica().current()).await;
            let all = Ranges::from(0..half.index.borrow().end());
            half.inherit_in_the_end(whole.store.clone(), half.retired().stored_for(&all)).await;
            done.push(whole.tenure);
        }
    }

    /// The tenures that ended in a split, and whose stores some seat has yet to copy from, or may have to go back to.
    pub(super) fn estates(&self, state: &State) -> Vec<Tenure> {
        let seats = self.seats.borrow();
        let is_done = |seat: &Seat| {
            *seat.inheritance.inherited.borrow() == u64::MAX
                && seat.estate().is_none()
                && *seat.secured.borrow() >= seat.opened_at
        };
        let has_all = |heir| matches!(seats.get(&heir), Some(Some(seat)) if is_done(seat));
        let heirs = state.custodies_of(self.node.id()).filter(|(partition, it, _)| !has_all(Tenure::of(partition, it)));
        heirs.filter_map(|(_, custody, _)| custody.forebear.map(Tenure::from)).collect()
    }

    async fn divide(&self, heir: &Arc<Seat>, forebear: Forebear, unread: &mut Ranges) -> Result<(), Error> {
        let Some(estate) = self.estate(heir, forebear.into()).await? else { return Ok(()) };
        heir.reach_records(Read { batches: forebear.batches, resharings: forebear.resharings, ..Read::default() })
            .await;
        let (seat, store) = (heir.clone(), estate.clone());
        blocking(move || seat.wind_up(&store)).await?;
        heir.inheritance.estate.send_replace(Some(estate.clone()));
        let (seat, store) = (heir.clone(), estate.clone());
        let mut derived = heir.retired().packs();
        derived.add(&heir.index.borrow().derived.tables.keys().copied().collect());
        unread.add(&blocking(move || seat.inherit_all(&store, &derived)).await?);
        let first = heir.index.borrow().start();
        heir.inheritance.inherited.send_modify(|inherited| *inherited = first.max(*inherited));
        while *heir.inheritance.inherited.borrow() < forebear.batches {
            let (seat, estate, first) = (heir.clone(), estate.clone(), *heir.inheritance.inherited.borrow());
            let (next, is_whole) =
                blocking(move || seat.inherit(&estate, first..forebear.batches.min(first + WINDOW))).await?;
            if !is_whole {
                unread.insert(first..next);
            }
            heir.inheritance.inherited.send_replace(next);
        }
        Ok(())
    }

    /// The store of the whole, unless it is gone. After a restart its seat is opened again, only to be read and erased.
    async fn estate(&self, heir: &Arc<Seat>, tenure: Tenure) -> Result<Option<Store>, Error> {
        let _opening = self.changing.lock().await;
        if let Some(Some(seat)) = self.seats.borrow().get(&tenure) {
            return Ok(Some(seat.store.clone()));
        } else if tenure.folder(self.node.folder())?.is_none() {
            return Ok(None);
        }
        let (node, format, committee, range) =
            (self.node.clone(), heir.format.clone(), heir.committee.clone(), heir.range);
        let seat = Arc::new(blocking(move || Seat::open(node, format, tenure, committee, range, None, None)).await?);
        self.seats.send_modify(|seats| _ = seats.insert(tenure, Some(seat.clone())));
        Ok(Some(seat.store.clone()))
    }
}

impl Seat {
    /// Waits until none of the batches below a number is still to be copied from an estate.
    pub async fn inherited(&self, below: u64) {
        _ = self.inheritance.inherited.subscribe().wait_for(|&inherited| inherited >= below).await;
    }

    /// Waits until they can be read, here or in the estate. A member without room for a copy must still hand them over.
    pub async fn within_reach(&self, below: u64) {
        let mut estate = self.inheritance.estate.subscribe();
        tokio::select! {
            biased;
            () = self.inherited(below) => {}
            _ = estate.wait_for(Option::is_some) => {}
        }
    }

    /// The estate, while some of it is still to be copied.
    pub(super) fn estate(&self) -> Option<Store> {
        self.inheritance.estate.borrow().clone()
    }

    /// The old seat stopped following the log at the split, and may have left its last sharings staged. This blocks.
    fn wind_up(&self, estate: &Store) -> Result<(), Error> {
        commit_taken(&self.index, estate, &estate.staged()?)
    }

    /// Copies this half of some batches, however often that has to be tried.
    async fn inherit_in_the_end(self: &Arc<Self>, estate: Store, mut unread: Ranges) {
        let mut pause = RETRY;
        while !unread.is_empty() {
            let (seat, estate, wanted) = (self.clone(), estate.clone(), unread.clone());
            match blocking(move || seat.inherit_all(&estate, &wanted)).await {
                Ok(left) => unread = left,
                Err(Error::Erased) => return,
                Err(error) => tracing::warn!(tenure = ?self.tenure, %error, "cannot yet divide a store"),
            }
            if !unread.is_empty() {
                tracing::warn!(tenure = ?self.tenure, batches = unread.count(), "cannot yet read all of the whole");
                pause.wait().await;
            }
        }
    }

    /// Tries once, and returns the batches among which some were not copied. This blocks.
    fn inherit_all(&self, estate: &Store, batches: &Ranges) -> Result<Ranges, Error> {
        let mut unread = Ranges::default();
        for &Range { mut start, end } in batches.as_slice() {
            while start < end {
                let (next, is_whole) = self.inherit(estate, start..end.min(start + WINDOW))?;
                if !is_whole {
                    unread.insert(start..next);
                }
                start = next;
            }
        }
        Ok(unread)
    }

    /// Copies this half of the first few of some batches. Returns the number of the next, and whether all that the estate
    /// may have before it reads back here. This blocks.
    fn inherit(&self, estate: &Store, numbers: Range<u64>) -> Result<(u64, bool), Error> {
        let Listing { held: mut wholes, mut is_complete } = estate.list(numbers.clone())?;
        let mut elements = 0;
        let fitting = wholes.iter().take_while(|whole| {
            let before = elements;
            elements += whole.shapes.iter().map(|table| table.rows * table.columns).sum::<usize>();
            elements += if Derived::is_table(whole.id.sequence) { ELEMENTS } else { 0 };
            before < ELEMENTS
        });
        // A batch's sharings go together.
        let next = fitting.last().map_or(numbers.end, |last| last.id.sequence + 1);
        wholes.retain(|whole| whole.id.sequence < next);
        let copied = self.store.read_back(numbers.start..next, |_| true)?;
        let mut ids = Vec::from_iter(wholes.iter().map(|it| it.id).filter(|id| !copied.contains(id)));
        ids.retain(|id| !self.store.has_forgotten(id));
        ids.retain(|&id| {
            let is_true = self.is_true_sharing(estate, id, |papers| self.range.covers(&papers.manifest.driver));
            is_complete &= is_true.is_some();
            is_true == Some(true)
        });
        while !ids.is_empty() {
            let Err(error) = self.copy(estate, &ids) else { break };
            is_complete = false;
            match error {
                // The audit finds what is lacking, and it is topped up like anything else.
                Error::Missing(id) | Error::Damaged(id) | Error::Unavailable(id) if ids.contains(&id) => {
                    ids.retain(|&other| other != id);
                }
                _ => return Err(error),
            }
        }
        let is_wanted = |id: &BatchId| ids.contains(id) && !self.store.has_forgotten(id);
        let sound = self.store.read_back(numbers.start..next, is_wanted)?;
        Ok((next, is_complete && ids.iter().all(|id| sound.contains(id) || !is_wanted(id))))
    }

    /// Finds this half in some sharings of the whole. This blocks.
    pub(super) fn half(&self, estate: &Store, ids: &[BatchId]) -> Result<Half, Error> {
        let whole = estate.snapshot(ids)?;
        let papers = ids.iter().enumerate().map(|(at, &id)| papers::read(&whole, at, id));
        let mut papers = papers.collect::<Result<Vec<_>, _>>()?;
        let is_ours = |papers: &Papers| self.range.covers(&papers.manifest.driver);
        let a_seal = if Derived::is_pack(ids[0].sequence) { PackFormat::TRIPS_A_SEAL } else { 1 };
        let runs =
            |it: &Papers| Vec::from_iter(it.manifest.runs.iter().map(|&rows| (rows as usize / a_seal, is_ours(it))));
        let runs = Vec::from_iter(papers.iter().flatten().flat_map(runs));
        let ours = |height: fn(usize) -> usize| {
            let placed = runs.iter().scan(0, |end, &(rows, is_ours)| {
                *end += height(rows);
                Some(is_ours.then_some(*end - height(rows)..*end))
            });
            placed.flatten().collect()
        };
        let mut views = View::all(&whole);
        for view in views.iter_mut().filter(|_| !Derived::is_table(ids[0].sequence)) {
            match view.table {
                TRIPS => view.rows = ours(|rows| rows),
                LOGBOOKS => view.rows = ours(|_| 1),
                _ => {}
            }
        }
        papers.iter_mut().for_each(|batch| batch.retain(is_ours));
        Ok(Half { whole, views, papers })
    }

    fn copy(&self, estate: &Store, ids: &[BatchId]) -> Result<(), Error> {
        let Half { whole, views, papers } = self.half(estate, ids)?;
        let read = |range| stretches::read(&whole, &views, &[Stretch::Stored(range)]);
        // Until it is committed, the file could be taken for a load of the same name.
        let _settling = lock(&self.settling);
        let saved =
            |&id: &BatchId| Ok(Saved { sharing: id.name, ..self.batch(id.sequence).ok_or(Error::Missing(id))? });
        let batches = ids.iter().map(saved).collect::<Result<Vec<_>, Error>>()?;
        let metadata = match Derived::is_table(ids[0].sequence) {
            true => Metadata::Directory(whole.metadata(0)?.into()),
            false => Metadata::Papers(papers),
        };
        self.store.stage_from(&self.listing(&batches, &metadata)?, views.iter().map(View::elements).sum(), read)?;
        self.store.commit(ids[0], batches[0].position.0)
    }
}
