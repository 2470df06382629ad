//! A decree may start from the state of a node that has no seat, beyond a batch that the committee knows nothing of.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use serde_json::json;

use crate::decrees::{FOUNDERS, OTHERS, answer, apart, back_up_logs, lose_council, recover, start};
use crate::disks::snapshot_position;
use crate::handoffs::names_in;
use crate::harness::{Cooperative, eventually};
use crate::log::connect;
use crate::trips::{Row, totals};

const BYSTANDER: usize = 8;

/// Waits until some nodes have saved a snapshot of all that the log has now. After a restart they have no block from before it.
pub fn await_snapshots(network: &Cooperative, indices: &[usize]) {
    let position = network.status()["position"].as_u64();
    eventually("they have a snapshot", || indices.iter().all(|&index| snapshot_position(network, index) >= position));
}

/// Deletes a stopped node's books of the partition.
pub fn burn_books(network: &Cooperative, index: usize) {
    let log = network.data(index).join("log");
    let books = names_in(&log).into_iter().filter(|name| name.starts_with("history-"));
    books.for_each(|name| fs::remove_file(log.join(name)).unwrap());
}

/// Leaves every node stopped, the council wiped, and the committee's log from between two loads. Only the bystander has the
/// state after the second, and no block of it.
fn lose_council_after_a_missed_batch(jumps: bool) -> (Cooperative, [Vec<Row>; 2]) {
    let network = apart();
    network.local("add", "1 --no-council").ok();
    let [early, late] = [1, 2].map(|seed| network.synthesize(20, seed));
    network.load(&early).ok();
    await_snapshots(&network, &OTHERS);
    let put_back = back_up_logs(&network, OTHERS);
    if jumps {
        network.kill(&[BYSTANDER]);
    }
    network.load(&late).ok();
    if jumps {
        await_snapshots(&network, &network.running());
        network.kill(&network.running());
        start(&network, &[FOUNDERS, OTHERS].concat());
        start(&network, &[BYSTANDER]);
    }
    await_snapshots(&network, &[BYSTANDER]);
    lose_council(&network);
    put_back();
    (network, [early, late])
}

/// Starts every node, has the groups decree a council, and holds the answer to some trips.
fn recover_with(network: &Cooperative, rows: &[Row]) {
    let running = network.running();
    start(network, &Vec::from_iter((0..network.nodes().len()).filter(|index| !running.contains(index))));
    recover(network, "");
    let answer = answer(network);
    assert_eq!((&answer["rows"], &answer["excluded"]), (&totals(rows), &json!([])));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committee_gets_the_records_that_it_missed_from_a_node_that_followed_the_lost_council() {
    let (network, loads) = lose_council_after_a_missed_batch(false);
    recover_with(&network, &loads.concat());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committee_gets_the_records_that_it_missed_from_a_node_that_jumped_over_them() {
    let (network, loads) = lose_council_after_a_missed_batch(true);
    recover_with(&network, &loads.concat());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_shows_a_state_without_its_records_costs_no_earlier_batch() {
    let (network, [early, _]) = lose_council_after_a_missed_batch(false);
    burn_books(&network, BYSTANDER);
    recover_with(&network, &early);
    let later = network.synthesize(20, 3);
    network.load(&later).ok();
    assert_eq!(network.totals(), totals(early.iter().chain(&later)));
}

/// Loses the council, and starts all but one intact member. The last member alone has a later state, and none of its records.
fn lose_council_with_one_member_damaged_and_one_down() -> (Cooperative, Vec<Row>) {
    let (network, [down, first, second, damaged]) = (apart(), OTHERS);
    let early = network.synthesize(20, 1);
    network.load(&early).ok();
    await_snapshots(&network, &OTHERS);
    let put_back = back_up_logs(&network, [down, first, second]);
    network.load(&network.synthesize(20, 2)).ok();
    await_snapshots(&network, &[damaged]);
    lose_council(&network);
    put_back();
    burn_books(&network, damaged);
    start(&network, &[&FOUNDERS, &OTHERS[1..]].concat());
    (network, early)
}

#[tokio::test(flavor = "multi_thread")]
async fn members_pledge_to_no_start_whose_records_they_lack() {
    let (network, early) = lose_council_with_one_member_damaged_and_one_down();
    eventually("the groups are told to start more members", || {
        let ran = network.local("recover", "");
        assert_ne!(ran.code, Some(0), "a decree has started beyond the records");
        ran.stderr.contains("too few members of partition 0 have pledged")
    });
    recover_with(&network, &early);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_decree_that_needs_no_pledge_does_not_start_from_a_damaged_members_state() {
    let (network, early) = lose_council_with_one_member_damaged_and_one_down();
    recover(&network, "--unpledged 0");
    start(&network, &OTHERS[..1]);
    assert_eq!(answer(&network)["rows"], totals(&early));
}

/// Has a decree made without pledges, while the founders have a later state than the committee, and none of its records.
async fn decree_among_damaged_bystanders(members: &[usize]) -> (Cooperative, Vec<Row>) {
    let network = apart();
    let early = network.synthesize(20, 1);
    network.load(&early).ok();
    await_snapshots(&network, &OTHERS);
    let put_back = back_up_logs(&network, OTHERS);
    network.load(&network.synthesize(20, 2)).ok();
    let beyond = network.status()["position"].as_u64().unwrap();
    await_snapshots(&network, &FOUNDERS);
    network.kill(&network.running());
    put_back();
    for index in FOUNDERS {
        burn_books(&network, index);
        fs::remove_dir_all(network.data(index).join("council")).unwrap();
    }
    _ = fs::remove_file(network.dir().join("checkpoint"));
    start(&network, &[&FOUNDERS, members].concat());
    recover(&network, "--unpledged 0");
    let client = connect(&network).await;
    let decreed = || client.replica().current().state.council().restarts().last().map(|it| it.position.0);
    eventually("the decree is in force", || decreed().is_some());
    assert!(decreed() < Some(beyond), "the decree has started beyond the records");
    (network, early)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_decree_that_needs_no_pledge_does_not_follow_most_nodes_beyond_the_records() {
    let (network, early) = decree_among_damaged_bystanders(&OTHERS[..2]).await;
    start(&network, &OTHERS[2..]);
    assert_eq!(answer(&network)["rows"], totals(&early));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_councillor_does_not_follow_a_damaged_member_however_long_the_groups_take() {
    let network = Cooperative::up("--nodes 4 --committee 4 --min-drivers 1 --version-gap 0");
    let (early, [councillor, first, second, damaged]) = (network.synthesize(20, 1), FOUNDERS);
    network.load(&early).ok();
    await_snapshots(&network, &FOUNDERS);
    network.kill(&[councillor]);
    let put_back = back_up_logs(&network, [first, second]);
    network.load(&network.synthesize(20, 2)).ok();
    await_snapshots(&network, &[damaged]);
    network.kill(&network.running());
    put_back();
    burn_books(&network, damaged);
    FOUNDERS[1..].iter().for_each(|&index| fs::remove_dir_all(network.data(index).join("council")).unwrap());
    _ = fs::remove_file(network.dir().join("checkpoint"));
    start(&network, &FOUNDERS);
    // Nothing is to happen, so there is nothing to wait for. It once gave in after ninety seconds.
    std::thread::sleep(Duration::from_secs(100));
    assert!(snapshot_position(&network, councillor) < snapshot_position(&network, damaged), "it has jumped");
    recover_with(&network, &early);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_mends_a_record_that_rots_while_the_log_stands_still_and_pledges() {
    let (network, [down, _, _, rotten]) = (apart(), OTHERS);
    let rows = network.synthesize(20, 1);
    network.load(&rows).ok();
    await_snapshots(&network, &OTHERS);
    network.kill(&[&FOUNDERS[..], &[down]].concat());
    FOUNDERS.into_iter().for_each(|index| network.wipe(index));
    _ = fs::remove_file(network.dir().join("checkpoint"));
    start(&network, &FOUNDERS);
    let path = network.data(rotten).join("log/history-partition-0-latest");
    let (bytes, book) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(path).unwrap());
    book.write_all_at(&[!bytes[bytes.len() - 5]], bytes.len() as u64 - 5).unwrap();
    eventually("it finds the rot", || fs::read_to_string(network.log(rotten)).unwrap().contains("a record has rotted"));
    recover(&network, "");
    assert_eq!(answer(&network)["rows"], totals(&rows));
}

/// Restarts four nodes with two batches, after `harm` has come to the books of each.
fn with_books_harmed(harm: impl Fn(&Cooperative, usize)) -> Cooperative {
    let network = Cooperative::up("--nodes 4 --committee 4 --min-drivers 1 --version-gap 0 --grace 4s");
    [1, 2].into_iter().for_each(|seed| _ = network.load(&network.synthesize(1, seed)).ok());
    await_snapshots(&network, &FOUNDERS);
    network.kill(&FOUNDERS);
    FOUNDERS.into_iter().for_each(|index| harm(&network, index));
    network.restart();
    network
}

#[test]
fn records_that_nobody_has_keep_no_newcomer_from_a_log_that_grows() {
    let network = with_books_harmed(burn_books);
    network.local("add", "1 --no-council --timeout 180s").ok();
    await_snapshots(&network, &[4]);
}

mod open_bugs {
    use super::*;

    /// X3b.
    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "the decree has started beyond the records")]
    async fn a_decree_that_hears_only_t_members_does_not_start_beyond_the_records() {
        decree_among_damaged_bystanders(&OTHERS[..1]).await;
    }

    /// X3b. The two of them can then pledge to no start.
    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "it has followed the damaged member beyond the records")]
    async fn a_member_that_missed_a_decree_does_not_obey_it_beyond_the_records() {
        let (network, [absent, first, second, damaged]) = (apart(), OTHERS);
        network.load(&network.synthesize(20, 1)).ok();
        await_snapshots(&network, &OTHERS);
        lose_council(&network);
        start(&network, &[&FOUNDERS, &OTHERS[1..]].concat());
        recover(&network, "");
        answer(&network);
        await_snapshots(&network, &OTHERS[1..]);
        let put_back = back_up_logs(&network, [first, second]);
        network.load(&network.synthesize(20, 2)).ok();
        let (beyond, before) = (network.status()["position"].as_u64(), snapshot_position(&network, absent));
        eventually("it has a snapshot", || snapshot_position(&network, damaged) >= beyond);
        lose_council(&network);
        put_back();
        burn_books(&network, damaged);
        start(&network, &[damaged, absent]);
        // Positions leap at a decree.
        let has_obeyed = || snapshot_position(&network, absent) > before.map(|position| position + 1_000_000);
        eventually("it obeys the decree", has_obeyed);
        assert!(snapshot_position(&network, absent) < beyond, "it has followed the damaged member beyond the records");
    }

    /// X3.
    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "the first batch counts as lost too")]
    async fn a_record_that_every_disk_has_lost_costs_no_earlier_batch() {
        let network = with_books_harmed(|network, index| {
            for name in ["history-partition-0", "history-partition-0-latest"] {
                let book = fs::File::options().write(true).open(network.data(index).join("log").join(name)).unwrap();
                book.set_len(book.metadata().unwrap().len() - 1).unwrap();
            }
        });
        let client = connect(&network).await;
        let in_doubt = || {
            let state = &client.replica().current().state;
            state.partitions().next().map(|it| it.in_doubt(state.roster())).unwrap_or_default()
        };
        eventually("the members miss the record", || !in_doubt().is_empty());
        assert!(!in_doubt().contains(0), "the first batch counts as lost too");
    }
}
