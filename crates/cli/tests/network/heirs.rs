//! The groups decree from a state that is long out of date, and do without its committee. Whoever has the trips by then keeps them.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use ledgerline_cli::local::folders;
use ledgerline_client::Client;
use ledgerline_client::errands::{Errand, Join};
use ledgerline_client::wire::{self, Request};
use ledgerline_ledger::{Position, Snapshot};
use ledgerline_net::Endpoint;
use tokio::runtime::Runtime;

use crate::decrees::{FOUNDERS, all_hold, back_up_logs, lag, pass, recover, start};
use crate::handoffs::{await_no_handoff, names_in};
use crate::harness::{Cooperative, DEADLINE, eventually, in_time};
use crate::log::connect;
use crate::trips::{Row, UNGUARDED, totals};

/// Saves some trips with the founders. Returns what puts their logs back to how they are then.
async fn found(options: &str) -> (Cooperative, Client, Vec<Row>, impl FnOnce() + use<>) {
    let network = Cooperative::up(&format!("{UNGUARDED} --committee 4 --nodes 4 --council 4 {options}"));
    let rows = network.synthesize(200, 1);
    network.load(&rows).ok();
    let client = connect(&network).await;
    pass(&network, &client, &FOUNDERS, all_hold(&client, Position(0)).await).await;
    let put_back = back_up_logs(&network, FOUNDERS);
    (network, client, rows, put_back)
}

/// The council is lost, and the groups reach only the founders, who have forgotten all since. Then the others come back.
fn decree_from_long_ago(network: &Cooperative, put_back: impl FnOnce()) {
    network.kill(&network.running());
    put_back();
    FOUNDERS.into_iter().for_each(|index| _ = fs::remove_dir_all(network.data(index).join("council")));
    _ = fs::remove_file(network.dir().join("checkpoint"));
    start(network, &FOUNDERS);
    recover(network, "--unpledged 0");
    start(network, &Vec::from_iter(FOUNDERS.len()..network.nodes().len()));
}

/// The tenure of each seat that any node has a folder for.
fn tenures(network: &Cooperative) -> Vec<u64> {
    let seats = folders(network.dir()).unwrap().into_iter().flat_map(|it| names_in(&it.data().join("seats")));
    seats.map(|name| name.rsplit('-').next().unwrap().parse().unwrap()).collect()
}

/// Every answer is exact, and in the end nothing is left of the dropped blocks.
fn all_count(network: &Cooperative, rows: &[Row]) {
    assert_eq!(network.totals(), totals(rows));
    eventually("no share from before the decree is left", || {
        tenures(network).iter().all(|&it| it > u64::from(u32::MAX))
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn trips_that_were_handed_on_twice_in_dropped_blocks_still_count_though_no_giver_knows_to_whom() {
    let (network, _, rows, put_back) = found("").await;
    network.local("add", "5 --no-council").ok();
    network.local("leave", "0 1 2 3 --shares-only --timeout 180s").ok();
    network.local("leave", &format!("{} --timeout 180s", network.members(0)[0])).ok();
    decree_from_long_ago(&network, put_back);
    all_count(&network, &rows);
}

#[tokio::test(flavor = "multi_thread")]
async fn trips_that_were_split_between_two_committees_in_dropped_blocks_still_count() {
    let (network, client, rows, put_back) = found("--grace 4s --epoch 8s").await;
    network.local("add", "7 --no-council").ok();
    let has_split = |now: &Arc<Snapshot>| now.state.partitions().nth(1).map(|upper| upper.tenure);
    let first = in_time("it has split", client.replica().until(has_split)).await;
    eventually("each half has been handed over", || tenures(&network).iter().all(|&it| it > first));
    decree_from_long_ago(&network, put_back);
    all_count(&network, &rows);
}

/// Just two members are left. One has erased the whole, and the other has nothing else.
#[test]
fn a_member_that_missed_a_split_in_dropped_blocks_still_counts_as_a_holder() {
    static MAY_ERASE: AtomicBool = AtomicBool::new(false);
    // Nodes are started in the first, which outlasts the other and the nodes in it.
    let (lasting, runtime) = (Runtime::new().unwrap(), Runtime::new().unwrap());
    let _context = lasting.enter();
    let (network, client, rows, put_back) = lasting.block_on(found("--grace 4s --epoch 8s"));
    network.local("add", "7 --no-council").ok();
    lag(&network, &runtime, &Vec::from_iter(0..11), |state, request| {
        let is_barred = matches!(request, Request::Join(_) | Request::Approve(_));
        state.partitions().len() > 1 && (is_barred || matches!(request, Request::Secured(_)) && !MAY_ERASE.load(SeqCst))
    });
    let has_split = |now: &Arc<Snapshot>| {
        now.state.partitions().find_map(|it| Some((it.forebear?, it.holders(), it.committee.clone())))
    };
    let (whole, holders, committee) = lasting.block_on(in_time("it has split", client.replica().until(has_split)));
    let (all, estate) = (folders(network.dir()).unwrap(), format!("partition-0-tenure-{}", whole.tenure));
    let seats = Vec::from_iter(holders.iter().map(|seat| {
        all.iter().find(|it| it.id().unwrap() == committee.members[seat].id).unwrap().data().join("seats")
    }));
    let (divided, behind, copy) = (&seats[0], &seats[1], network.dir().join("estate"));
    let has_divided =
        || names_in(behind).iter().any(|it| it.starts_with("partition-1-") && behind.join(it).join("deed").exists());
    eventually("the whole is at rest", has_divided);
    eventually("it is copied", || {
        Command::new("cp").arg("-aT").args([&behind.join(&estate), &copy]).status().unwrap().success()
    });
    MAY_ERASE.store(true, SeqCst);
    eventually("the store of the whole is erased", || !divided.join(&estate).exists());
    drop(runtime);
    eventually("all have stopped", || network.running().is_empty());

    // Copies, since this process may still have the stores locked.
    let halves = network.dir().join("halves");
    assert!(Command::new("cp").arg("-aT").args([divided, &halves]).status().unwrap().success());
    all.iter().for_each(|it| _ = fs::remove_dir_all(it.data().join("seats")));
    fs::rename(halves, divided).unwrap();
    fs::create_dir(behind).and_then(|()| fs::rename(copy, behind.join(&estate))).unwrap();
    decree_from_long_ago(&network, put_back);
    all_count(&network, &rows);
}

/// Has the last founder resign, and so the same four be drawn again.
fn lose_a_key(network: &Cooperative) {
    network.kill(&[3]);
    fs::remove_dir_all(folders(network.dir()).unwrap()[3].path().join("epoch-keys")).unwrap();
    start(network, &[3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_committee_is_released_until_the_next_has_its_deed() {
    let (network, client, _, _) = found("--grace 1h").await;
    let deeds = FOUNDERS.map(|index| network.data(index).join("seats/partition-0-tenure-1/deed"));
    deeds.iter().for_each(|deed| fs::create_dir_all(deed.join("obstacle")).unwrap());
    lose_a_key(&network);
    let is_full = |now: &Snapshot| now.state.partitions().any(|it| it.tenure == 1 && it.holders().count() == 4);
    let height = in_time("the next sits", client.replica().until(|now| is_full(now).then_some(now.tip.height))).await;
    let later = client.replica().until(|now| (now.tip.height > height + 10).then(|| now.clone()));
    assert!(in_time("the log grows", later).await.state.partitions().all(|it| !it.is_released(0)));

    deeds.iter().for_each(|deed| fs::remove_dir_all(deed).unwrap());
    network.load(&network.synthesize(5, 2)).ok();
    await_no_handoff(&network);
}

/// A decree could drop the later committee's draw, and with it all that says which trips are zeros.
#[test]
fn no_member_sends_its_zeros_to_an_earlier_committee() {
    let runtime = Runtime::new().unwrap();
    let _context = runtime.enter();
    let (network, client, rows, _) = runtime.block_on(found("--grace 1h"));
    network.run(&["withdraw", "--driver-id", &rows[0].0, "--timeout", "180s"]).ok();
    lag(&network, &runtime, &[0, 1], |_, request| matches!(request, Request::Approve(_)));
    lose_a_key(&network);
    let is_full = |now: &Arc<Snapshot>| {
        let partition = now.state.partitions().next()?;
        (partition.incoming()?.holders().count() == 4).then(|| partition.clone())
    };
    let partition = runtime.block_on(in_time("the next committee has all", client.replica().until(is_full)));
    let (all, from) = (folders(network.dir()).unwrap(), partition.incoming().unwrap().tenure);
    let (leader, sender) = (Endpoint::client(&all[0].keys().unwrap().signing), all[2].id().unwrap());
    let sends = async |to, batch: u64| {
        let errand = Errand {
            partition: partition.id,
            from,
            to,
            previous: Position(0),
            batches: (batch..batch + 1).into(),
            sharings: Vec::new(),
            rescue: false,
            is_hopeful: false,
            lane: 0,
            nonce: 0,
        };
        let (peer, join) = (client.follower().peer(&sender).unwrap(), Join { errand, part: 0, sending: true });
        wire::call(&leader, peer, join, DEADLINE).await.is_ok_and(|sends| sends)
    };
    let sends_all = async {
        let mut all = true;
        for batch in 0..partition.extent.batches {
            while !sends(from, batch).await {}
            all &= sends(partition.tenure, batch).await;
        }
        all
    };
    assert!(!runtime.block_on(in_time("it sends to its own committee", sends_all)));
}
