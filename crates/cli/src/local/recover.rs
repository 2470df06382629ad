//! All the steps of `ledgerline recover`, with this process as the member groups.

use std::path::Path;

use ledgerline_ledger::{Councillor, PartitionId, Snapshot};
use ledgerline_node::Folder;

use super::{folders, found, is_running, leave_hints, process, upgrade};
use crate::recover::{Draft, last_state};
use crate::{Failure, Home, Output};

pub async fn recover(program: &Path, home: &Home, unpledged: Vec<u32>, output: Output) -> anyhow::Result<()> {
    let unpledged = unpledged.into_iter().map(PartitionId).collect();
    let from = last_state(home, &unpledged, output).await?;
    let (members, seats): (Vec<_>, Vec<_>) = choose(home, &from.highest)?.into_iter().unzip();
    let answered = from.answered.clone();
    let (draft, desk) = (Draft::new(home, from, seats, unpledged)?, tempfile::tempdir_in(home.path())?);
    let (draft_path, decree_path) = (desk.path().join("draft"), desk.path().join("decree"));
    draft.write(&draft_path)?;

    output.say(format!("The new council's {} members are making its key...", members.len()));
    process::stop(&members).await;
    let key = found::make_council_key(program, &members, Some(&draft_path)).await?;
    let (groups, founders) = (draft.groups().members(home.network()), &home.network().charter().groups);
    for group in (0..founders.len()).filter(|&group| groups.contains(&founders[group])) {
        draft.sign(home, key, &home.key(&format!("group-{group}"))?, &decree_path)?;
    }
    leave_hints(home, &members)?;
    process::start(program, &members).await?;
    draft.summon(home, &answered, &decree_path).await?;
    process::stop(&members).await;
    members.iter().try_for_each(|member| std::fs::copy(&decree_path, member.decree()).map(drop))?;
    process::start(program, &members).await?;
    anyhow::ensure!(process::rejoined(&members).await?, "the new council makes no blocks");
    output.say("The log goes on under the new council.");
    upgrade::switch(home, &members).await
}

/// The first running nodes that are on the roster and stand for the council, each with its seat. One that is leaving may only keep the seat that it has.
fn choose(home: &Home, from: &Snapshot) -> anyhow::Result<Vec<(Folder, Councillor)>> {
    let (size, mut chosen) = (home.network().council_size(), Vec::new());
    let mut running = Vec::from_iter(folders(home.path())?.into_iter().filter(is_running));
    // One for which no group vouches any more is the last resort.
    running.sort_by_cached_key(|folder| folder.id().is_ok_and(|id| from.state.roster().is_revoked(&id)));
    for folder in running {
        let (id, config) = (folder.id()?, folder.config()?);
        if let Some(address) = config.council_address()?
            && chosen.len() < size
            && from.state.roster().node(&id).is_some()
            && (!from.state.roster().is_leaving(&id) || from.state.council().has(home.network(), &id))
        {
            chosen.push((folder, Councillor { id, address }));
        }
    }
    let too_few = || {
        Failure::Refused(format!("a new council needs {size} running nodes that are on the roster and have not left"))
    };
    Ok((chosen.len() == size).then_some(chosen).ok_or_else(too_few)?)
}
