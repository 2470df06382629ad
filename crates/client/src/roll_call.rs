//! Who is there, and has shares. The log says so for as long as it goes on. Once it has stopped, only the nodes themselves can.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Partition, Ranges, Snapshot, State};
use ledgerline_messages::wire;
use ledgerline_messages::wire::AskStore;

use crate::{Follower, has_stopped};

/// What some nodes have just said, or failed to say.
#[derive(Default)]
pub struct RollCall {
    /// Whether each of those that were called has answered.
    answered: BTreeMap<PublicKey, bool>,
    /// Those that the log takes for holders, and that say that they have no share at all.
    pub emptied: BTreeSet<PublicKey>,
    /// Those that it takes for holders, and that cannot say. One that has just come back with an empty disk is among them at first.
    unsure: BTreeSet<PublicKey>,
}

impl RollCall {
    /// If the log has stopped, this asks the holders among those who have answered whether they still have shares.
    pub async fn complete(
        follower: &Follower,
        current: &Snapshot,
        answered: BTreeMap<PublicKey, bool>,
        patience: Duration,
    ) -> Self {
        let ask = async |partition: &Partition, id: PublicKey| {
            let peer = follower.peer(&id).filter(|_| answered.get(&id) == Some(&true))?;
            Some((id, wire::call(follower.endpoint(), peer, AskStore(partition.id), patience).await.ok().flatten()))
        };
        let partitions = current.state.partitions().filter(|_| has_stopped(current));
        let calls =
            Vec::from_iter(partitions.flat_map(|it| holders_of_any(it, &kept(it)).into_iter().map(|id| ask(it, id))));
        let said = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        let saying = |has_shares| said.iter().filter(|it| it.1 == has_shares).map(|it| it.0).collect();
        Self { answered, emptied: saying(Some(false)), unsure: saying(None) }
    }

    /// Whether a node has answered. For one that was not called, it is the log's word.
    pub fn is_there(&self, state: &State, id: &PublicKey) -> bool {
        self.answered.get(id).copied().unwrap_or(!state.roster().is_absent(id))
    }

    /// Whether it is there, and may hold what the log says.
    pub fn may_hold(&self, state: &State, id: &PublicKey) -> bool {
        self.is_there(state, id) && !self.emptied.contains(id) && !self.unsure.contains(id)
    }
}

fn kept(partition: &Partition) -> Ranges {
    Ranges::from(0..partition.extent.batches).without(&partition.lost)
}

/// The nodes that the log takes to have any of some batches. They may have lost their seats to a committee that waits for those.
pub(crate) fn holders_of_any(partition: &Partition, batches: &Ranges) -> BTreeSet<PublicKey> {
    let mut holders = BTreeSet::new();
    for custody in partition.custodies() {
        holders.extend(custody.holders_of_any(batches).iter().map(|seat| custody.committee.members[seat].id));
    }
    holders
}
