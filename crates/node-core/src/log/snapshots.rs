//! Snapshots that wait for the council's endorsement.

use std::collections::VecDeque;

use ledgerline_client::Replica;
use ledgerline_council::GroupKey;
use ledgerline_ledger::{CertifiedSnapshot, Checkpoint, Council, Endorsed, Snapshot, Statement};

/// An endorsement mostly lands within a block or two, so only this many of the latest snapshots wait for one.
const LATEST: usize = 3;
/// So does one older snapshot, for this many blocks. Else a log in which all land later would certify none.
const PATIENCE: u64 = 128;

#[derive(Default)]
pub struct Candidates {
    /// Each with the council that sat by then.
    waiting: VecDeque<(Checkpoint, CertifiedSnapshot, Council)>,
    /// What the council has endorsed in their place, since it last endorsed one of them.
    rivals: Vec<Endorsed>,
}

impl Candidates {
    pub fn add(&mut self, snapshot: &Snapshot) -> Checkpoint {
        if self.waiting.len() > LATEST {
            let oldest_stays = snapshot.tip.height < self.waiting[0].0.height + PATIENCE;
            self.waiting.remove(oldest_stays.into());
        }
        let candidate = snapshot.encode();
        let checkpoint = candidate.checkpoint();
        self.waiting.push_back((checkpoint, candidate, snapshot.state.council().clone()));
        checkpoint
    }

    /// Reads a block's endorsements, and returns the latest snapshot that they certify. It reads them all, since nobody
    /// offers one twice. Their weights bound the pairings.
    pub fn endorse(&mut self, replica: &Replica, endorsements: &[Endorsed]) -> Option<CertifiedSnapshot> {
        let (network, mut certified) = (replica.network(), None);
        for &endorsed @ Endorsed { checkpoint, endorsement } in endorsements {
            let is_signed = |key, signature| GroupKey(key).endorsed(&checkpoint.digest(network), signature);
            let Some(index) = self.waiting.iter().position(|(own, ..)| own.height == checkpoint.height) else {
                continue;
            };
            let (own, _, council) = &self.waiting[index];
            if self.rivals.contains(&endorsed)
                || !is_signed(council.key(network), &endorsement[0])
                || !is_signed(council.term_key(network), &endorsement[1])
            {
                continue;
            }
            if *own == checkpoint {
                let snapshot = self.waiting.drain(..=index).next_back().map(|(_, snapshot, _)| snapshot);
                certified = snapshot.map(|snapshot| CertifiedSnapshot { endorsement: Some(endorsement), ..snapshot });
                self.rivals.retain(|rival| rival.checkpoint.height > checkpoint.height);
            } else {
                tracing::error!(height = checkpoint.height, "this node's state differs from the certified one");
                self.rivals.push(endorsed);
            }
        }
        certified
    }

    pub fn is_astray(&self) -> bool {
        !self.rivals.is_empty()
    }

    /// A stranger's snapshot, if it is one of the rivals, with nothing that its checkpoint does not cover.
    pub fn certify_rival(&self, snapshot: CertifiedSnapshot) -> Option<CertifiedSnapshot> {
        let checkpoint = snapshot.checkpoint();
        let rival = self.rivals.iter().find(|rival| rival.checkpoint == checkpoint)?;
        Some(CertifiedSnapshot { endorsement: Some(rival.endorsement), decreed: None, ..snapshot })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_council::Notary;

    use super::*;
    use crate::log::tests::starts::network;

    /// The pools drop all that a final block holds, and nobody offers an endorsement twice. So one that is passed over is lost.
    #[test]
    fn an_endorsement_counts_behind_any_number_that_are_forged() {
        let notary = Notary::fresh();
        let (replica, mut candidates) = (Replica::new(network(&notary)), Candidates::default());
        let checkpoint = candidates.add(&Snapshot::default());
        let genuine = notary.endorse(&checkpoint.digest(replica.network()));
        let block = [[[1; 48]; 2], [[2; 48]; 2], [genuine[0], [3; 48]], [[4; 48], genuine[1]], genuine];
        let block = block.map(|endorsement| Endorsed { checkpoint, endorsement });
        assert_eq!(candidates.endorse(&replica, &block).unwrap().endorsement, Some(genuine));
    }

    #[test]
    fn snapshots_are_certified_though_every_endorsement_is_ten_snapshots_late_and_the_first_never_comes() {
        let notary = Notary::fresh();
        let (replica, mut candidates) = (Replica::new(network(&notary)), Candidates::default());
        let (mut snapshot, mut on_their_way, mut certified) = (Snapshot::default(), VecDeque::new(), Vec::new());
        candidates.add(&snapshot);
        for height in 1..=200 {
            snapshot.tip.height = height;
            on_their_way.push_back(candidates.add(&snapshot));
            assert!(candidates.waiting.len() <= 4);
            if let Some(checkpoint) = on_their_way.pop_front_if(|oldest| oldest.height + 10 == height) {
                let endorsement = notary.endorse(&checkpoint.digest(replica.network()));
                certified.extend(candidates.endorse(&replica, &[Endorsed { checkpoint, endorsement }]));
            }
        }
        assert!(certified.len() >= 5 && certified.last().unwrap().height >= 180);
    }
}
