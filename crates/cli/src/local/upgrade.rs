//! Bringing a local network to this program's rules. This process plays the member groups.

use std::path::Path;
use std::time::Duration;

use ledgerline_client::{files, is_current};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Rejection, Resolution, Resolved, Rules, State};
use ledgerline_messages::wire::NoReply;
use ledgerline_net::{CallError, Endpoint};
use ledgerline_node::Folder;

use super::{found, process, restart, stop, usable_folders};
use crate::home::anonymous;
use crate::{Failure, Home};

pub(super) const NOT_SWITCHED: &str = "the network has its old rules, and cannot switch while the log stands still; start \
     the other nodes with this program, on every machine, or run `ledgerline local recover` if the council is lost";

/// How long a council that was restarted gets to make a block, once it has seemed to stand still.
const RESUMING: Duration = Duration::from_secs(40);

/// Starts every node afresh with `program`, and returns once the network has its rules.
pub async fn upgrade(program: &Path, home: &Home) -> anyhow::Result<()> {
    let all = Vec::from_iter(usable_folders(home)?.into_values());
    stop(&all).await;
    restart(program, home, &[]).await?;
    switch(home, &all).await
}

/// Whether the log is seen to move soon. It may wait for other machines, or for a decree.
pub(super) async fn log_moves(home: &Home) -> bool {
    let client = home.client(&anonymous());
    tokio::time::timeout(RESUMING, client.replica().until(|current| is_current(current).then_some(()))).await.is_ok()
}

/// Refuses to start nodes beside `running` ones that they could not talk to.
pub(super) async fn check_release(running: &[Folder]) -> anyhow::Result<()> {
    let endpoint = Endpoint::client(&anonymous());
    for reply in futures::future::join_all(running.iter().map(|folder| process::probe(&endpoint, folder))).await {
        if let Err(NoReply::Link(CallError::Version { .. })) = reply? {
            let advice = "some nodes run another release of ledgerline; `ledgerline local upgrade` restarts them all with this one";
            return Err(Failure::BadInput(advice.into()).into());
        }
    }
    Ok(())
}

/// Has the groups switch the log, unless they have, and waits until the nodes that were just `started` know it.
pub(super) async fn switch(home: &Home, started: &[Folder]) -> anyhow::Result<()> {
    if home.rules() == Rules::current() {
        return Ok(());
    }
    let client = home.client(&anonymous());
    let current = client.replica().until(|current| is_current(current).then(|| current.clone())).await;
    match client.submit(&sign(home, &current.state)?.into()).await {
        Ok(_) | Err(Rejection::Repeated) => {}
        Err(rejection) => {
            let advice = "have the member groups sign with `ledgerline group upgrade`";
            return Err(Failure::Refused(format!("the network keeps its old rules: {rejection}; {advice}")).into());
        }
    }
    found::all_reach(client.follower().endpoint(), started, client.replica().current().state.position()).await?;
    home.remember(&client);
    Ok(())
}

/// The resolution, signed by each member group whose key is in the folder.
fn sign(home: &Home, state: &State) -> anyhow::Result<Resolved> {
    let members = state.roster().groups().members(home.network());
    let mut resolved = Resolved::new(Resolution::Upgrade { rules: Rules::current(), not_before_ms: 0 });
    for file in std::fs::read_dir(home.path().join("keys"))? {
        let key = files::read_key(&file?.path()).map(|seed| SigningKey::new(&seed));
        if let Some(group) = key.ok().filter(|key| members.contains(&key.public())) {
            resolved = resolved.signed_by(home.network(), &group);
        }
    }
    Ok(resolved)
}
