//! `ledgerline group upgrade`

use std::path::Path;
use std::time::UNIX_EPOCH;

use humantime::Timestamp;
use ledgerline_client::{files, now_ms, wire};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Entry, Resolution, Resolved, Rules};

use super::{Poster, add_signature, carry_out};
use crate::{Failure, Home, Output};

/// Later signers sign for the rules and the time that the first has put in the file.
pub(super) async fn sign(
    home: &Home,
    poster: &Poster,
    own: &SigningKey,
    at: Option<Timestamp>,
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
    // The first release cannot be told anything, so its volunteers are.
    let runs_first_release = home.rules() == Rules::FIRST && client.other_release().await.is_some();
    if runs_first_release && not_before_ms == 0 {
        return Err(Failure::BadInput("the nodes run the first release, so give the switch a time with --at".into()));
    }
    let current = if runs_first_release { client.replica().current() } else { client.ready().await };
    let rules = begun.map_or(current.state.rules().next().max(Rules::current()), |(rules, _)| rules);
    let upgrade = Resolution::Upgrade { rules, not_before_ms };
    let petition = add_signature(client.network(), &current.state, own, upgrade, path, output)?;
    output.say(format!("This is for rules {rules}, {}.", ledgerline_client::when_to_switch(not_before_ms)));
    if runs_first_release {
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
