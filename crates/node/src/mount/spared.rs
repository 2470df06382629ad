//! When a node whose `data` is empty may start afresh, though a disk may yet be mounted there.
//!
//! The mount would hide all that the node had saved meanwhile, which makes it a member with an old disk. A committee can bear t of those.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::wire::{self, Probe};
use ledgerline_client::{Client, files, is_current};
use ledgerline_committee::{Member, PublicKey, SigningKey};
use ledgerline_sharing::Seed;
use tokio::time::sleep;

use crate::Folder;

/// Most disks that are late have come by then.
const GRACE: Duration = Duration::from_secs(30);
const PATIENCE: Duration = Duration::from_secs(5);

/// Waits until the log grows without this node, and a quorum of each of its committees runs with shares on its disks.
pub(super) async fn until_spared(folder: &Folder) {
    sleep(GRACE).await;
    let (Ok(network), Ok(id)) = (folder.network(), folder.id()) else { return std::future::pending().await };
    let client =
        Client::start(Arc::new(network), &SigningKey::new(&Seed::fresh()), None, files::read_hints(&folder.hints()));
    while !is_spared(&client, id).await {
        sleep(PATIENCE).await;
    }
}

async fn is_spared(client: &Client, id: PublicKey) -> bool {
    let current = client.replica().until(|current| is_current(current).then(|| current.clone())).await;
    let has_shares = async |member: &Member| {
        let Some(peer) = client.follower().peer(&member.id).filter(|peer| peer.key != id) else { return false };
        wire::call(client.follower().endpoint(), peer, Probe, PATIENCE).await.is_ok_and(|health| health.keeps_shares)
    };
    for committee in Vec::from_iter(current.state.custodies_of(id).map(|(_, custody, _)| &custody.committee)) {
        if join_all(committee.members.iter().map(has_shares)).await.into_iter().filter(|&it| it).count()
            < committee.quorum()
        {
            return false;
        }
    }
    true
}
