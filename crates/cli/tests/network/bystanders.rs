//! A decree may start from the state of a node that has no seat, beyond a batch that the committee knows nothing of.

use std::fs;
use std::future::ready;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_cli::local::folders;
use ledgerline_client::files;
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{CertifiedSnapshot, History, PartitionId, Proved};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Request, Update};
use ledgerline_net::{BoxFuture, Endpoint, Host, Standing};
use serde_json::{Value, json};
use tokio::net::TcpListener;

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
async fn a_node_that_shows_a_state_without_its_books_costs_no_batch() {
    let (network, loads) = lose_council_after_a_missed_batch(false);
    burn_books(&network, BYSTANDER);
    recover_with(&network, &loads.concat());
    let later = network.synthesize(20, 3);
    network.load(&later).ok();
    assert_eq!(network.totals(), totals(loads.iter().flatten().chain(&later)));
}

/// Loses the council, and starts all but one intact member. The last member alone has a later state, and no books.
fn lose_council_with_one_member_damaged_and_one_down() -> (Cooperative, Vec<Row>) {
    let (network, [down, first, second, damaged]) = (apart(), OTHERS);
    let [early, late] = [1, 2].map(|seed| network.synthesize(20, seed));
    network.load(&early).ok();
    await_snapshots(&network, &OTHERS);
    let put_back = back_up_logs(&network, [down, first, second]);
    network.load(&late).ok();
    await_snapshots(&network, &[damaged]);
    lose_council(&network);
    put_back();
    burn_books(&network, damaged);
    start(&network, &[&FOUNDERS, &OTHERS[1..]].concat());
    (network, [early, late].concat())
}

#[tokio::test(flavor = "multi_thread")]
async fn members_follow_a_damaged_one_and_pledge_though_another_is_down() {
    let (network, rows) = lose_council_with_one_member_damaged_and_one_down();
    recover(&network, "");
    let answer = answer(&network);
    assert_eq!((&answer["rows"], &answer["excluded"]), (&totals(&rows), &json!([])));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_decree_that_needs_no_pledge_loses_nothing_by_a_damaged_members_state() {
    let (network, rows) = lose_council_with_one_member_damaged_and_one_down();
    recover(&network, "--unpledged 0");
    start(&network, &OTHERS[..1]);
    assert_eq!(answer(&network)["rows"], totals(&rows));
}

/// Leaves every node stopped and the council lost. The founders have a later state than the committee, and no books.
/// Returns all the trips, and the proofs of all their records.
async fn lose_council_among_damaged_bystanders(network: &Cooperative, late: u64) -> (Vec<Row>, Vec<Proved>) {
    let (early, late) = (network.synthesize(20, 1), network.synthesize(late, 2));
    network.load(&early).ok();
    await_snapshots(network, &OTHERS);
    let put_back = back_up_logs(network, OTHERS);
    network.load(&late).ok();
    let (client, history) = (connect(network).await, History::Partition(PartitionId(0)));
    let all = client.catch_up().await.state.history(history).unwrap().clone();
    let proofs = client.follower().proofs(history, 0, u32::MAX, || ready(all.clone())).await;
    await_snapshots(network, &network.running());
    network.kill(&network.running());
    put_back();
    for index in FOUNDERS {
        burn_books(network, index);
        fs::remove_dir_all(network.data(index).join("council")).unwrap();
    }
    _ = fs::remove_file(network.dir().join("checkpoint"));
    ([early, late].concat(), proofs)
}

/// Has a decree made without pledges while only so many members are up, and holds the answer to some trips.
fn decree_hearing(network: &Cooperative, members: usize, rows: &[Row]) {
    start(network, &[&FOUNDERS, &OTHERS[..members]].concat());
    recover(network, "--unpledged 0");
    start(network, &OTHERS[members..]);
    assert_eq!(answer(network)["rows"], totals(rows));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_decree_that_needs_no_pledge_loses_nothing_by_following_most_nodes() {
    let network = apart();
    decree_hearing(&network, 2, &lose_council_among_damaged_bystanders(&network, 20).await.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_decree_that_hears_only_t_members_costs_no_batch() {
    let network = apart();
    decree_hearing(&network, 1, &lose_council_among_damaged_bystanders(&network, 20).await.0);
}

/// Shows a state to all, and its records only to those who are no nodes.
struct Confidant {
    snapshot: CertifiedSnapshot,
    proofs: Vec<Proved>,
    nodes: Vec<PublicKey>,
}

impl Host for Confidant {
    fn standing(&self, _: &PublicKey) -> Standing {
        Standing::Node
    }

    fn message(&self, _: PublicKey, _: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn request(self: Arc<Self>, from: PublicKey, request: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(ready(match borsh::from_slice(&request) {
            Ok(Request::Follow(_)) => {
                let (height, snapshot) = (self.snapshot.height, Some(self.snapshot.clone()));
                wire::encode(&Update { height, snapshot, ..Update::default() })
            }
            Ok(Request::Records(call)) if !self.nodes.contains(&from) => {
                wire::encode(&self.proofs.get(call.from as usize..).unwrap_or_default())
            }
            _ => Bytes::new(),
        }))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_liar_that_shows_the_records_to_the_groups_alone_costs_no_batch() {
    let network = apart();
    network.local("add", "1 --no-council").ok();
    let (rows, proofs) = lose_council_among_damaged_bystanders(&network, 1).await;
    let folders = folders(network.dir()).unwrap();
    let (liar, nodes) = (&folders[BYSTANDER], folders.iter().map(|folder| folder.id().unwrap()).collect());
    let snapshot = files::read(&liar.data().join("log/snapshot")).unwrap();
    let host = Arc::new(Confidant { snapshot, proofs, nodes });
    let endpoint = Endpoint::new(&liar.keys().unwrap().signing, Default::default(), host);
    endpoint.listen(TcpListener::bind(liar.peer().unwrap().address).await.unwrap());
    decree_hearing(&network, 2, &rows);
    let has_amended = |index| fs::read_to_string(network.log(index)).unwrap().contains("stand-ins for lost records");
    assert!(!OTHERS.into_iter().any(has_amended), "the state did not carry the last record");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_councillor_that_has_followed_a_damaged_member_loses_nothing() {
    let network = Cooperative::up("--nodes 4 --committee 4 --min-drivers 1 --version-gap 0");
    let ([early, late], [councillor, first, second, damaged]) =
        ([1, 2].map(|seed| network.synthesize(20, seed)), FOUNDERS);
    network.load(&early).ok();
    await_snapshots(&network, &FOUNDERS);
    network.kill(&[councillor]);
    let put_back = back_up_logs(&network, [first, second]);
    network.load(&late).ok();
    await_snapshots(&network, &[damaged]);
    network.kill(&network.running());
    put_back();
    burn_books(&network, damaged);
    FOUNDERS[1..].iter().for_each(|&index| fs::remove_dir_all(network.data(index).join("council")).unwrap());
    _ = fs::remove_file(network.dir().join("checkpoint"));
    start(&network, &FOUNDERS);
    eventually("it has jumped", || snapshot_position(&network, councillor) == snapshot_position(&network, damaged));
    recover_with(&network, &[early, late].concat());
}

/// The damaged member alone has a state beyond a batch and a job, and has lost the records of both.
#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_obeys_a_missed_decree_at_a_damaged_ones_state_keeps_no_decree_from_its_pledges() {
    let (network, [absent, first, second, damaged]) = (apart(), OTHERS);
    let [early, late] = [1, 2].map(|seed| network.synthesize(20, seed));
    network.load(&early).ok();
    await_snapshots(&network, &OTHERS);
    lose_council(&network);
    start(&network, &[&FOUNDERS, &OTHERS[1..]].concat());
    recover(&network, "");
    let kept = answer(&network);
    await_snapshots(&network, &OTHERS[1..]);
    let put_back = back_up_logs(&network, [first, second]);
    network.load(&late).ok();
    let lost = answer(&network);
    await_snapshots(&network, &[damaged]);
    lose_council(&network);
    put_back();
    burn_books(&network, damaged);
    fs::remove_file(network.data(damaged).join("log/volume-0")).unwrap();
    start(&network, &[damaged, absent]);
    eventually("it obeys the decree", || snapshot_position(&network, absent) == snapshot_position(&network, damaged));

    recover_with(&network, &[early, late].concat());
    let result = |done: &Value| network.run(&["result", done["job"].as_str().unwrap(), "--timeout", "180s"]);
    assert_eq!(result(&kept).ok().pop().unwrap()["rows"], kept["rows"]);
    result(&lost).fails(2, "the log has no job");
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

#[test]
fn records_that_nobody_has_keep_no_newcomer_from_a_log_that_grows() {
    let network = Cooperative::up("--nodes 4 --committee 4 --min-drivers 1 --version-gap 0 --grace 4s");
    [1, 2].into_iter().for_each(|seed| _ = network.load(&network.synthesize(1, seed)).ok());
    answer(&network);
    await_snapshots(&network, &FOUNDERS);
    network.kill(&FOUNDERS);
    for index in FOUNDERS {
        burn_books(&network, index);
        fs::remove_file(network.data(index).join("log/volume-0")).unwrap();
    }
    network.restart();
    network.local("add", "1 --no-council --timeout 180s").ok();
    await_snapshots(&network, &[4]);
}

mod open_bugs {
    use super::*;

    /// X3. Only the damaged member has a state from after the answer.
    #[tokio::test(flavor = "multi_thread")]
    #[should_panic(expected = "the decree has cost an answer")]
    async fn an_answer_outlives_a_decree_though_only_a_damaged_member_had_it() {
        let (network, [down, first, second, damaged]) = (apart(), OTHERS);
        network.load(&network.synthesize(20, 1)).ok();
        await_snapshots(&network, &OTHERS);
        let put_back = back_up_logs(&network, [down, first, second]);
        let before = answer(&network);
        await_snapshots(&network, &[damaged]);
        lose_council(&network);
        put_back();
        fs::remove_file(network.data(damaged).join("log/volume-0")).unwrap();
        start(&network, &[&FOUNDERS, &OTHERS[1..]].concat());
        recover(&network, "");
        let jobs = network.run(&["jobs", "--timeout", "180s"]).ok();
        assert!(jobs.iter().any(|it| it["job"] == before["job"]), "the decree has cost an answer");
    }
}
