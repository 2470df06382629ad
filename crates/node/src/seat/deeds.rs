//! Keeping a committee's [deed](ledgerline_ledger::Deed) beside its shares, and showing it if a decree drops that committee.
//!
//! Such a folder is an *orphan*, and may have the only shares of a partition that did not pledge. It stays while the log seeks
//! heirs, and is opened again if the log takes its committee back.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::{files, wire};
use ledgerline_council::GroupKey;
use ledgerline_ledger::{Bequest, Descent, Entry, Origin, Rejection, State};
use tokio::time::sleep;

use super::{Seat, Tenure};
use crate::{Node, blocking};

const PAUSE: Duration = Duration::from_secs(1);

impl From<Origin> for Tenure {
    fn from(origin: Origin) -> Self {
        Self { partition: origin.partition, number: origin.tenure }
    }
}

fn path(node: &Node, tenure: Tenure) -> PathBuf {
    Tenure::folders(node).join(tenure.folder_name()).join("deed")
}

/// The entries that show it, in their order.
fn read(node: &Node, tenure: Tenure) -> Option<Vec<Entry>> {
    files::read(&path(node, tenure)).ok()
}

fn orphans(node: &Node, state: &State) -> impl Iterator<Item = Tenure> {
    Tenure::on_disk(node).filter(|it| state.is_orphan(it.partition, it.number))
}

/// Whether a node has any. It must then keep the books too, for the committee before may have been the last that had them.
pub(crate) fn has_orphans(node: &Node, state: &State) -> bool {
    state.seeks_heirs() && orphans(node, state).next().is_some()
}

/// Puts the orphans' deeds in the log, whenever it would take them.
pub(super) async fn show(node: &Arc<Node>) -> Infallible {
    let mut doubted = BTreeSet::new();
    loop {
        let current = node.replica().until(|now| now.state.seeks_heirs().then(|| now.clone())).await;
        let own = node.clone();
        let entries = move || Vec::from_iter(orphans(&own, &current.state).filter_map(|it| read(&own, it)).flatten());
        for entry in blocking(entries).await {
            let outcome = match node.replica().rehearse(&entry) {
                Ok(()) => node.submit(&entry).await.map(drop),
                refused => refused,
            };
            let Entry::Bequest(page) = entry else { continue };
            if outcome.is_ok() {
                tracing::warn!("showed the deed of a committee that a decree has dropped");
            } else if outcome == Err(Rejection::BadSignature) && doubted.insert(page.term_key) {
                tracing::warn!(
                    "this node may have shares that the log needs, and cannot show how it came by them; \
                     if batches stay short of holders, ask the groups for `group accept-term {}`",
                    GroupKey(page.term_key)
                );
            }
        }
        sleep(PAUSE).await;
    }
}

impl Seat {
    /// Writes the deed from the first certified snapshot that has it.
    pub(super) async fn keep_deed(self: Arc<Self>) {
        let mut saved = self.node.log.secured.subscribe();
        while self.origin.is_none() {
            let seat = self.clone();
            if blocking(move || seat.write_deed()).await.is_some() {
                break;
            }
            _ = saved.changed().await;
        }
        self.has_deed.send_replace(true);
    }

    /// This blocks.
    fn write_deed(&self) -> Option<()> {
        let (node, tenure) = (&self.node, self.tenure);
        if read(node, tenure).is_none() {
            let certified = node.log.certified()?;
            let pages = Bequest::of(node.network(), &certified, tenure.partition, tenure.number)?;
            let descents = Descent::of(node.network(), &certified).into_iter().map(|it| Entry::Descent(it.into()));
            let entries = Vec::from_iter(descents.chain(pages.into_iter().map(|page| Entry::Bequest(page.into()))));
            files::replace_durably(&path(node, tenure), &wire::encode(&entries)).ok()?;
        }
        Some(())
    }

    /// Waits until this member could show the deed. Until then nothing may be erased on its word.
    pub(crate) async fn await_deed(&self) {
        _ = self.has_deed.subscribe().wait_for(|&has| has).await;
    }
}
