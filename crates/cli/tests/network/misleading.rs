//! Members who lie as the leaders of errands. Each runs in the test's own process, and makes its calls by hand.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::errands::{Errand, Join};
use ledgerline_client::wire;
use ledgerline_lab::misleading::{Asked, Impostor, Misleader};
use ledgerline_ledger::{PartitionId, Ranges, Seats};
use ledgerline_net::{Endpoint, Peer};
use serde_json::Value;
use tokio::runtime::Runtime;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::books::await_full_strength;
use crate::harness::{Cooperative, DEADLINE, in_time};

/// One committee of all the nodes.
fn committee_of(size: usize, grace: &str) -> Cooperative {
    Cooperative::up(&format!("--nodes {size} --committee {size} --grace {grace} --min-drivers 1 --version-gap 0"))
}

/// Fellows who want its signature wait for as long as the receiver makes them.
fn replace(network: &Cooperative, index: usize, runtime: &Runtime) -> (Misleader, UnboundedReceiver<Asked>) {
    network.kill(&[index]);
    Impostor::start(ledgerline_cli::local::folders(network.dir()).unwrap().remove(index), runtime)
}

/// Saves one batch, with a run for each of the cities.
fn upload(network: &Cooperative, driver: &str, trips: usize, cities: &[&str]) {
    let mut file = String::from("driver_id,started_at,city,platform,service,duration_s,wait_s,distance_m,");
    file += "base_pay_cents,tip_cents,bonus_cents,rider_fare_cents,surge_pct\n";
    for (trip, city) in (0..trips).zip(cities.iter().cycle()) {
        file += &format!("{driver},2024-03-01T12:00:00-05:00,{city},uber,ride,600,0,{},900,100,0,,100\n", 1_000 + trip);
    }
    let path = network.dir().join("trips.csv");
    fs::write(&path, file).unwrap();
    network.run(&["load", path.to_str().unwrap(), "--timeout", "180s"]).ok();
    await_full_strength(network);
}

fn totals(network: &Cooperative) -> Value {
    let question = "SELECT count(*), sum(tip_cents), sum(distance_m), sum(duration_s) FROM trips";
    network.run(&["query", question, "--timeout", "180s"]).ok().pop().unwrap()["rows"].clone()
}

/// Has the last node repeat a part of an errand for the first so many batches. The log takes what comes of that.
fn assert_unspoilt_by_a_stutter(network: &Cooperative, batches: u64, rescue: bool, part: u32) {
    let (before, runtime) = (totals(network), Runtime::new().unwrap());
    let (mut liar, _) = replace(network, network.nodes().len() - 1, &runtime);
    let errand = async {
        loop {
            let errand = liar.errand(0, (0..batches).into(), rescue).await.unwrap();
            let Some((load, parts)) = liar.stutter(&errand, part).await else { continue };
            let attested = liar.attest(&errand, vec![load], Seats::default()).await.unwrap();
            let outcome = liar.submit(attested).await;
            if outcome.is_ok() || has_panicked(network) {
                return parts;
            }
        }
    };
    let parts = runtime.block_on(in_time("the log has taken the errand", errand));
    drop(runtime);
    assert!(!has_panicked(network), "an honest member has panicked");
    assert!(parts > part as usize + 1, "there was no part to put the repeated one in place of");
    assert_eq!(totals(network), before, "the answer has changed");
}

fn has_panicked(network: &Cooperative) -> bool {
    fs::read_to_string(network.log(0)).unwrap().contains("panicked")
}

/// With one run, the batch has an even number of elements, and its two parts are of one length.
#[test]
fn a_part_that_is_adopted_twice_spoils_no_batch() {
    let network = committee_of(4, "1h");
    upload(&network, "a", 2_000, &["boston"]);
    assert_unspoilt_by_a_stutter(&network, 1, false, 0);
}

/// With two, the second part is longer by one.
#[test]
fn a_part_that_is_adopted_in_a_longer_ones_place_makes_nobody_panic() {
    let network = committee_of(4, "1h");
    upload(&network, "a", 2_000, &["boston", "miami"]);
    assert_unspoilt_by_a_stutter(&network, 1, false, 0);
}

#[test]
fn a_leader_cannot_put_one_part_of_a_transfer_in_place_of_another() {
    let network = committee_of(7, "1h");
    ["a", "b"].into_iter().for_each(|driver| upload(&network, driver, 1_000, &["seattle"]));
    assert_unspoilt_by_a_stutter(&network, 2, false, 0);
}

/// Every row of a rescue keeps its seal, so nothing would look amiss.
#[test]
fn a_leader_cannot_put_one_part_of_a_rescue_in_place_of_another() {
    let network = committee_of(4, "1h");
    upload(&network, "a", 3_500, &["seattle"]);
    assert_unspoilt_by_a_stutter(&network, 1, true, 0);
}

fn peak_mb(network: &Cooperative, index: usize) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", network.nodes()[index]["pid"])).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

/// One upload of 28,000 trips is a batch of 40 MB. A leader has four lanes, so it should pin four copies at most.
#[test]
fn a_leader_holds_no_more_of_a_senders_memory_than_its_lanes_take() {
    /// Of the 1,024 that a node may have open.
    const REQUESTS: u64 = 48;
    let network = committee_of(4, "1h");
    upload(&network, "a", 28_000, &["boston"]);
    network.kill(&[0]);
    network.restart();
    let before = peak_mb(&network, 0);

    let folders = ledgerline_cli::local::folders(network.dir()).unwrap();
    let victim = Peer { key: folders[0].id().unwrap(), address: folders[0].config().unwrap().address };
    Runtime::new().unwrap().block_on(async {
        let endpoint = Arc::new(Endpoint::client(&folders[3].keys().unwrap().signing));
        let join = async |nonce| {
            let errand = Errand {
                partition: PartitionId(0),
                from: 0,
                to: 0,
                previous: Default::default(),
                batches: Ranges::from(0..1),
                rescue: false,
                is_hopeful: true,
                lane: 0,
                nonce,
            };
            wire::call(&endpoint, victim, Join { errand, part: 0, sending: true }, DEADLINE).await.unwrap_or(false)
        };
        let served = async || {
            while !join(REQUESTS).await {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        in_time("the member serves the lane", served()).await;
        join_all((0..REQUESTS).map(join)).await;
        in_time("the member serves the lane again", served()).await;
    });
    let after = peak_mb(&network, 0);
    assert!(after < before + 400, "{REQUESTS} requests took an honest member from {before} MB to {after} MB");
}
