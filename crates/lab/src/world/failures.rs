//! Calls on a node's files that fail, though every file is sound.

use std::io;
use std::path::Path;

use ledgerline_disk::faults::{self, Call, Injected};

use super::kernel;

/// Some calls that are to fail at one machine.
#[derive(Clone, Copy, Debug)]
pub(super) struct Failure {
    /// Their kind, unless they are of any.
    pub call: Option<Call>,
    /// What their paths have in them.
    pub part: &'static str,
    pub errno: i32,
    /// So many of them still work.
    pub after: usize,
    /// So many fail then.
    pub times: usize,
}

impl Failure {
    fn strikes(&mut self, call: Call, path: &str) -> bool {
        if self.call.is_some_and(|failing| failing != call) || !path.contains(self.part) {
            return false;
        }
        let strikes = self.after == 0 && self.times > 0;
        self.after = self.after.saturating_sub(1);
        self.times -= usize::from(strikes);
        strikes
    }
}

/// Has each machine's failures strike its calls on the files under `root`.
pub(super) fn install(root: &Path) -> Injected {
    let top = root.to_owned();
    faults::inject(root, move |call, path| {
        // The root's own name is random, and must match nothing.
        let name = path.strip_prefix(&top).expect("it is under the root").to_string_lossy();
        kernel::with(|kernel| {
            let Some(machine) = kernel.running.map(|running| &mut kernel.machines[running]) else { return Ok(()) };
            let Some(errno) = machine.failures.iter_mut().find_map(|it| it.strikes(call, &name).then_some(it.errno))
            else {
                return Ok(());
            };
            machine.failed_calls += 1;
            if let (Call::Sync, Some(disk)) = (call, &machine.disk) {
                disk.drop_unsynced(path);
            }
            Err(io::Error::from_raw_os_error(errno))
        })
    })
}

/// How many calls have been made to fail.
pub(super) fn count() -> usize {
    kernel::with(|kernel| kernel.machines.iter().map(|machine| machine.failed_calls).sum())
}
