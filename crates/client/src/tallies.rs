//! How near a partition's archive is to loss. That is in no log, so this is its members' word on their own censuses.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_archive::{NEEDED, SLOTS};
use ledgerline_ledger::{ENOUGH_SLOTS, Partition, State};
use ledgerline_messages::fragments::{AskTally, Tally};
use ledgerline_messages::wire;

use crate::{Follower, roughly};

/// For each partition, the median of its members who answer in time, unless it has no objects, or none does.
pub async fn tallies(follower: &Follower, state: &State, patience: Duration) -> Vec<Option<Tally>> {
    join_all(state.partitions().map(|partition| tally(follower, partition, patience))).await
}

async fn tally(follower: &Follower, partition: &Partition, patience: Duration) -> Option<Tally> {
    partition.archive().table()?;
    let peers = partition.committee.members.iter().filter_map(|member| follower.peer(&member.id));
    let answers = join_all(peers.map(|peer| wire::call(follower.endpoint(), peer, AskTally(partition.id), patience)));
    let mut tallies = Vec::from_iter(answers.await.into_iter().flatten().flatten());
    tallies.sort_by_key(|tally| tally.fewest);
    tallies.get(tallies.len().saturating_sub(1) / 2).copied()
}

/// The whole archive in a sentence, if there is one.
pub fn archive_summary(state: &State, tallies: &[Option<Tally>]) -> Option<String> {
    let tables = || state.partitions().zip(tallies).filter_map(|(it, tally)| Some((it.archive().table()?, *tally)));
    let objects =
        Some(tables().map(|(table, _)| table.directory.catalogue.count()).sum::<u64>()).filter(|&it| it > 0)?;
    let rows: u64 = state.partitions().map(Partition::archived_rows).sum();
    let scarcest = match tables().map(|(_, tally)| tally).collect::<Option<Vec<_>>>() {
        None => "how many fragments they have is unknown".into(),
        Some(all) if all.iter().all(|it| it.objects == 0) => "all have been given up".into(),
        Some(all) => {
            let (fewest, age_ms) = (all.iter().map(|it| it.fewest).min()?, all.iter().map(|it| it.age_ms).max()?);
            let age = roughly(Duration::from_millis(age_ms));
            format!(
                "{age} ago the scarcest had {fewest} of its {SLOTS} fragments with their owners, and it needs {NEEDED}"
            )
        }
    };
    Some(format!("Archived: {rows} padded rows, and {objects} objects; {scarcest}"))
}

/// What organisers must act on, if anything.
pub(crate) fn archive_alarm(partition: &Partition, tally: Option<Tally>) -> Option<String> {
    let id = partition.id;
    let Some(Tally { objects, fewest, scarce, out_of_reach, age_ms }) = tally else {
        let unknown = format!(
            "Whether partition {id}'s archived trips can be read is unknown: no member that answers has counted their fragments."
        );
        return (partition.archive().table().is_some() && partition.archived_rows() > 0).then_some(unknown);
    };
    let age = roughly(Duration::from_millis(age_ms));
    match (out_of_reach, scarce) {
        (0, 0) => None,
        (0, _) => Some(format!(
            "{age} ago, {scarce} of partition {id}'s {objects} archived objects had under {ENOUGH_SLOTS} fragments with their \
             owners, and one only {fewest}. If this lasts, bring nodes back, add some, or give their disks more room."
        )),
        _ => Some(format!(
            "Alarm: {age} ago, {out_of_reach} of partition {id}'s {objects} archived objects had too few fragments to be read. \
             Bring nodes back with their disks, or run `ledgerline archive put` on a whole copy."
        )),
    }
}
