//! Finding the retired batches whose objects are lost. Each group that signs does that, and then the partition's members.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_archive::{Losses, Name};
use ledgerline_committee::{Class, PublicKey};
use ledgerline_ledger::archive::Catalogued;
use ledgerline_ledger::{Dated, Entry, Partition, Ranges, Resolved, Statement, Target};
use ledgerline_messages::fragments::AskRecount;
use ledgerline_messages::wire;

use crate::{Catalogues, Follower};

/// A count waits four times for nodes that are silent, and may then try to read.
const COUNTING: Duration = Duration::from_secs(300);

/// What a count of some objects' fragments has found.
pub struct Unreadable {
    /// The batches of those that are lost.
    pub batches: Ranges,
    /// The nodes that may have what the others need, and do not give it.
    pub awaited: BTreeSet<PublicKey>,
}

impl Unreadable {
    /// Counts the fragments of a partition's objects that have any of some batches, unless no member gives their catalogue.
    pub async fn among(follower: &Follower, partition: &Partition, batches: &Ranges) -> Option<Self> {
        let table = partition.archive().table()?;
        let catalogue = Catalogues::default().of(follower, partition, table).await?;
        let is_wanted = |object: &&Catalogued| batches.meets(&object.scope.batches.clone().into());
        let names = Vec::from_iter(catalogue.iter().filter(is_wanted).map(|object| object.name));
        let (Losses { lost, awaited }, mut found) = (losses(follower, &names).await, Ranges::default());
        catalogue.iter().filter(|it| lost.contains(&it.name)).for_each(|it| found.insert(it.scope.batches.clone()));
        Some(Self { batches: batches.without(&batches.without(&found)), awaited })
    }

    /// The entry that carries out a majority's petition, if a quorum of the committee finds those objects lost too.
    pub async fn recounted(follower: &Follower, petition: Resolved<Target>) -> Option<Entry> {
        let Target::Unreadable { partition, batches, .. } = &petition.resolution else { return None };
        let current = follower.catch_up().await;
        let (partition, network) = (current.state.partition(*partition).ok()?, follower.replica().network());
        let statement = partition.recount(batches);
        let digest = statement.digest(&network.in_era(current.state.era()));
        let ask = async |(seat, id): (u8, PublicKey)| {
            let call = wire::call(follower.endpoint(), follower.peer(&id)?, AskRecount(petition.clone()), COUNTING);
            Some((seat, call.await.ok()?.filter(|word| word.is_genuine(&id, &digest))?))
        };
        let members = (0..).zip(partition.committee.members.iter().map(|member| member.id));
        let (mut words, mut signatures) = (FuturesUnordered::from_iter(members.map(ask)), Vec::new());
        while signatures.len() < partition.committee.quorum() {
            signatures.extend(words.next().await?);
            // A liar may have dated its word long ago.
            signatures.retain(|(_, word)| word.is_live(follower.replica().current().tip.moment.time_ms));
        }
        Some(Entry::Recount(petition.clone(), Dated { statement, signatures }))
    }
}

/// Fragments follow their slots, so a count during which those have moved is made again.
async fn losses(follower: &Follower, names: &[Name]) -> Losses {
    loop {
        let (archive, current) = (follower.archive(Class::Job), follower.replica().current());
        let passed = |node: &PublicKey| {
            let slots = current.state.passed_slots(node).map_or(0, |passed| passed.slots.into());
            (!current.state.roster().is_revoked(node)).then_some(slots)
        };
        let losses = archive.losses(names, passed).await;
        if losses.lost.is_empty() || *follower.catch_up().await.state.slots() == archive.slots {
            return losses;
        }
    }
}
