//! Jumping to a snapshot, which has no public records, and under rules 1 had none at all.
//!
//! The council may be lost with its books at any time. So a node jumps once it has the recent records that the state does not carry.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::{BadUpdate, age};
use ledgerline_ledger::Snapshot;
use ledgerline_messages::wire::Update;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::histories::Title;
use super::upkeep::{PAGE, file_page};
use crate::{Node, blocking};

/// By how much a block must be younger than a failure, to have been made after it whatever the clocks say.
const MARGIN: Duration = Duration::from_secs(3);

/// The books that nobody could complete at the last try, each with the height that the node was at, and when that was first so.
#[derive(Default)]
pub struct Jumps(Mutex<BTreeMap<(Title, u64), Instant>>);

impl Jumps {
    /// Fetches the records that an update passes over, and says whether it may be taken.
    ///
    /// A record that nobody has while the council makes blocks is not worth waiting for, and must not keep nodes from the log.
    /// Nor may it keep one from the start of a decree that the groups have signed.
    pub async fn prepare(&self, node: &Arc<Node>, update: &Update) -> Result<bool, BadUpdate> {
        // A decree is obeyed at once.
        if update.snapshot.as_ref().is_none_or(|it| it.era() > node.replica().current().state.era()) {
            return Ok(true);
        }
        let (mut failures, own, update) = (self.0.lock().await, node.clone(), update.clone());
        let Some(landing) = blocking(move || landing(&own, update)).await? else { return Ok(true) };
        let mut titles = Title::common(&landing.state);
        titles.retain(|title| landing.state.has_uncarried(title.history()));
        let fetched = join_all(titles.iter().map(|&title| complete(node, &landing, title))).await;
        let height = node.replica().current().tip.height;
        let lacking = titles.into_iter().zip(fetched).filter(|(_, is_complete)| !is_complete).map(|it| (it.0, height));
        *failures = lacking.map(|it| (it, failures.get(&it).copied().unwrap_or_else(Instant::now))).collect();
        let Some(waited) = failures.values().map(Instant::elapsed).min() else { return Ok(true) };

        let goes_without = age(landing.tip) + MARGIN < waited || !node.log.pledged.borrow().is_empty();
        tracing::warn!(books = ?failures.keys(), goes_without, "nobody has handed over the records before a snapshot");
        Ok(goes_without)
    }
}

/// Where an update would leave the node, if it has to jump there. The books that its blocks close may be gone already.
fn landing(node: &Node, update: Update) -> Result<Option<Arc<Snapshot>>, BadUpdate> {
    let replica = node.replica();
    let mut verified = replica.verify(update)?;
    node.log.keep_to_pledge(replica, &mut verified);
    let step = |before: Arc<Snapshot>, block| replica.step_from(&before, block).reached;
    Ok(verified.snapshot.map(|(_, start)| verified.blocks.iter().map(|it| &it.block).fold(Arc::new(start), step)))
}

/// Brings a book up to a state, and says whether the others had all of it. A disk that fails keeps no node from the log.
async fn complete(node: &Arc<Node>, landing: &Arc<Snapshot>, title: Title) -> bool {
    let Ok(accumulator) = landing.state.history(title.history()) else { return true };
    let mut sources = node.follower.sources(&landing.state);
    loop {
        let (own, wanted) = (node.clone(), landing.clone());
        let next_missing = move || {
            own.log.histories.prepare(title, &wanted.state);
            own.log.histories.next_missing(title, &wanted.state)
        };
        let Some(from) = blocking(next_missing).await else { return true };
        let records = node.follower.records_in(accumulator, &mut sources, title.history(), from, PAGE).await;
        if records.is_empty() {
            return false;
        } else if !file_page(node, title, from, records).await {
            return true;
        }
    }
}
