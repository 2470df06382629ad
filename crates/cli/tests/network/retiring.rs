//! Old rows are retired into the archive and their shares destroyed, as the commands show it.

use ledgerline_committee::SigningKey;
use ledgerline_ledger::Partition;

use crate::archiving::{ARCHIVING, await_partition, load_objects};
use crate::decrees::{FOUNDERS, OTHERS, apart_with, lose_council, recover, start};
use crate::harness::Cooperative;
use crate::lost_records::batches_for;
use crate::trips::{Row, UNGUARDED, totals};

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

/// The council is lost at some stage of the first retirement. Every trip must then count, once, and later ones be retired too.
fn decree_when(what: &str, has_come: fn(&Partition) -> bool) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let network = apart_with(&format!("{ARCHIVING} --epoch 40s"));
    let mut rows = load_objects(&network, 6, 1);
    await_partition(&network, what, has_come);
    lose_council(&network);
    start(&network, &[FOUNDERS, OTHERS].concat());
    recover(&network, "");
    assert_eq!(network.totals(), totals(&rows));
    rows.extend(load_objects(&network, 5, 2));
    await_destroyed(&network, 7);
    assert_eq!((network.totals(), batches_for(&network, &rows)), (totals(&rows), 0));
}

mod a_decree_costs_no_trip_and_archiving_goes_on {
    use super::decree_when;

    macro_rules! stages {
        ($($stage:ident: $has_come:expr,)*) => {$(
            #[test]
            #[ignore = "takes four epochs of real time; run by `make check-slow`"]
            fn $stage() {
                decree_when(stringify!($stage), $has_come);
            }
        )*};
    }

    stages! {
        keyed: |it| it.archive().kept().next().is_some(),
        confirmed: |it| it.archive().table().is_some(),
        settled: |it| it.archive().settled().is_some(),
        retired: |it| it.archived_rows() > 0,
        succeeded: |it| it.archived_rows() > 0 && it.outgoing().next().is_some(),
        destroyed: |it| it.archived_rows() > 0 && !it.has_retired_shares(),
    }
}
