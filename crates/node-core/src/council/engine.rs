//! All that the rest of a node asks of its seat on the council.

use bytes::Bytes;
use ledgerline_council::{Council, Endorsement, Rejected};
use ledgerline_net::BoxFuture;
use ledgerline_sharing::Digest;

/// A member's end of the BFT engine. It is a [`Council`], except in the simulator.
pub trait Engine: Send + Sync {
    /// See [`Council::submit`].
    fn submit(&self, entry: Bytes) -> Result<(), Rejected>;

    /// See [`Council::endorse`].
    fn endorse(&self, digest: Digest) -> BoxFuture<'_, Option<Endorsement>>;

    /// See [`Council::beacon`].
    fn beacon(&self, round: u64) -> Option<Vec<u8>>;

    /// See [`Council::is_voting`].
    fn is_voting(&self) -> bool;
}

impl Engine for Council {
    fn submit(&self, entry: Bytes) -> Result<(), Rejected> {
        self.submit(entry)
    }

    fn endorse(&self, digest: Digest) -> BoxFuture<'_, Option<Endorsement>> {
        Box::pin(self.endorse(digest))
    }

    fn beacon(&self, round: u64) -> Option<Vec<u8>> {
        self.beacon(round)
    }

    fn is_voting(&self) -> bool {
        self.is_voting()
    }
}
