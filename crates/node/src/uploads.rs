//! What a member testifies to a page about a driver's uploads. Receipts and withdrawals rest on it.

use ledgerline_committee::PublicKey;
use ledgerline_intake::Intake;
use ledgerline_ledger::archive::Account;
use ledgerline_ledger::{Partition, Ranges, State};
use ledgerline_messages::saving::{Filing, Recall};
use ledgerline_node_core::Node;
use ledgerline_seat::Seating;
use serde_json::{Value, json};

/// It is of a state that is later than the call. An upload that is withdrawn or lost has no tags, so that its trips can be sent
/// again. `kept` has the positions of all the others that are not retired, asked for or not.
pub async fn account(node: &Node, intake: &Intake, seating: &Seating, driver: PublicKey, from: u64) -> Option<Value> {
    let seen = node.follower().catch_up().await.state.position();
    let recalled = intake.recall(Recall { driver, from, seen: Some(seen) }).await?;
    let (mut places, current) = (intake.places_of(&driver)?, node.replica().current());
    let (partition, exclusions) = (current.state.partition_of(&driver).ok()?, current.state.exclusions());
    let is_kept = |batch, position| !partition.lost.contains(batch) && !exclusions.is_withdrawn(&driver, position);
    node.log.can_vouch_for(&current.state).await.then_some(())?;
    let uploads = recalled.filings.iter().map(|filing @ &Filing { position, .. }| {
        let papers = filing.papers.as_ref().filter(|_| is_kept(filing.record, position));
        let (nonce, tags) =
            papers.map(|it| (hex::encode(it.manifest.nonce), hex::encode(&it.tags))).unwrap_or_default();
        json!({"position": position.0, "batch": filing.record, "nonce": nonce, "tags": tags, "link": filing.link().to_string()})
    });
    if partition.boundary().batches() > 0 {
        // The boundary may have passed one of them since they were read.
        let again = intake.recall(Recall { driver, from: u64::MAX, seen: None }).await?;
        (again.first == recalled.first).then_some(())?;
    }
    places.truncate(recalled.uploads.checked_sub(recalled.first)? as usize);
    places.retain(|&(batch, position)| is_kept(batch, position));
    let in_doubt = partition.in_doubt(current.state.roster());
    let mut found = json!({
        "count": recalled.uploads,
        "uploads": Vec::from_iter(uploads),
        "kept": Vec::from_iter(places.iter().map(|place| place.1.0)),
        "in_doubt": Vec::from_iter(places.iter().filter(|place| in_doubt.contains(place.0)).map(|place| place.1.0)),
        "revoked": exclusions.is_revoked(&driver),
    });
    if let Some(position) = partition.keyed_until() {
        found["keyed"] = position.0.into();
    }
    if recalled.first > 0 {
        found["archived"] = archived(seating, (&current.state, partition), driver, recalled.first).await?;
    }
    Some(found)
}

/// What the page needs to check the retired ones, which it has kept or gets from a single member.
async fn archived(
    seating: &Seating,
    (state, partition): (&State, &Partition),
    driver: PublicKey,
    first: u64,
) -> Option<Value> {
    let table = partition.archive().settled();
    let account = match table {
        Some(table) => seating.get(partition.id).await?.account(table, &driver).await?,
        None => Account::default(),
    };
    let withdrawn = state.exclusions().withdrawn_by(&driver).map(|saved| [saved.start().0, saved.end().0.min(1 << 52)]);
    Some(json!({
        "first": first,
        "count": account.next_sequence,
        "hash": account.running_hash.to_string(),
        "link": account.last_link.to_string(),
        "rows": account.rows,
        "objects": table.map_or(0, |table| table.directory.catalogue.count()),
        "end": table.map_or(0, |table| table.end()),
        "first_keyed": account.keys.first().map_or(0, |key| key.positions.start().0),
        "withdrawn": Vec::from_iter(withdrawn),
        "lost": Vec::from_iter(partition.lost.as_slice().iter().map(|batches| [batches.start, batches.end - 1])),
        "in_doubt": partition.in_doubt(state.roster()).meets(&Ranges::from(0..partition.boundary().batches())),
    }))
}
