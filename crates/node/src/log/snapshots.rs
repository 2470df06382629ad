//! Snapshots that wait for the council's endorsement.

use std::collections::VecDeque;

use ledgerline_client::Replica;
use ledgerline_ledger::{CertifiedSnapshot, Checkpoint, Endorsed, Snapshot, Statement};

/// An endorsement lands within a block or two. A snapshot that has waited for this many successors never will get one.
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

    /// Reads a block's endorsements, and returns the latest snapshot that they certify. Each costs a pairing, so it
    /// reads no more than the members could honestly have offered.
    pub fn endorse(&mut self, replica: &Replica, endorsements: &[Endorsed]) -> Option<CertifiedSnapshot> {
        let (network, mut certified) = (replica.network(), None);
        for &Endorsed { checkpoint, endorsement } in endorsements.iter().take(network.council_size()) {
            if let Some(index) = self.0.iter().position(|(candidate, _)| *candidate == checkpoint)
                && replica.council_key().endorsed(&checkpoint.digest(network), &endorsement)
            {
                let snapshot = self.0.drain(..=index).next_back().map(|(_, snapshot)| snapshot);
                certified = snapshot.map(|snapshot| CertifiedSnapshot { endorsement: Some(endorsement), ..snapshot });
            }
        }
        certified
    }
}
