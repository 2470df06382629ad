//! Long snapshots that followers are fetching piece by piece. That may take longer than a snapshot stays the latest.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_ledger::CertifiedSnapshot;
use ledgerline_sharing::Digest;
use tokio::time::Instant;

/// A snapshot is kept for this long after anybody last asked for some of it.
const IDLE: Duration = Duration::from_secs(40);
/// Beyond this, those that have been idle longest go sooner. The one that was asked for last always stays.
const MOST_BYTES: usize = 128 << 20;

struct Loan {
    snapshot: Arc<CertifiedSnapshot>,
    pieces: Vec<Digest>,
    asked: Instant,
}

/// In the order in which they were last asked for.
#[derive(Default)]
pub struct Loans(Vec<Loan>);

impl Loans {
    /// Keeps a snapshot, and returns the hashes of its pieces.
    pub fn lend(&mut self, snapshot: &Arc<CertifiedSnapshot>) -> Vec<Digest> {
        let known = self.0.iter().position(|loan| Arc::ptr_eq(&loan.snapshot, snapshot));
        let pieces = known.map_or_else(|| snapshot.pieces(), |index| self.0.remove(index).pieces);
        self.0.push(Loan { snapshot: snapshot.clone(), pieces: pieces.clone(), asked: Instant::now() });
        while self.0.len() > 1 && self.0.iter().map(|loan| loan.snapshot.bytes.len()).sum::<usize>() > MOST_BYTES {
            self.0.remove(0);
        }
        pieces
    }

    /// Snapshots may have a piece in common, and then each of them is kept for the one who asks.
    pub fn piece(&mut self, digest: &Digest) -> Option<Vec<u8>> {
        let mut found = None;
        for loan in &mut self.0 {
            if let Some(index) = loan.pieces.iter().position(|piece| piece == digest) {
                loan.asked = Instant::now();
                found = Some((loan.snapshot.clone(), index));
            }
        }
        self.0.sort_by_key(|loan| loan.asked);
        let (snapshot, index) = found?;
        snapshot.bytes.chunks(CertifiedSnapshot::PIECE_BYTES).nth(index).map(Vec::from)
    }

    #[cfg(test)]
    pub fn age(&mut self, by: Duration) {
        self.0.iter_mut().for_each(|loan| loan.asked -= by);
    }

    /// Lets go of the idle ones, and returns the height of the oldest that is left.
    pub fn tidy(&mut self) -> Option<u64> {
        self.0.retain(|loan| loan.asked.elapsed() < IDLE);
        self.0.iter().map(|loan| loan.snapshot.height).min()
    }
}
