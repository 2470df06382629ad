//! Snapshots that wait for the council's endorsements.

use std::collections::VecDeque;

use ledgerline_ledger::{CertifiedSnapshot, Checkpoint, Network, Signed, Snapshot};

/// Endorsements land within a block or two. A snapshot that has waited for this many successors never will get them.
const WAITING: usize = 3;

#[derive(Default)]
pub struct Candidates(VecDeque<(Checkpoint, CertifiedSnapshot)>);

impl Candidates {
    pub fn add(&mut self, snapshot: &Snapshot) -> Checkpoint {
        if self.0.len() == WAITING {
            self.0.pop_front();
        }
        let candidate = snapshot.encode();
        let checkpoint = candidate.checkpoint();
        self.0.push_back((checkpoint, candidate));
        checkpoint
    }

    /// Counts a block's endorsements, and returns the latest snapshot that they complete. Those that come after enough
    /// have been counted are not even checked.
    pub fn endorse(&mut self, network: &Network, endorsements: &[Signed<Checkpoint>]) -> Option<CertifiedSnapshot> {
        let mut certified = None;
        for endorsement in endorsements.iter().filter(|endorsement| network.in_council(&endorsement.signer)) {
            if let Some(index) = self.0.iter().position(|(checkpoint, _)| *checkpoint == endorsement.statement)
                && endorsement.verify(network).is_ok()
            {
                let collected = &mut self.0[index].1.endorsements;
                collected.insert(endorsement.signer, endorsement.signature);
                if collected.len() >= network.endorsements_needed() {
                    certified = self.0.drain(..=index).next_back().map(|(_, snapshot)| snapshot);
                }
            }
        }
        certified
    }
}
