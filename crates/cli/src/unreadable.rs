//! Finding the retired batches that the member groups may give up, because their objects cannot be read.

use std::path::Path;

use ledgerline_archive::{Losses, Name};
use ledgerline_client::{Catalogues, Client, files};
use ledgerline_committee::{Class, PublicKey};
use ledgerline_ledger::{PartitionId, Ranges, Resolved, Target};

use crate::Failure;

/// The log cannot check this, so each signer counts the fragments itself. Later ones sign for what the first found, if they find it too.
/// A signature cannot be taken back, so none is given for an object whose fragments may only be away.
pub async fn target(client: &Client, id: PartitionId, petition: &Path) -> Result<Target, Failure> {
    let current = client.catch_up().await;
    let partition = current.state.partition(id).map_err(Failure::bad_input)?;
    let (begun_ms, begun) = match files::read::<Resolved<Target>>(petition).map(|earlier| earlier.resolution) {
        Ok(Target::Unreadable { partition, begun_ms, batches }) if partition == id => (begun_ms, Some(batches)),
        _ => (current.tip.moment.time_ms, None),
    };
    if let Some(batches) = begun.clone().filter(|batches| partition.has_given_up(batches)) {
        return Ok(Target::Unreadable { partition: id, begun_ms, batches });
    } else if !current.state.trusts_count(begun_ms, current.tip.moment) {
        return Err(Failure::Refused("that petition was not begun in the last three days, or more fragments may have turned up since; begin another".into()));
    }
    let table = partition.standing_table().or(partition.archive().table());
    let table = table.ok_or_else(|| Failure::Refused(format!("partition {id} has archived nothing")))?;
    let catalogue = Catalogues::default().of(client.follower(), partition, table).await.ok_or_else(|| {
        Failure::Refused(format!(
            "no member of partition {id} that answers has its key table; if that is lost, use --lost"
        ))
    })?;
    let names = Vec::from_iter(catalogue.iter().map(|object| object.name));
    let Losses { lost: unreadable, awaited } = losses(client, &names).await;
    let mut found = Ranges::default();
    catalogue.iter().filter(|it| unreadable.contains(&it.name)).for_each(|it| found.insert(it.scope.batches.clone()));
    let found = found.without(&found.without(&partition.only_archived(current.state.roster())));
    let batches = begun.unwrap_or_else(|| found.clone());
    if batches.is_empty() || !batches.without(&found).is_empty() {
        return Err(Failure::Refused(match !awaited.is_empty() {
            true => format!(
                "nodes that do not answer, or whose disks give errors, may have the fragments that partition {id} needs. Try again \
                 once they are back, or once their groups have run `group revoke` on those whose disks are gone for good: {}",
                Vec::from_iter(awaited.iter().map(PublicKey::to_string)).join(", ")
            ),
            false => format!("those objects of partition {id} have the fragments that they need"),
        }));
    }
    Ok(Target::Unreadable { partition: id, begun_ms, batches })
}

/// Fragments follow their slots, so a count during which those have moved is made again.
async fn losses(client: &Client, names: &[Name]) -> Losses {
    loop {
        let (archive, current) = (client.follower().archive(Class::Job), client.replica().current());
        let passed = |node: &PublicKey| {
            let slots = current.state.passed_slots(node).map_or(0, |passed| passed.slots.into());
            (!current.state.roster().is_revoked(node)).then_some(slots)
        };
        let losses = archive.losses(names, passed).await;
        if losses.lost.is_empty() || *client.catch_up().await.state.slots() == archive.slots {
            return losses;
        }
    }
}
