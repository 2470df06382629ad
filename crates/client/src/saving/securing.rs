//! A receipt waits until its block is [safe from decrees](crate::securing).

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::{Era, PartitionId, Position, Snapshot};
use ledgerline_messages::saving::AwaitSaved;
use ledgerline_messages::wire::Secured;
use tokio::sync::watch;

use super::links::Links;
use crate::securing::{PATIENCE, await_quorum};
use crate::{Replica, lock};

#[derive(Default)]
struct Reached {
    position: watch::Sender<Position>,
    asking: tokio::sync::Mutex<()>,
}

impl Reached {
    fn raise(&self, to: Position) {
        self.position.send_modify(|position| *position = to.max(*position));
    }
}

/// How far each partition is known to have the log on disk. Drivers who share a batch share one round of calls.
#[derive(Default)]
pub(super) struct Securing(Mutex<BTreeMap<(Era, PartitionId), Arc<Reached>>>);

impl Securing {
    /// Asks a committee before it has saved an upload, so that its answers come with the block and not a round trip later.
    pub async fn ask_ahead(
        &self,
        links: &Links,
        whose @ (era, _): (Era, PartitionId),
        committee: &Committee,
        upload: AwaitSaved,
    ) {
        let answers =
            FuturesUnordered::from_iter(committee.members.iter().map(|it| links.call(it.id, upload, PATIENCE)));
        let position = |answer: Option<Option<Secured>>| {
            std::future::ready(answer.flatten().filter(|it| it.era == era).map(|it| it.position))
        };
        let mut positions: Vec<_> = answers.filter_map(position).take(committee.quorum()).collect().await;
        positions.sort();
        if positions.len() == committee.quorum() {
            lock(&self.0).entry(whose).or_default().raise(positions[0]);
        }
    }

    /// Waits until a driver's committee, whichever that is by then, has a position on disk.
    pub async fn wait(&self, replica: &Replica, links: &Links, driver: &PublicKey, wanted: Secured) {
        let seated = |now: &Arc<Snapshot>| now.state.partition_of(driver).ok().map(|it| (it.id, it.committee.clone()));
        loop {
            let sitting = replica.until(seated).await;
            let reached = lock(&self.0).entry((wanted.era, sitting.0)).or_default().clone();
            let mut known = reached.position.subscribe();
            let confirm = async {
                let _turn = reached.asking.lock().await;
                if *reached.position.borrow() < wanted.position {
                    let ask = async |member| links.call(member, wanted, PATIENCE).await == Some(true);
                    await_quorum(&sitting.1, ask).await;
                    reached.raise(wanted.position);
                }
            };
            tokio::select! {
                _ = known.wait_for(|&known| known >= wanted.position) => return,
                () = confirm => return,
                _ = replica.until(|now| seated(now).filter(|now| *now != sitting)) => {}
            }
        }
    }
}
