//! How near a partition's archive is to loss. That is in no log, so this is its members' word on their own censuses.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_archive::NEEDED;
use ledgerline_ledger::{ENOUGH_SLOTS, Partition, PartitionId};
use ledgerline_messages::fragments::{AskTally, Tally};
use ledgerline_messages::wire;

use crate::Follower;

/// The median of those who answer in time, unless the partition has no objects, or none does.
pub async fn tally(follower: &Follower, partition: &Partition, patience: Duration) -> Option<Tally> {
    partition.archive().table()?;
    let peers = partition.committee.members.iter().filter_map(|member| follower.peer(&member.id));
    let answers = join_all(peers.map(|peer| wire::call(follower.endpoint(), peer, AskTally(partition.id), patience)));
    let mut tallies = Vec::from_iter(answers.await.into_iter().flatten().flatten());
    tallies.sort_by_key(|tally| tally.fewest);
    tallies.get(tallies.len().saturating_sub(1) / 2).copied()
}

/// What organisers must act on, if anything.
pub fn archive_alarm(partition: PartitionId, Tally { objects, fewest, scarce, out_of_reach }: Tally) -> Option<String> {
    match (out_of_reach, scarce) {
        (0, 0) => None,
        (0, _) => Some(format!(
            "{scarce} of partition {partition}'s {objects} archived objects have under {ENOUGH_SLOTS} fragments, and one has {fewest} \
             of the {NEEDED} that it needs. They are being repaired. If this lasts, bring nodes back or add some."
        )),
        _ => Some(format!(
            "Alarm: {out_of_reach} of partition {partition}'s {objects} archived objects have too few fragments to be read. Bring \
             nodes back with their disks, or run `ledgerline archive put` on a whole copy."
        )),
    }
}
