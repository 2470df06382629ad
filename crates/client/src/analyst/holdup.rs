//! Why a job is late, and when to stop waiting for it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::{JobId, Partition, PartitionId, Position, Ranges, Seats, Snapshot, Stage};
use tokio::time::timeout;

use crate::wire::{self, Health, Probe};
use crate::{Client, is_fresh};

/// How long trips may be out of reach before a job is refused, once the log has waited its grace for their holders.
const OUTAGE: Duration = Duration::from_secs(10);
/// How long a rescue may bring nothing. Then too few of the survivors are honest, though nobody can tell which.
const FRUITLESS: Duration = Duration::from_secs(120);

/// What an unfinished job or contribution seems to be waiting for.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Holdup {
    #[error("the log is not moving: too few of the council are running, or none can be reached")]
    Council,
    #[error(
        "only {contributed} of the {needed} drivers needed for a new version have contributed since version {last}; wait, or pass --version {last}"
    )]
    Gap { contributed: usize, needed: usize, last: Position },
    #[error("only {answering} members of partition {partition} answer, and {needed} must")]
    Quorum { partition: PartitionId, answering: usize, needed: usize },
    #[error(
        "only {holding} members of partition {partition} both answer and hold all of its shares, and {needed} must; \
         the others are catching up, or their disks are full"
    )]
    Holders { partition: PartitionId, holding: usize, needed: usize },
    #[error(
        "only {holding} members of partition {partition} that hold its trips are left, and it takes {needed} honest ones \
         to rescue them; ask again when more are back"
    )]
    Stranded { partition: PartitionId, holding: usize, needed: usize },
    #[error("it is queued behind other jobs")]
    Queue,
    #[error("it is still being worked on")]
    Working,
}

impl Client {
    /// Looks for the reason why a job is late, or else a contribution or a request that has not yet become a job.
    pub async fn holdup(&self, job: Option<JobId>) -> Holdup {
        const PATIENCE: Duration = Duration::from_millis(500);
        let current = self.replica().current();
        let jobs = current.state.jobs();
        let stage = job.and_then(|job| Some(jobs.get(&job)?.stage));
        if !is_fresh(current.tip) {
            return Holdup::Council;
        } else if let (Some(Stage::Waiting), Some(last)) = (stage, jobs.last_version()) {
            let needed = self.network().parameters().version_gap as usize;
            return Holdup::Gap { contributed: jobs.contributors(), needed, last: last.position };
        }
        let short = current.state.partitions().map(async |partition| {
            let healths = join_all(partition.committee.members.iter().map(|it| self.probe(it.id, PATIENCE))).await;
            let (answering, needed) = (healths.iter().flatten().count(), partition.committee.quorum());
            let keeps_up = |&seat: &usize| healths[seat].is_some_and(|health| is_fresh(health.tip));
            let (holding, partition) = (partition.holders().iter().filter(keeps_up).count(), partition.id);
            let unheld = (holding < needed).then_some(Holdup::Holders { partition, holding, needed });
            (answering < needed).then_some(Holdup::Quorum { partition, answering, needed }).or(unheld)
        });
        let otherwise = if let Some(Stage::Queued(_)) = stage { Holdup::Queue } else { Holdup::Working };
        join_all(short).await.into_iter().flatten().next().unwrap_or(otherwise)
    }

    /// Finds a partition whose trips have so few holders that answer that they cannot even be rescued. If no member of
    /// any partition answers, the trouble may be at this end, and it finds none.
    pub async fn stranded(&self) -> Option<Holdup> {
        const PATIENCE: Duration = Duration::from_secs(2);
        let current = self.replica().current();
        let members = current.state.partitions().flat_map(Partition::custodies).flat_map(|it| &it.committee.members);
        let ids = BTreeSet::from_iter(members.map(|member| member.id));
        let answers = join_all(ids.into_iter().map(async |id| self.probe(id, PATIENCE).await.map(|_| id))).await;
        let answering = BTreeSet::from_iter(answers.into_iter().flatten());
        let present = |it: &Committee| (0..it.n()).filter(|&seat| answering.contains(&it.members[seat].id)).collect();
        let mut partitions = current.state.partitions().filter(|_| !answering.is_empty());
        partitions.find_map(|it| shortage(it, it.committee.t() + 1, present)).map(|found| found.0)
    }

    /// Waits until some trips have been out of reach for so long that a job should be refused. A shorter outage only delays it.
    pub async fn outage(&self) -> Holdup {
        let lost = async {
            loop {
                self.lasting(OUTAGE, |it| it.t() + 1).await;
                if let Some(stranded) = self.stranded().await {
                    return stranded;
                }
            }
        };
        tokio::select! {
            stranded = lost => stranded,
            stranded = self.lasting(FRUITLESS, Committee::quorum) => stranded,
        }
    }

    /// Waits until the log has shown for `patience` that the very same batches have fewer holders than `needed`.
    async fn lasting(&self, patience: Duration, needed: fn(&Committee) -> usize) -> Holdup {
        let find = |current: &Arc<Snapshot>| {
            let serving = |committee: &Committee| current.state.roster().serving(committee);
            current.state.partitions().find_map(|it| shortage(it, needed(&it.committee), serving))
        };
        loop {
            let (stranded, batches) = self.replica().until(find).await;
            let eased = self.replica().until(|current| find(current).is_none_or(|now| now.1 != batches).then_some(()));
            if timeout(patience, eased).await.is_err() {
                return stranded;
            }
        }
    }

    async fn probe(&self, id: PublicKey, patience: Duration) -> Option<Health> {
        wire::call(self.follower().endpoint(), self.follower().peer(&id)?, Probe, patience).await.ok()
    }
}

/// The batches of a partition that no committee has `needed` holders of, among those `present`.
fn shortage(partition: &Partition, needed: usize, present: impl Fn(&Committee) -> Seats) -> Option<(Holdup, Ranges)> {
    let all = Ranges::from(0..partition.extent.batches);
    let mut short = vec![all.clone(); needed];
    for custody in partition.custodies() {
        let missing = present(&custody.committee).iter().filter_map(|seat| custody.missing(seat));
        short
            .iter_mut()
            .zip(held_by_more_than(&all, missing, needed))
            .for_each(|(short, held)| *short = short.without(&held));
    }
    let holding = short.iter().position(|batches| !batches.is_empty())?;
    Some((Holdup::Stranded { partition: partition.id, holding, needed: partition.committee.t() + 1 }, short.pop()?))
}

/// For each number below `limit`, the batches that have more holders than that, given what each member is missing.
fn held_by_more_than<'a>(all: &Ranges, members: impl Iterator<Item = &'a Ranges>, limit: usize) -> Vec<Ranges> {
    let mut held = vec![Ranges::default(); limit];
    for missing in members {
        for count in (0..limit).rev() {
            let gained = count.checked_sub(1).map_or(all, |fewer| &held[fewer]).without(missing);
            held[count].add(&gained);
        }
    }
    held
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_are_counted_for_each_batch_and_not_for_all_together() {
        let (all, missing) = (Ranges::from(0..4), [0..1, 1..2, 2..4, 3..4].map(Ranges::from));
        let held = held_by_more_than(&all, missing.iter(), 4);
        assert_eq!(held, [all.clone(), all, Ranges::from(0..3), Ranges::default()]);
    }
}
