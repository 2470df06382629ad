//! Packing, as the commands turn it on and show it.

use serde_json::json;

use crate::decrees::FOUNDERS;
use crate::exclusions::{trips, withdraw};
use crate::harness::{Cooperative, Ran, eventually};
use crate::lost_records::{batches_for, destroy_record};
use crate::trips::{UNGUARDED, totals};

/// Options for `local up` under which every batch is a row group.
pub const PACKING: &str = "--partition-rows 256";

fn await_packs(network: &Cooperative) {
    eventually("every row is packed", || {
        let partition = &network.status()["partitions"][0];
        partition["packed_rows"] == partition["padded_rows"]
    });
}

/// Has one group sign for so many indexed rows.
fn sign(network: &Cooperative, group: usize, rows: &str) -> Ran {
    let [key, petition] = [format!("keys/group-{group}.key"), rows.into()].map(|it| network.dir().join(it));
    let [key, petition] = [&key, &petition].map(|it| it.to_str().unwrap());
    network.run(&["group", "--timeout", "180s", "--key", key, "indexed-rows", rows, petition])
}

/// Returns once some rows are packed.
pub fn pack_all_but(network: &Cooperative, rows: &str) {
    (0..4).for_each(|group| _ = sign(network, group, rows).ok());
    eventually("some are packed", || {
        network.status()["partitions"].as_array().unwrap().iter().any(|it| it["packed_rows"] != 0)
    });
}

pub fn pack_all(network: &Cooperative) {
    pack_all_but(network, "0");
    await_packs(network);
}

#[test]
fn packed_trips_outlast_their_record_and_are_known_when_sent_again_and_the_groups_can_stop_the_packing() {
    let network = Cooperative::up(&format!("{UNGUARDED} {PACKING} --nodes 4 --committee 4 --grace 4s --epoch 20s"));
    let rows = network.synthesize(60, 1);
    rows.chunks(20).for_each(|rows| _ = network.load(rows).ok());
    pack_all(&network);
    let explained = network.run(&["query", "--explain", "SELECT sum(tip_cents) FROM trips"]).ok().remove(0);
    assert!(
        explained["packed_rows"] == explained["padded_rows"] && explained["unpacking_seconds"].as_f64() > Some(0.0)
    );

    let handoffs = || network.status()["partitions"][0]["handoffs"].as_u64().unwrap();
    let then = handoffs();
    eventually("the sources are gone", || handoffs() > then + 1);
    network.kill(&FOUNDERS);
    FOUNDERS.into_iter().for_each(|index| destroy_record(&network.data(index).join("log/history-partition-0"), 1));
    network.restart();
    assert_eq!((network.totals(), batches_for(&network, &rows)), (totals(&rows), 0));

    let sign = |group, rows| sign(&network, group, rows);
    sign(0, "5").ok();
    (0..4).for_each(|group| _ = sign(group, "all").ok());
    sign(1, "5").fails(3, "begin another");
    assert_eq!(network.status()["indexed_rows"], json!(null));
}

#[test]
fn a_driver_whose_withdrawal_is_in_a_pack_can_save_and_withdraw_again() {
    let network = Cooperative::up(&format!("{UNGUARDED} --partition-rows 8192 --nodes 4 --committee 4 --epoch 20s"));
    network.load(&trips(&network, 1, "a")).ok();
    withdraw(&network, "a");
    let others = Vec::from_iter(network.synthesize(128, 2).into_iter().map(|row| ("b".to_owned(), row.1)));
    network.load(&others).ok();
    pack_all_but(&network, "0");
    let handoffs = || network.status()["partitions"][0]["handoffs"].as_u64().unwrap();
    let then = handoffs();
    eventually("the sources are gone", || handoffs() > then + 1);

    network.load(&trips(&network, 3, "a")).ok();
    withdraw(&network, "a");
    assert_eq!(network.totals(), totals(&others));
}
