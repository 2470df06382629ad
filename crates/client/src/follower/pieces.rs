//! Fetching a snapshot that is too long for one reply.

use std::time::Duration;

use ledgerline_council::GroupKey;
use ledgerline_ledger::CertifiedSnapshot;
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Follow, NoReply, Piece, Update};
use ledgerline_net::Peer;

use super::Follower;

/// For each piece. A line of 300 kbit/s will do.
const PATIENCE: Duration = Duration::from_secs(30);

impl Follower {
    /// Asks a node for an update, and then for any [pieces](Update::pieces) of its snapshot. None is fetched before the council's
    /// word for them has been checked, so a liar cannot send more than the state is long.
    pub async fn ask(&self, peer: Peer, follow: Follow, patience: Duration) -> Result<Update, NoReply> {
        let mut update = wire::call(&self.endpoint, peer, follow, patience).await?;
        if update.pieces.is_empty() {
            return Ok(update);
        }
        let snapshot = update.snapshot.as_mut().ok_or(NoReply::Malformed)?;
        let endorsed = |key, digest: &_, endorsement: &_| GroupKey(key).endorsed(digest, endorsement);
        let checked = snapshot.verify_pieces(self.replica.network(), &self.replica.current(), &update.pieces, endorsed);
        checked.ok().filter(|()| snapshot.bytes.is_empty()).ok_or(NoReply::Malformed)?;
        for &digest in &update.pieces {
            let piece = wire::call(&self.endpoint, peer, Piece(digest), PATIENCE).await?;
            snapshot.bytes.extend(piece.filter(|it| CertifiedSnapshot::piece(it) == digest).ok_or(NoReply::Malformed)?);
        }
        Ok(update)
    }
}
