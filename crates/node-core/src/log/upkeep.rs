//! Keeping the disk in step with the state, in the background.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use ledgerline_client::is_fresh;
use ledgerline_ledger::{History, Record, Snapshot};
use tokio::time::{sleep, timeout};

use super::histories::Title;
use super::mending;
use crate::ailments::Duty;
use crate::tenure::has_orphans;
use crate::{Node, blocking};

/// How many records are asked for at once.
pub const PAGE: u32 = 1024;
/// How long a page is looked for, before the node looks again at what it lacks.
const SEARCH: Duration = Duration::from_secs(600);
/// How many records of one book are looked for at once.
const SEARCHES: usize = 16;
const SCRUB_PAUSE: Duration = Duration::from_secs(10);
/// How soon a snapshot that the disk did not take is tried again.
const RETRY: Duration = Duration::from_secs(4);

pub async fn save_snapshots(node: &Arc<Node>) -> Infallible {
    loop {
        node.log.unsaved.notified().await;
        let own = node.clone();
        if let Err(error) = blocking(move || own.log.save_snapshot()).await {
            tracing::warn!(%error, "cannot write a snapshot");
            sleep(RETRY).await;
            node.log.unsaved.notify_one();
        }
    }
}

/// Fetches the records that this node has missed, by jumping to a snapshot or through its disk. Each hole has a search of
/// its own, so that a record which nobody has holds up no other.
pub async fn repair_histories(node: &Arc<Node>) -> Infallible {
    let (mut states, mut searches, mut sought) = (node.replica().watch(), FuturesUnordered::new(), BTreeSet::new());
    loop {
        let inspector = node.clone();
        for (title, from) in blocking(move || gaps(&inspector)).await {
            if sought.range((title, 0)..=(title, u64::MAX)).count() < SEARCHES && sought.insert((title, from)) {
                let search = timeout(SEARCH, fetch(node.clone(), title, from));
                searches.push(search.map(move |it| ((title, from), it == Ok(true))));
            }
        }
        // After a failure, the next try waits for the next block. If none comes, a pledge may be waiting for what has rotted.
        loop {
            tokio::select! {
                _ = states.changed() => break,
                () = sleep(SCRUB_PAUSE) => break,
                Some((hole, helped)) = searches.next() => if sought.remove(&hole) && helped {
                    break;
                },
            }
        }
    }
}

/// Finds rot in the books while others have good copies, and files that are gone while this process has their contents.
pub async fn scrub_histories(node: &Arc<Node>) -> Infallible {
    loop {
        sleep(SCRUB_PAUSE).await;
        let kept = Title::kept_by(&node.id(), &node.replica().current().state);
        let node = node.clone();
        let scrub = move || {
            kept.into_iter().for_each(|title| node.log.histories.scrub_some(title));
            node.log.keep_files()
        };
        if let Err(error) = blocking(scrub).await {
            tracing::warn!(%error, "cannot write a file of the log again");
        }
    }
}

/// The books that lack records, each with one that it lacks. Those that the node has done with are dropped.
fn gaps(node: &Node) -> Vec<(Title, u64)> {
    let (current, histories) = (node.replica().current(), &node.log.histories);
    let kept = Title::kept_by(&node.id(), &current.state);
    for &title in &kept {
        histories.prepare(title, &current.state);
        histories.copy_unconfirmed(title, &current.state);
    }
    if is_fresh(current.tip) && !has_orphans(&node.folder, &current.state) {
        histories.keep_only(&kept, &current.state);
    }
    kept.into_iter().filter_map(|title| Some((title, histories.next_missing(title, &current.state)?))).collect()
}

/// Fetches one page, and says whether the disk took it. Nobody has the records of a committee that has been released, nor
/// those that are forgotten or retired.
pub async fn fetch(node: Arc<Node>, title: Title, from: u64) -> bool {
    let history = title.history();
    let is_dropped = |current: &Arc<Snapshot>| match history {
        History::Partition(id) => (from < current.state.partition(id).ok()?.unkept().count()).then_some(()),
        _ => current.state.history(history).err().map(drop),
    };
    let records = tokio::select! {
        records = node.follower.records(history, from, PAGE) => records,
        record = mending::find(&node, title, from) => vec![record],
        _ = node.replica().until(is_dropped) => return false,
    };
    file_page(&node, title, from, records).await
}

/// Writes consecutive records that have been proved, and says whether the disk took them.
pub async fn file_page(node: &Arc<Node>, title: Title, from: u64, records: Vec<Record>) -> bool {
    tracing::info!(history = %title.history(), from, count = records.len(), "fetched missing records");
    let writer = node.clone();
    let append = move |(record, index)| writer.log.histories.append(title, index, &record);
    let is_filed = blocking(move || records.into_iter().zip(from..).all(append)).await;
    node.ailments.note(Duty::File, is_filed);
    is_filed
}
