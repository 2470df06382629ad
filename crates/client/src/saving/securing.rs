//! Waiting until no decree can drop a block: 2t+1 members of a committee have it on disk, and a decree needs 2t+1 of their pledges.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::{Era, PartitionId, Position, Snapshot};
use tokio::time::sleep;

use super::links::Links;
use crate::wire::Secured;
use crate::{Replica, lock};

const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(200);

type Reached = Arc<tokio::sync::Mutex<Position>>;

/// How far each partition is known to have the log on disk. Drivers who share a batch share one round of calls.
#[derive(Default)]
pub(super) struct Securing(Mutex<BTreeMap<(Era, PartitionId), Reached>>);

impl Securing {
    /// Waits until a driver's committee, whichever that is by then, has a position on disk.
    pub async fn wait(&self, replica: &Replica, links: &Links, driver: &PublicKey, wanted: Secured) {
        let seated = |now: &Arc<Snapshot>| now.state.partition_of(driver).ok().map(|it| (it.id, it.committee.clone()));
        loop {
            let sitting = replica.until(seated).await;
            let reached = lock(&self.0).entry((wanted.era, sitting.0)).or_default().clone();
            let confirm = async {
                let mut reached = reached.lock().await;
                if *reached < wanted.position {
                    hear_quorum(links, &sitting.1, wanted).await;
                    *reached = wanted.position;
                }
            };
            tokio::select! {
                () = confirm => return,
                _ = replica.until(|now| seated(now).filter(|now| *now != sitting)) => {}
            }
        }
    }
}

async fn hear_quorum(links: &Links, committee: &Committee, wanted: Secured) {
    let ask = async |member| {
        while links.call(member, wanted, PATIENCE).await != Some(true) {
            sleep(PAUSE).await;
        }
    };
    let answers = FuturesUnordered::from_iter(committee.members.iter().map(|member| ask(member.id)));
    answers.take(committee.quorum()).count().await;
}
