//! Keeping a committee's [deed](ledgerline_ledger::Deed) beside its shares, and showing it if a decree drops that committee.
//!
//! Such a folder is an *orphan*, and may have the only shares of a partition that did not pledge. It stays while the log seeks
//! heirs, and is opened again if the log takes its committee back.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_council::GroupKey;
use ledgerline_disk::{FileError, Found};
use ledgerline_ledger::{Bequest, Descent, Entry, Rejection};
use ledgerline_messages::wire;
use ledgerline_node_core::Node;
use ledgerline_node_core::tenure::orphans;
use tokio::time::sleep;

use super::{Seat, Tenure};
use crate::blocking;

/// The file has the entries that show it, in their order.
const DEED: &str = "deed";
const PAUSE: Duration = Duration::from_secs(1);

/// It is asked again and again, so a deed that is unavailable is only shown later.
fn read(node: &Node, tenure: Tenure) -> Option<Vec<Entry>> {
    match tenure.folder(node.folder()).ok()??.decode(DEED).ok()? {
        Found::Sound(entries) => Some(entries),
        Found::Absent | Found::Damaged => None,
    }
}

/// Puts the orphans' deeds in the log, whenever it would take them.
pub(super) async fn show(node: &Arc<Node>) -> Infallible {
    let mut doubted = BTreeSet::new();
    loop {
        let current = node.replica().until(|now| now.state.seeks_heirs().then(|| now.clone())).await;
        let own = node.clone();
        let entries = move || {
            let orphans = orphans(own.folder(), &current.state).unwrap_or_default();
            Vec::from_iter(orphans.into_iter().filter_map(|it| read(&own, it)).flatten())
        };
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
            match blocking(move || seat.write_deed()).await {
                Ok(true) => break,
                Ok(false) => _ = saved.changed().await,
                Err(error) => {
                    tracing::warn!(%error, "cannot keep a committee's deed yet");
                    sleep(PAUSE).await;
                }
            }
        }
        self.has_deed.send_replace(true);
    }

    /// Returns whether it is on disk, which takes a snapshot that has it. This blocks.
    fn write_deed(&self) -> Result<bool, FileError> {
        if let Found::Sound(_) = self.folder.decode::<Vec<Entry>>(DEED)? {
            // Whoever wrote it may not have got as far as this.
            return self.folder.sync().map(|()| true);
        }
        let Some(entries) = self.deed() else { return Ok(false) };
        self.folder.replace(DEED, &wire::encode(&entries)).map(|()| true)
    }

    /// Writes the deed again if it is gone or damaged. This blocks.
    pub(super) fn mend_deed(&self) -> Result<(), FileError> {
        let was_written = self.origin.is_none() && *self.has_deed.borrow();
        if was_written && read(&self.node, self.tenure).is_none() { self.write_deed().map(drop) } else { Ok(()) }
    }

    fn deed(&self) -> Option<Vec<Entry>> {
        let (network, certified) = (self.node.network(), self.node.log.certified()?);
        let pages = Bequest::of(network, &certified, self.tenure.partition, self.tenure.number)?;
        let descents = Descent::of(network, &certified).into_iter().map(|it| Entry::Descent(it.into()));
        Some(descents.chain(pages.into_iter().map(|page| Entry::Bequest(page.into()))).collect())
    }

    /// Waits until this member could show the deed. Until then nothing may be erased on its word.
    pub async fn await_deed(&self) {
        _ = self.has_deed.subscribe().wait_for(|&has| has).await;
    }
}
