//! Confirming packs and drafts of the key table, so that their sources can be retired.
//!
//! 2t+1 signatures made a pack, and t of those may be liars'. So a member confirms one only when the log takes every fellow who serves to
//! hold it, or when those who do not have long had the chance to be topped up.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_committee::{PublicKey, Signature};
use ledgerline_ledger::{Confirmation, Derived, Entry, History, Kind, Partition, Ranges, Snapshot, Statement};
use ledgerline_messages::repair_sessions::Confirm;
use ledgerline_sharing::Digest;
use tokio::time::{Instant, sleep};

use super::Deriver;
use crate::audit::lacking;
use crate::{FOR_TOP_UPS, TURN, custody_of, lock};

/// Since when each pack has been due for its confirmation, as far as this member has seen.
pub(super) type Waits = BTreeMap<u64, Instant>;

impl Deriver {
    pub(super) async fn confirm_packs(&self) {
        let (node, committee) = (&self.seat.node, &self.seat.committee);
        loop {
            let occasion = |current: &Arc<Snapshot>| self.confirmations_due(current).map(|it| it.0.derived.reshared);
            if occasion(&node.replica().current()).is_none() {
                lock(&self.waits).clear();
            }
            let occasion = Digest::of("turn to confirm", &node.replica().until(occasion).await);
            sleep(TURN * (1 + self.tasks.turn(committee, &occasion))).await;
            let (present, current) = (self.tasks.detector.of(committee).await, node.caught_up().await);
            self.seat.reach(&current).await;
            let Some(word) = self.ready(&current).first().and_then(|&it| self.confirmation(&current, it)) else {
                continue;
            };
            let attested = self.canvass.attest(present, word, Confirm).await;
            tracing::info!(tenure = ?self.seat.tenure, ?word.batch, signers = attested.signatures.len(), "confirming a derived batch");
            if attested.signatures.len() >= committee.quorum() {
                _ = node.submit(&Entry::Confirmation(attested)).await;
            }
        }
    }

    /// `None` unless this member's committee sits, and some are.
    fn confirmations_due<'a>(&self, current: &'a Snapshot) -> Option<(&'a Partition, Vec<Derived>)> {
        let (partition, _) = custody_of(&self.seat, current).filter(|(it, own)| it.tenure == own.tenure)?;
        Some((partition, current.state.confirmations_due(partition))).filter(|(_, due)| !due.is_empty())
    }

    /// The packs that are due, and that no fellow is waited for. A draft waits for the owners of the slots instead.
    fn ready(&self, current: &Snapshot) -> Vec<Derived> {
        let Some((partition, mut due)) = self.confirmations_due(current) else { return Vec::new() };
        let (fellows, mut waits) = (current.state.roster().serving(&partition.committee), lock(&self.waits));
        waits.retain(|&number, _| due.iter().any(|pack| pack.number() == number));
        due.retain(|pack| {
            // Nothing stands on a table before a Release has found it with the next committee.
            if pack.kind == Kind::Table {
                return self.spreader.has_counted(current);
            }
            let since = *waits.entry(pack.number()).or_insert_with(Instant::now);
            fellows.without(partition.holders_of(pack.number())).is_empty()
                || !self.canvass.timing.is_running(since, FOR_TOP_UPS)
        });
        due
    }

    /// The seat must have reached the state.
    fn confirmation(&self, current: &Snapshot, batch: Derived) -> Option<Confirmation> {
        let ((partition, own), index) = (custody_of(&self.seat, current)?, self.seat.index());
        let (mut packed, index) = (partition.packed_for(0), index.borrow());
        match batch.row_group() {
            Some(group) => packed.add(partition.row_groups().get(group)?),
            None => packed = Ranges::default(),
        }
        Some(Confirmation {
            partition: partition.id,
            tenure: own.tenure,
            made_ms: current.tip.moment.time_ms,
            batch,
            reshared: own.derived.reshared,
            packed_rows: packed.iter().filter_map(|number| index.get(number)).map(|it| it.rows() as u64).sum(),
        })
    }

    /// Signs if every byte of the pack reads back from this member's disk.
    pub(crate) async fn confirm(&self, caller: PublicKey, word: Confirmation) -> Option<Signature> {
        self.seat.committee.seat_of(&caller)?;
        // Waiting for the log's clock keeps a signature from being dated ahead.
        let reached = |now: &Arc<Snapshot>| (now.tip.moment.time_ms >= word.made_ms).then(|| now.clone());
        let (node, current) = (&self.seat.node, self.seat.node.replica().until(reached).await);
        self.seat.reach(&current).await;
        let own = self.ready(&current).contains(&word.batch).then(|| self.confirmation(&current, word.batch))??;
        (Confirmation { made_ms: word.made_ms, ..own } == word).then_some(())?;
        if !lacking(&self.seat, Ranges::from_iter([word.batch.number()])).await?.is_empty() {
            self.seat.doubt();
            return None;
        }
        let has_its_record = node.has_on_disk(History::Custody(word.partition, word.tenure), &current).await;
        has_its_record.then(|| node.keys().signing.sign(&word.digest(node.network())))
    }
}
