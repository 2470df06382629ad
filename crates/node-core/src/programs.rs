//! The programs of a node's releases.
//!
//! The latest is installed under the node's own command, and each earlier one beside that, with `-rules-N` after its name.

use std::ffi::OsString;
use std::io;
use std::process::Command;

use ledgerline_client::files::{self, FileError};
use ledgerline_ledger::Rules;

use crate::{Folder, log, storage};

/// Set for a program that the one before it has started, since the time has come.
pub const IS_DUE: &str = "LEDGERLINE_SWITCH_IS_DUE";
/// Set for one that is to run no earlier program: by whoever changes all the nodes' at once, or by a node that starts itself again.
pub const NO_PREVIOUS: &str = "LEDGERLINE_NO_PREVIOUS";

/// The command by which this process was started.
pub fn installed() -> OsString {
    std::env::args_os().next().unwrap_or_default()
}

/// The program that is kept beside this one for some earlier rules.
pub fn program_of(rules: Rules) -> Command {
    let mut program = installed();
    program.push(format!("-rules-{rules}"));
    Command::new(program)
}

/// The earlier rules, from `earliest` on, whose programs are kept beside this one, the latest first.
pub fn kept_rules(earliest: Rules) -> impl Iterator<Item = Rules> {
    let is_absent =
        |rules| program_of(rules).arg("--version").output().is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
    (earliest.0..Rules::current().0).rev().map(Rules).filter(move |&rules| !is_absent(rules))
}

/// Gives a node that has never met its network the format of the kept program that can speak to that, if there is a choice.
pub fn match_network(folder: &Folder) -> Result<(), FileError> {
    if folder.rules()? == Rules::current() || storage::has_run(folder.dir()?)? {
        return Ok(());
    }
    let network = folder.network()?;
    let kept = Vec::from_iter(kept_rules(network.founding_rules()));
    if kept.len() < 2 || log::peek(folder)?.current().tip.height > 0 {
        return Ok(());
    }
    // A client leaves files in its folder.
    let home = tempfile::tempdir_in(folder.path()).map_err(FileError::at(folder.path()))?;
    files::create_charter(&home.path().join("charter"), &network)?;
    files::write_hints(&home.path().join("hints"), &files::read_hints(&folder.hints()))?;
    let reaches = |&rules: &Rules| {
        let asked = program_of(rules).arg("--network").arg(home.path()).args(["status", "--timeout", "10s"]).output();
        asked.is_ok_and(|said| said.status.success())
    };
    kept.into_iter().find(reaches).map_or(Ok(()), |rules| folder.set_format(rules))
}
