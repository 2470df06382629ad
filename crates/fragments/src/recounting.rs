//! Counting, for the groups, the fragments of objects that they would give up.

use ledgerline_client::Unreadable;
use ledgerline_ledger::{DatedSignature, Statement, Target};
use ledgerline_messages::fragments::AskRecount;

use crate::Fragments;

impl Fragments {
    /// Signs if all those objects are lost. It takes a majority's petition, since a count asks every node.
    pub async fn recount(&self, AskRecount(petition): AskRecount) -> Option<DatedSignature> {
        let Target::Unreadable { partition, batches, .. } = &petition.resolution else { return None };
        let (node, current) = (&self.node, self.node.caught_up().await);
        let network = node.network().in_era(current.state.era());
        current.state.check_petition(&network, current.tip.moment, &petition).ok()?;
        let partition = current.state.partition(*partition).ok()?;
        partition.committee.seat_of(&node.id())?;

        let _recounting = self.recounting.lock().await;
        (Unreadable::among(node.follower(), partition, batches).await?.batches == *batches).then_some(())?;
        let made_ms = node.replica().current().tip.moment.time_ms;
        Some(DatedSignature::new(&node.keys().signing, &partition.recount(batches).digest(&network), made_ms))
    }
}
