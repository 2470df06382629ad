//! `ledgerline group upgrade`

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use humantime::Timestamp;
use ledgerline_client::{Client, age, files, now_ms};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Entry, Resolution, Resolved, Rules};
use ledgerline_messages::wire;

use super::{add_signature, carry_out};
use crate::poster::Poster;
use crate::status::runs_another_release;
use crate::{Failure, Home, Output};

/// How old a state may be that a majority is counted by, while the log moves.
const RECENT: Duration = Duration::from_secs(600);

/// Later signers sign for the rules and the time that the first has put in the file.
pub(super) async fn sign(
    home: &Home,
    poster: &Poster,
    own: &SigningKey,
    at: Option<Timestamp>,
    snapshot: Option<&Path>,
    path: &Path,
    output: Output,
) -> Result<String, Failure> {
    let client = &poster.client;
    let begun = files::read::<Resolved>(path).ok().and_then(|it| it.resolution.as_upgrade());
    let at_ms = at.map(|at| at.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64);
    if begun.is_none() && at_ms.is_some_and(|at_ms| at_ms < now_ms()) {
        return Err(Failure::BadInput("--at is in the past; it is read as UTC".into()));
    }
    let not_before_ms = at_ms.or(begun.map(|(_, at_ms)| at_ms)).unwrap_or(0);
    // A log that has stopped, or is an earlier release's, cannot be told anything, so its volunteers are.
    let has_stopped = snapshot.map(|path| take_snapshot(client, path)).transpose()?.is_some();
    let is_for_volunteers = has_stopped || (home.rules() < Rules::current() && runs_another_release(client).await);
    if is_for_volunteers && not_before_ms == 0 {
        let advice = "this program cannot put the call in the log; sign with the one that the nodes run, or if this one is \
             not the release after theirs, or their log has stopped, give the switch a time with --at";
        return Err(Failure::BadInput(advice.into()));
    }
    let current = if is_for_volunteers { client.replica().current() } else { client.ready().await };
    if is_for_volunteers && !has_stopped && age(current.tip) > RECENT {
        let advice = "this folder does not show who today's groups are; run `status` on it with the old program, and sign \
             again. If the log has stopped, give a copy of a node's data/log/snapshot with --snapshot, and its blocks beside it";
        return Err(Failure::BadInput(advice.into()));
    }
    let rules = begun.map_or(current.state.rules().next().max(Rules::current()), |(rules, _)| rules);
    let upgrade = Resolution::Upgrade { rules, not_before_ms };
    let petition = add_signature(client.network(), &current.state, own, upgrade, path, output)?;
    output.say(format!("This is for rules {rules}, {}.", ledgerline_client::when_to_switch(not_before_ms)));
    if is_for_volunteers {
        let order = path.with_added_extension("signed");
        if petition.has_majority() {
            files::replace(&order, &wire::encode(&Entry::from(petition.resolved.clone())))
                .map_err(Failure::bad_input)?;
        }
        output.record(&petition.record);
        return Ok(
            petition.progress(&format!("Send {} to every volunteer, for `ledgerline node upgrade`.", order.display()))
        );
    }
    let kind = if rules <= Rules::current() { Entry::Resolution } else { Entry::Proposal };
    carry_out(poster, &kind(petition.resolved.clone()), &petition, output).await
}

/// Brings the client up to a copy of a node's snapshot, and through the blocks beside that.
fn take_snapshot(client: &Client, path: &Path) -> Result<(), Failure> {
    let snapshot = Some(files::read(path).map_err(Failure::bad_input)?);
    let taken = client.replica().take(wire::Update { snapshot, ..Default::default() });
    taken.map_err(|why| Failure::BadInput(format!("cannot use {}: {why}", path.display())))?;
    for block in ledgerline_node::blocks_beside(path).map_err(Failure::bad_input)? {
        // A node, too, passes over any that are not of its log.
        _ = client.replica().take(wire::Update { blocks: vec![block], ..Default::default() });
    }
    Ok(())
}
