//! A receipt waits until its block is [safe from decrees](crate::securing).

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Era, PartitionId, Position, Snapshot};

use super::links::Links;
use crate::securing::{PATIENCE, await_quorum};
use crate::wire::Secured;
use crate::{Replica, lock};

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
                    let ask = async |member| links.call(member, wanted, PATIENCE).await == Some(true);
                    await_quorum(&sitting.1, ask).await;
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
