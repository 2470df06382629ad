//! Dividing a member's store when its partition splits.
//!
//! The member then has two seats, one for each half. Each copies its own drivers' rows out of the *estate*, which is the
//! store of the whole. The same rows of the same sharing are a sharing too, and every row has its own seal, so this needs
//! no other member. The estate is erased when both have finished. After a restart they go on with what they lack.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::saving::Papers;
use ledgerline_client::wire;
use ledgerline_ledger::{Forebear, State};
use ledgerline_store::{Error, Store};
use tokio::time::{Instant, sleep};

use super::{Closed, Contents, Saved, Seat, Seating, Shape, Tenure, papers};
use crate::{blocking, lock};

const RETRY: Duration = Duration::from_secs(1);

impl From<Forebear> for Tenure {
    fn from(forebear: Forebear) -> Self {
        Self { partition: forebear.partition, number: forebear.tenure }
    }
}

impl Seating {
    /// Gives a seat its share of an estate, if it has one coming.
    pub(super) async fn bequeath(self: Arc<Self>, heir: Arc<Seat>) {
        let began = Instant::now();
        if let Some(forebear) = heir.forebear {
            while let Err(error) = self.divide(&heir, forebear).await {
                tracing::warn!(tenure = ?heir.tenure, %error, "cannot yet divide a store");
                sleep(RETRY).await;
            }
            tracing::info!(tenure = ?heir.tenure, took = ?began.elapsed(), "took this half's rows from the whole");
        }
        heir.inherited.send_replace(u64::MAX);
        self.bequeathed.notify_one();
    }

    /// The tenures that ended in a split, and whose stores some seat has yet to copy from.
    pub(super) fn estates(&self, state: &State) -> Vec<Tenure> {
        let seats = self.seats.borrow();
        let has_all = |heir| matches!(seats.get(&heir), Some(Some(seat)) if *seat.inherited.borrow() == u64::MAX);
        let heirs = state.custodies_of(self.node.id()).filter(|(partition, it, _)| !has_all(Tenure::of(partition, it)));
        heirs.filter_map(|(_, custody, _)| custody.forebear.map(Tenure::from)).collect()
    }

    async fn divide(&self, heir: &Arc<Seat>, forebear: Forebear) -> Result<(), Closed> {
        let Some(estate) = self.estate(heir, forebear.into()).await? else { return Ok(()) };
        _ = heir.settled.subscribe().wait_for(|&settled| settled >= forebear.records).await;
        let first = *heir.inherited.borrow();
        for number in first..forebear.batches {
            let (seat, estate) = (heir.clone(), estate.clone());
            match blocking(move || seat.inherit(&estate, number)).await {
                // The audit finds what is lacking, and it is topped up like anything else.
                Ok(()) | Err(Error::Missing(_) | Error::Damaged(_) | Error::NotStaged(_)) => {}
                Err(error) => return Err(error.into()),
            }
            heir.inherited.send_replace(number + 1);
        }
        Ok(())
    }

    /// The store of the whole, unless it is gone. After a restart its seat is opened again, only to be read and erased.
    async fn estate(&self, heir: &Arc<Seat>, tenure: Tenure) -> Result<Option<Store>, Closed> {
        let _opening = self.changing.lock().await;
        if let Some(Some(seat)) = self.seats.borrow().get(&tenure) {
            return Ok(Some(seat.store.clone()));
        } else if !Tenure::folders(&self.node).join(tenure.folder_name()).exists() {
            return Ok(None);
        }
        let (node, format, committee, range) =
            (self.node.clone(), heir.format.clone(), heir.committee.clone(), heir.range);
        let seat = Arc::new(blocking(move || Seat::open(node, format, tenure, committee, range, None)).await?);
        self.seats.send_modify(|seats| _ = seats.insert(tenure, Some(seat.clone())));
        Ok(Some(seat.store.clone()))
    }
}

impl Seat {
    /// Waits until none of the batches below a number is still to be copied from an estate.
    pub async fn inherited(&self, below: u64) {
        _ = self.inherited.subscribe().wait_for(|&inherited| inherited >= below).await;
    }

    /// Copies this half of one batch. This blocks.
    fn inherit(&self, estate: &Store, number: u64) -> Result<(), Error> {
        let saved = self.index.borrow().batches[number as usize].clone();
        if self.store.snapshot(&[saved.id()]).is_ok() {
            return Ok(());
        }
        let (papers, contents) = self.half_of(estate, &saved)?;
        self.store.stage(&saved.sharing, &wire::encode(&papers), &contents.tables())?;
        // The batch may have been shared anew meanwhile.
        let _settling = lock(&self.settling);
        let is_current = self.index.borrow().has(&saved.id());
        if is_current { self.store.commit(saved.id(), saved.position.0) } else { self.store.discard(&saved.sharing) }
    }

    fn half_of(&self, estate: &Store, saved: &Saved) -> Result<(Vec<Papers>, Contents), Error> {
        let read = || estate.snapshot(&[saved.id()]);
        // The old seat stopped following the log at the split, and may have left its last batches staged.
        let whole = read().or_else(|_| estate.commit(saved.id(), saved.position.0).and_then(|()| read()))?;
        let mut papers = papers::read(&whole, 0, saved.id())?;
        let is_ours = |papers: &Papers| self.range.covers(&papers.manifest.driver);
        let runs = papers.iter().flat_map(|it| it.manifest.runs.iter().map(|&rows| (rows as usize, is_ours(it))));
        let runs = Vec::from_iter(runs);
        let contents = Contents::read(Shape::new(&self.format, runs.iter().map(|run| run.0)), &whole)?.only(&runs);
        papers.retain(is_ours);
        Ok((papers, contents))
    }
}
