//! Finding the retired batches that the member groups may give up, because their objects cannot be read.

use std::path::Path;
use std::time::Duration;

use ledgerline_client::{Client, Unreadable, files};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Entry, PartitionId, Resolved, Target};

use crate::Failure;

/// The last group counts, and then the committee does. Each waits for nodes that are silent.
pub const PATIENCE: Duration = Duration::from_secs(600);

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
    } else if !Target::is_current(begun_ms, current.tip.moment) {
        return Err(Failure::Refused("that petition was not begun in the last three days; begin another".into()));
    } else if partition.archive().table().is_none() {
        return Err(Failure::Refused(format!("partition {id} has archived nothing")));
    }
    let count = Unreadable::among(client.follower(), partition, &partition.only_archived(current.state.roster())).await;
    let Unreadable { batches: found, awaited } = count.ok_or_else(|| {
        Failure::Refused(format!(
            "no member of partition {id} that answers has its key table; if that is lost, use --lost"
        ))
    })?;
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

/// The entry that carries out a petition for some uploads, once it has its majority.
pub async fn entry(client: &Client, petition: Resolved<Target>) -> Result<Entry, Failure> {
    let Target::Unreadable { partition, .. } = petition.resolution else { return Ok(petition.into()) };
    Unreadable::recounted(client.follower(), petition).await.ok_or_else(|| {
        Failure::Refused(format!(
            "the petition has its majority, but too few members of partition {partition} have just found those objects lost too. \
             Give the command again once its committee is up"
        ))
    })
}
