//! Old rows are retired into the archive and their shares destroyed, as the commands show it.

use ledgerline_committee::SigningKey;
use ledgerline_ledger::Partition;

use crate::archiving::{ARCHIVING, await_partition, load_objects};
use crate::harness::Cooperative;
use crate::trips::{Row, UNGUARDED};

/// Options for `local up` under which one committee of four soon retires all but its last four batches of [`load_objects`].
pub fn retiring() -> String {
    format!("{ARCHIVING} --grace 4s --epoch 20s")
}

/// Waits until the first partition has retired so many batches, and no committee has their shares.
pub fn await_destroyed(network: &Cooperative, batches: u64) {
    let is_done = |it: &Partition| it.boundary().batches() >= batches && !it.has_retired_shares();
    await_partition(network, "the retired shares are destroyed", is_done);
}

/// That of one of the drivers whom `load` plays.
pub fn key_of(network: &Cooperative, driver: &str) -> SigningKey {
    SigningKey::new(&network.home().secret("drivers").unwrap().derive(&("driver", driver)))
}

/// Six drivers' batches, of which the first two are only in the archive.
pub fn with_retired_rows() -> (Cooperative, Vec<Row>) {
    let network = Cooperative::up(&format!("{UNGUARDED} {} --nodes 4 --committee 4", retiring()));
    let rows = load_objects(&network, 6, 1);
    await_destroyed(&network, 2);
    (network, rows)
}
