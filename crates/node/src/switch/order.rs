//! The groups' signatures for a switch that the log could not be told of, which a volunteer gives to a node as a file.

use std::io;

use ledgerline_client::Replica;
use ledgerline_client::files::{self, FileError};
use ledgerline_ledger::{Rejection, Resolved, Rules};
use ledgerline_messages::wire;
use ledgerline_node_core::{Folder, log};

/// The second release obeys any file that is called just `upgrade`, whatever its rules and its signers.
fn file_name() -> String {
    format!("upgrade-{}", Rules::current())
}

/// Has a node leave an earlier release at the time that the groups have signed for, if its log would take their signatures.
pub fn schedule(folder: &Folder, upgrade: &Resolved) -> Result<(), FileError> {
    check(folder, upgrade)?;
    folder.dir()?.replace(file_name(), &wire::encode(upgrade))
}

/// What has been scheduled, unless that is left over from an earlier switch.
pub(super) fn scheduled(folder: &Folder) -> Option<Resolved> {
    let kept = files::read::<Resolved>(&folder.path().join(file_name())).ok();
    kept.filter(|it| it.resolution.as_upgrade().is_some_and(|(rules, _)| rules == Rules::current()))
}

/// Checks that the log, as the folder has it, would take an upgrade when its time has come.
pub(super) fn check(folder: &Folder, upgrade: &Resolved) -> Result<(), FileError> {
    let replica = log::peek(folder)?;
    match replica.rehearse(&without_former_members(upgrade.clone(), &replica).into()) {
        Ok(()) | Err(Rejection::NotDue | Rejection::Repeated) => Ok(()),
        Err(why) => {
            let advice = format!("its log would not take the upgrade: {why}; more of this network's groups must sign");
            Err(FileError::at(folder.path())(io::Error::other(advice)))
        }
    }
}

/// The signature of a group that has been expelled since would spoil the rest.
pub(super) fn without_former_members(mut upgrade: Resolved, replica: &Replica) -> Resolved {
    let members = replica.current().state.roster().groups().members(replica.network());
    upgrade.signatures.retain(|signer, _| members.contains(signer));
    upgrade
}
