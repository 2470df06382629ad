//! The papers of saved uploads. They are public and the log has their hashes, so one holder is enough to restore them.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_client::saving::{FetchPapers, Papers};
use ledgerline_client::wire;
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Event, History};
use ledgerline_store::{BatchId, Error, Snapshot};

use super::{Saved, Seat, Seating};
use crate::{blocking, lock};

const PATIENCE: Duration = Duration::from_secs(20);
/// How long one fellow has before the next is asked too.
const STAGGER: Duration = Duration::from_millis(150);
/// Drivers who were saved together tend to come back together.
const RECENT: usize = 8;

/// The papers of the batches that were last asked about, by number.
pub(super) type Recent = Mutex<VecDeque<(u64, Arc<[Papers]>)>>;

/// The papers of the one batch of a snapshot.
pub(super) fn read(snapshot: &Snapshot, id: BatchId) -> Result<Vec<Papers>, Error> {
    borsh::from_slice(&snapshot.metadata(0)?).map_err(|_| Error::Damaged(id))
}

impl Seat {
    /// Reads the papers of a batch's uploads, from any sharing of it that this member has. This blocks.
    pub fn papers(&self, saved: &Saved) -> Result<Vec<Papers>, Error> {
        let id = self.store.batches(saved.number..=saved.number)?.pop().ok_or(Error::Missing(saved.id()))?.id;
        read(&self.store.snapshot(&[id])?, id)
    }

    /// The papers of a batch's uploads, from this member's disk or else from any fellow member that has them.
    pub async fn fetch_papers(self: &Arc<Self>, saved: &Saved) -> Option<Arc<[Papers]>> {
        if let Some((_, papers)) = lock(&self.recent).iter().find(|recent| recent.0 == saved.number) {
            return Some(papers.clone());
        }
        let (seat, batch) = (self.clone(), saved.clone());
        let papers: Arc<[Papers]> = match blocking(move || seat.papers(&batch)).await {
            Ok(papers) => papers.into(),
            Err(_) => self.ask_fellows(saved).await?.into(),
        };
        let mut recent = lock(&self.recent);
        recent.retain(|recent| recent.0 != saved.number);
        recent.truncate(RECENT - 1);
        recent.push_front((saved.number, papers.clone()));
        Some(papers)
    }

    /// Asks the members of all the partition's committees, likely holders first.
    async fn ask_fellows(&self, saved: &Saved) -> Option<Vec<Papers>> {
        let (partition, node) = (self.tenure.partition, &self.node);
        let Event::Saved { batch, .. } = node.record(History::Partition(partition), saved.record).await.event else {
            return None;
        };
        let state = &node.replica().current().state;
        let mut fellows = Vec::new();
        for custody in state.partition(partition).ok()?.custodies() {
            let (holders, n) = (custody.holders_of(saved.number), custody.committee.n());
            let likely = holders.among(state.roster().serving(&custody.committee));
            let seats = (0..n).map(|step| (self.place + step) % n);
            fellows.extend(seats.map(|seat| (!likely.contains(seat), custody.committee.members[seat].id)));
        }
        fellows.sort_by_key(|&(unlikely, member)| (unlikely, member != node.id()));
        let mut calls = tokio::task::JoinSet::new();
        for (turn, (_, member)) in (0..).zip(fellows) {
            let node = node.clone();
            let call = FetchPapers { partition, number: saved.number };
            calls.spawn(async move {
                tokio::time::sleep(STAGGER * turn).await;
                wire::call(node.follower().endpoint(), node.follower().peer(&member)?, call, PATIENCE).await.ok()?
            });
        }
        let listed = || batch.uploads.iter().filter(|upload| self.range.covers(&upload.driver));
        while let Some(reply) = calls.join_next().await {
            let Ok(Some(mut papers)) = reply else { continue };
            papers.retain(|papers| self.range.covers(&papers.manifest.driver));
            if papers.iter().map(Papers::digest).eq(listed().map(|upload| upload.digest)) {
                return Some(papers);
            }
        }
        None
    }
}

impl Seating {
    /// Answers another node from the disk alone.
    pub(crate) async fn serve_papers(&self, caller: PublicKey, call: FetchPapers) -> Option<Vec<Papers>> {
        self.node.follower().peer(&caller)?;
        let seats = self.seats.borrow().values().flatten().cloned().collect::<Vec<_>>();
        let read = move |seat: Arc<Seat>| {
            let saved = seat.index.borrow().batches.get(usize::try_from(call.number).ok()?)?.clone();
            seat.papers(&saved).ok()
        };
        blocking(move || seats.into_iter().filter(|seat| seat.tenure.partition == call.partition).find_map(read)).await
    }
}
