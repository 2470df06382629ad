//! Which objects the log vouches for. The state has only each catalogue's root and its last object.
//!
//! Whoever follows the log adds each new object to the catalogue that it has. Only one that starts, or has missed some, asks a member.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use ledgerline_ledger::archive::{Catalogued, DirectoryRoot, Name, Table};
use ledgerline_ledger::{Partition, PartitionId, State};
use ledgerline_messages::directory::{DirectoryPart, FetchDirectory};
use ledgerline_messages::wire;
use tokio::time::{Instant, sleep};

use crate::follower::shuffled;
use crate::{Follower, lock};

/// Each member is asked so long after the last, unless that has failed.
const HEAD_START: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(30);
/// After nobody has answered, nobody is asked for so long.
const REST: Duration = Duration::from_secs(2);

/// The catalogues that have been checked so far.
#[derive(Default)]
pub struct Catalogues(Mutex<BTreeMap<PartitionId, Arc<tokio::sync::Mutex<Known>>>>);

#[derive(Default)]
struct Known {
    root: Option<DirectoryRoot>,
    objects: Arc<Vec<Catalogued>>,
    names: BTreeSet<Name>,
    failed: Option<Instant>,
}

impl Catalogues {
    /// A table's objects, the oldest first, unless no member gives them.
    pub async fn of(&self, follower: &Follower, partition: &Partition, table: &Table) -> Option<Arc<Vec<Catalogued>>> {
        self.look(follower, partition, table, |known| known.objects.clone()).await
    }

    /// The names of a partition's objects that the groups have not given up, unless no member gives them.
    pub async fn kept(&self, follower: &Follower, partition: &Partition, table: &Table) -> Option<Vec<Name>> {
        let objects = self.of(follower, partition, table).await?;
        let kept = objects.iter().filter(|it| !partition.has_given_up(&it.scope.batches.clone().into()));
        Some(kept.map(|it| it.name).collect())
    }

    /// Whether some table or draft has an object, unless that cannot be found out.
    pub async fn has(&self, follower: &Follower, state: &State, name: &Name) -> Option<bool> {
        if state.partitions().flat_map(|it| it.archive().tables()).any(|table| table.last.name == *name) {
            return Some(true);
        }
        let tables = state.partitions().filter_map(|partition| Some((partition, partition.archive().table()?)));
        let look = |(partition, table)| self.look(follower, partition, table, |known| known.names.contains(name));
        let (mut looks, mut answer) = (FuturesUnordered::from_iter(tables.map(look)), Some(false));
        while let Some(has) = looks.next().await {
            match has {
                Some(true) => return has,
                Some(false) => {}
                None => answer = None,
            }
        }
        answer
    }

    async fn look<T>(
        &self,
        follower: &Follower,
        partition: &Partition,
        table: &Table,
        read: impl FnOnce(&Known) -> T,
    ) -> Option<T> {
        let known = lock(&self.0).entry(partition.id).or_default().clone();
        let mut known = known.lock().await;
        if known.root.as_ref() != Some(&table.directory) {
            let earlier = known.objects.iter().take(table.directory.catalogue.count().saturating_sub(1) as usize);
            let mut objects = Vec::from_iter(earlier.chain([&table.last]).cloned());
            if !table.directory.has_catalogue(&objects) {
                known.failed.is_none_or(|failed| failed.elapsed() >= REST).then_some(())?;
                let fetched = fetch(follower, partition, table).await;
                known.failed = fetched.is_none().then(Instant::now);
                objects = fetched?;
            }
            let names = objects.iter().map(|object| object.name).collect();
            *known = Known { root: Some(table.directory.clone()), objects: objects.into(), names, failed: None };
        }
        Some(read(&known))
    }
}

async fn fetch(follower: &Follower, partition: &Partition, table: &Table) -> Option<Vec<Catalogued>> {
    let holders = partition.custodies().flat_map(|it| it.committee.members.iter().map(|member| member.id));
    let mut peers = shuffled(holders.filter_map(|id| follower.peer(&id)).collect()).into_iter();
    let ask = async |peer| {
        let call = FetchDirectory { partition: partition.id, table: table.number(), part: DirectoryPart::Catalogue };
        let objects: Vec<_> =
            borsh::from_slice(&wire::call(follower.endpoint(), peer, call, PATIENCE).await.ok()??).ok()?;
        table.directory.has_catalogue(&objects).then_some(objects)
    };
    let mut calls = FuturesUnordered::new();
    loop {
        calls.extend(peers.next().map(|peer| ask(peer).boxed()));
        tokio::select! {
            ended = calls.next() => if let objects @ Some(_) = ended? {
                return objects;
            },
            () = sleep(HEAD_START) => {}
        }
    }
}
