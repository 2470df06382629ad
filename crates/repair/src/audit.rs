//! Comparing a member's disk with the log, and telling the log where they differ.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_ledger::{Custody, Disclaimer, Entry, Holding, Partition, Ranges, Rejection, Signed, Snapshot, Summary};
use ledgerline_store::{BatchId, Error};
use tokio::time::{Instant, sleep, sleep_until};

use crate::blocking;
use crate::custody_of;
use ledgerline_node_core::ailments::Duty;
use ledgerline_seat::Seat;

/// The least time between two audits, and so between two of a member's claims.
const PAUSE: Duration = Duration::from_secs(1);
/// Scrubbing rests this many times as long as it worked.
const SCRUB_REST: u32 = 1000;
const LEAST_SCRUB_REST: Duration = Duration::from_secs(20);
/// How many batches are looked at together.
const WINDOW: u64 = 256;

/// Scrubs the whole store at the start, now and then, and when a read has failed. In between it looks only for batches
/// that the log takes this member to lack, since they may have been staged too late for its signature to count.
pub async fn run(seat: &Arc<Seat>) {
    seat.inherited(u64::MAX).await;
    while own_up_to_an_empty_disk(seat).await == Some(Rejection::Outdated) {}
    let mut next_scrub = Instant::now();
    loop {
        let lacks_some = |current: &Arc<_>| {
            custody_of(seat, current)?.1.missing(seat.place).filter(|missing| !missing.is_empty()).map(drop)
        };
        let scrubbing = tokio::select! {
            biased;
            () = sleep_until(next_scrub) => true,
            () = seat.doubted() => true,
            () = seat.node.replica().until(lacks_some) => false,
        };
        let mut doubts = Ranges::default();
        if scrubbing {
            seat.reach(&*seat.node.caught_up().await).await;
            let (began, all) = (Instant::now(), Ranges::from(0..seat.index().borrow().end()));
            let scrubbed = lacking(seat, all).await;
            seat.note(Duty::Scrub, scrubbed.is_some());
            let Some(lacked) = scrubbed else {
                next_scrub = Instant::now();
                sleep(PAUSE + began.elapsed()).await;
                continue;
            };
            (doubts, next_scrub) = (lacked, Instant::now() + LEAST_SCRUB_REST.max(began.elapsed() * SCRUB_REST));
        }
        while audit(seat, &doubts).await == Some(Rejection::Outdated) {}
        while scrubbing && disclaim(seat).await == Some(Rejection::Outdated) {}
        sleep(PAUSE).await;
    }
}

/// Scrubs the derived batches that the log takes this member to hold, and tells it of any that are gone.
async fn disclaim(seat: &Arc<Seat>) -> Option<Rejection> {
    let (node, current) = (&seat.node, seat.node.replica().current());
    seat.reach(&current).await;
    let (partition, custody) = custody_of(seat, &current)?;
    let listed = Some(custody.derived.held_by(|holders| holders.contains(seat.place))).filter(|it| !it.is_empty())?;
    let batches = lacking(seat, listed).await.filter(|lost| !lost.is_empty())?;
    tracing::warn!(tenure = ?seat.tenure, batches = batches.count(), "the disk has lost derived batches");
    let made_ms = node.caught_up().await.tip.moment.time_ms;
    let disclaimer = Disclaimer { partition: partition.id, tenure: custody.tenure, made_ms, batches };
    node.submit(&Entry::Disclaimer(Signed::new(node.network(), &node.keys().signing, disclaimer))).await.err()
}

/// This needs none of the partition's records. If those are gone with everybody's shares, no audit ever begins.
async fn own_up_to_an_empty_disk(seat: &Arc<Seat>) -> Option<Rejection> {
    unreported_loss(seat, &*seat.node.caught_up().await).await?;
    // A wiped node starts from a snapshot, which may be recent and still lack the last batches. The log would then show half a loss.
    let current = seat.node.follower().catch_up().await;
    let (all, batches) = unreported_loss(seat, &current).await?;
    tracing::warn!(tenure = ?seat.tenure, batches = all.count(), "the disk has lost batches");
    claim(seat, &current, all, batches).await
}

/// If the store is empty and a state does not know it: the batches that it should have, and how many the partition has had.
async fn unreported_loss(seat: &Arc<Seat>, current: &Snapshot) -> Option<(Ranges, u64)> {
    let store = seat.store.clone();
    let is_empty =
        blocking(move || Some(store.staged().ok()?.is_empty() && store.batches(..).ok()?.is_empty())).await?;
    let (partition, custody) = custody_of(seat, current)?;
    let all = Ranges::from(0..partition.extent.batches).without(&partition.lost);
    (is_empty && !all.without(custody.missing(seat.place)?).is_empty()).then_some((all, partition.extent.batches))
}

/// Looks at the batches in doubt and those that the log takes to be missing. Returns why the log refused to hear of it.
async fn audit(seat: &Arc<Seat>, doubts: &Ranges) -> Option<Rejection> {
    let current = seat.node.caught_up().await;
    seat.reach(&current).await;
    let (partition, custody) = custody_of(seat, &current)?;
    let (listed, batches) = (custody.missing(seat.place)?, partition.extent.batches);
    let mut suspects = doubts.below(batches);
    suspects.add(listed);
    let missing = lacking(seat, suspects).await?;

    let lost = missing.without(listed);
    if !lost.is_empty() {
        tracing::warn!(tenure = ?seat.tenure, batches = lost.iter().count(), "the disk has lost batches");
        return claim(seat, &current, missing, batches).await;
    }
    // Of a list that is too long, the log is sure to keep only the beginning.
    let ranges = missing.as_slice();
    let batches =
        if ranges.len() > Custody::MAX_MISSING_RANGES { ranges[Custody::EXACT_RANGES].start } else { batches };
    let missing = missing.below(batches);
    if missing == listed.below(batches) && missing == custody.lacked(seat.place)?.below(batches) {
        return None;
    }
    claim(seat, &current, missing, batches).await
}

async fn claim(seat: &Seat, current: &Snapshot, missing: Ranges, batches: u64) -> Option<Rejection> {
    let (node, (partition, custody)) = (&seat.node, custody_of(seat, current)?);
    let as_of = current.state.position();
    let claim = Holding { partition: partition.id, tenure: custody.tenure, as_of, batches, missing };
    node.submit(&Entry::Holding(Signed::new(node.network(), &node.keys().signing, claim))).await.err()
}

/// `None` unless this member has the key table that a Release would settle, and the lasting summaries, if the log takes it to.
pub async fn read_back_unsettled(seat: &Arc<Seat>, partition: &Partition) -> Option<()> {
    let unsettled = partition.archive().table().filter(|&table| partition.archive().settled() != Some(table));
    let held = unsettled.and_then(|table| seat.held_table(table)).map(|id| id.sequence);
    let pages = Vec::from_iter(partition.lasting_summaries().map(Summary::numbers));
    let pages = pages.iter().flat_map(Ranges::iter).filter(|&page| partition.holders_of(page).contains(seat.place));
    let is_sound = lacking(seat, pages.chain(held).collect()).await?.is_empty();
    is_sound.then_some(()).ok_or_else(|| seat.doubt()).ok()
}

/// As [`lacking`], but by what the segments say that they hold.
pub async fn unlisted(seat: &Arc<Seat>, batches: &Ranges) -> Option<Ranges> {
    let (own, retired) = (seat.clone(), seat.retired());
    let stored = retired.stored_for(&batches.without(&seat.lost()));
    let list = move || {
        let index = own.index();
        own.store.sequences_of(|id| index.borrow().has(id)).map(Ranges::from_iter)
    };
    Some(retired.stood_for(&stored.without(&examined(list).await?)))
}

/// Those of some saved batches whose current sharing, or that of their pack if they are retired, does not read back,
/// unless they are given up. `None` if the disk will not say.
pub async fn lacking(seat: &Arc<Seat>, batches: Ranges) -> Option<Ranges> {
    let (seat, retired) = (seat.clone(), seat.retired());
    let batches = retired.stored_for(&batches.without(&seat.lost()));
    let examine = move || -> Result<Ranges, Error> {
        let mut lacking = batches.clone();
        for range in batches.as_slice() {
            for first in range.clone().step_by(WINDOW as usize) {
                let (listed, index) = (seat.store.batches(first..range.end.min(first + WINDOW))?, seat.index());
                let is_current = |id: &BatchId| index.borrow().has(id);
                let held: Ranges = listed.iter().map(|held| held.id).filter(is_current).map(|id| id.sequence).collect();
                for run in held.as_slice() {
                    lacking.remove(run.clone());
                    let rotten = seat.store.scrub(run.clone())?;
                    rotten
                        .iter()
                        .filter(|id| is_current(id))
                        .for_each(|id| lacking.insert(id.sequence..id.sequence + 1));
                }
            }
        }
        Ok(retired.stood_for(&lacking))
    };
    examined(examine).await
}

async fn examined(examine: impl FnOnce() -> Result<Ranges, Error> + Send + 'static) -> Option<Ranges> {
    blocking(examine).await.inspect_err(|error| tracing::warn!(%error, "cannot examine the store")).ok()
}
