//! The groups decree from a state that is long out of date, and do without its committee. Whoever has the trips by then keeps them.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_cli::local::folders;
use ledgerline_client::{Client, files};
use ledgerline_council::GroupKey;
use ledgerline_ledger::{Entry, PartitionId, Position, Snapshot};
use ledgerline_messages::repair_sessions::{Join, RepairSession};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Request;
use ledgerline_net::Endpoint;
use tokio::runtime::Runtime;
use tokio::time::sleep;

use crate::archiving::{await_archived, load_objects};
use crate::decrees::{FOUNDERS, all_hold, back_up_logs, lag, pass, recover, start};
use crate::handoffs::{await_no_handoff, names_in};
use crate::harness::{Cooperative, DEADLINE, eventually, in_time};
use crate::jobs::logged;
use crate::log::connect;
use crate::lost_records::batches_for;
use crate::packs::{PACKING, pack_all, pack_all_but};
use crate::retiring::{await_destroyed, retiring};
use crate::trips::{Row, UNGUARDED, totals};

/// Saves some trips with the founders. Returns what puts their logs back to how they are then.
async fn found(options: &str) -> (Cooperative, Client, Vec<Row>, impl FnOnce() + use<>) {
    let network = Cooperative::up(&format!("{UNGUARDED} --committee 4 --nodes 4 --council 4 {options}"));
    let rows = network.synthesize(200, 1);
    network.load(&rows).ok();
    if options.contains(PACKING) {
        pack_all(&network);
    }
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
    await_erasure(network);
}

fn await_erasure(network: &Cooperative) {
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
    split_in_dropped_blocks("").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn packs_that_were_split_between_two_committees_in_dropped_blocks_still_count() {
    split_in_dropped_blocks(PACKING).await;
}

/// Their pack also has batches that the decree drops. The last rescue is from two members, so it succeeds only if the new seals are true.
#[tokio::test(flavor = "multi_thread")]
async fn trips_that_were_packed_and_handed_on_in_dropped_blocks_still_count_unless_they_were_withdrawn() {
    let (network, _, mut rows, put_back) = found("--partition-rows 32768").await;
    network.load(&of_one_driver(&network, 600, 2)).ok();
    pack_all(&network);
    let leaver = rows[0].0.clone();
    network.run(&["withdraw", "--driver-id", &leaver, "--timeout", "180s"]).ok();
    rows.retain(|row| row.0 != leaver);
    network.local("add", "4 --no-council").ok();
    network.local("leave", "0 1 2 3 --shares-only --timeout 180s").ok();
    eventually("the sources are erased", || !tenures(&network).contains(&0));
    decree_from_long_ago(&network, put_back);
    // A job that was admitted before the heirs had shown their zeros would be refused.
    await_erasure(&network);
    assert_eq!((network.totals(), batches_for(&network, &rows)), (totals(&rows), 0));

    await_no_handoff(&network);
    let emptied = &network.members(0)[..2];
    network.kill(emptied);
    emptied.iter().for_each(|&index| fs::remove_dir_all(network.data(index).join("seats")).unwrap());
    start(&network, emptied);
    assert_eq!(network.totals(), totals(&rows));
}

#[tokio::test(flavor = "multi_thread")]
async fn trips_that_were_split_in_dropped_blocks_and_then_packed_by_one_half_still_count() {
    let (network, client, rows, put_back) = found("--grace 4s --epoch 8s --partition-rows 2048").await;
    network.local("add", "7 --no-council").ok();
    in_time("it has split", client.replica().until(|now| now.state.partitions().nth(1).map(drop))).await;
    // The first upload ends a row group in its half, and the second makes that old. The other half has too few rows to pack any.
    [(32, 2), (500, 3)]
        .into_iter()
        .for_each(|(trips, seed)| _ = network.load(&of_one_driver(&network, trips, seed)).ok());
    pack_all_but(&network, "1000");
    let drawn = tenures(&network).into_iter().max();
    eventually("each half has been handed over", || tenures(&network).into_iter().min() > drawn);
    decree_from_long_ago(&network, put_back);
    all_count(&network, &rows);
}

/// The log has so many batches, of which the last four fill the window, and then so many trips in one more. The dropped blocks retire
/// two batches more, and hand on only a later table.
fn retire_in_dropped_blocks(batches: u64, more_trips: u64) -> (Cooperative, Vec<Row>) {
    let network = Cooperative::up(&format!("{UNGUARDED} --committee 4 --nodes 4 --council 4 {}", retiring()));
    let (mut rows, retired) = (load_objects(&network, batches as usize, 1), batches.saturating_sub(4));
    if batches >= 4 {
        await_archived(&network, batches);
    }
    await_destroyed(&network, retired);
    // They share an object with the first batch that is dropped.
    let further = if more_trips > 0 { batches } else { 0 };
    if more_trips > 0 {
        rows.extend(of_one_driver(&network, more_trips, 3));
        network.load(&rows[80 * batches as usize..]).ok();
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (client, _entered) = (runtime.block_on(connect(&network)), runtime.enter());
    runtime.block_on(async { pass(&network, &client, &FOUNDERS, all_hold(&client, Position(0)).await).await });
    let put_back = back_up_logs(&network, FOUNDERS);
    network.local("add", "4 --no-council").ok();
    network.local("leave", "0 1 2 3 --shares-only --timeout 180s").ok();
    load_objects(&network, (retired + further + 6 - batches) as usize, 2);
    await_destroyed(&network, retired + further + 2);
    decree_from_long_ago(&network, put_back);
    (network, rows)
}

#[test]
#[ignore = "takes six epochs of real time; run by `make check-slow`"]
fn trips_that_were_retired_in_dropped_blocks_still_count() {
    let (network, rows) = retire_in_dropped_blocks(6, 0);
    all_count(&network, &rows);
}

#[test]
#[ignore = "takes five epochs of real time; run by `make check-slow`"]
fn so_do_those_of_a_partitions_first_retirement() {
    let (network, rows) = retire_in_dropped_blocks(4, 0);
    all_count(&network, &rows);
}

#[test]
#[ignore = "takes four epochs of real time; run by `make check-slow`"]
fn trips_that_were_both_archived_and_retired_in_dropped_blocks_still_count() {
    let (network, rows) = retire_in_dropped_blocks(2, 5);
    all_count(&network, &rows);
    assert_eq!(batches_for(&network, &rows), 0);
    let shown = logged(&network, network.running(), "showed the objects that dropped blocks have retired");
    assert!(shown.iter().any(|it| it["end"] == 3), "the log had some of them: {shown:?}");
}

fn of_one_driver(network: &Cooperative, trips: u64, seed: u64) -> Vec<Row> {
    let mut rows = network.synthesize(trips, seed);
    rows.iter_mut().for_each(|row| row.0 = "latecomer".into());
    rows
}

async fn split_in_dropped_blocks(options: &str) {
    let (network, client, rows, put_back) = found(&format!("--grace 4s --epoch 8s {options}")).await;
    network.local("add", "7 --no-council").ok();
    let has_split = |now: &Arc<Snapshot>| now.state.partitions().nth(1).map(|upper| upper.tenure);
    let first = in_time("it has split", client.replica().until(has_split)).await;
    eventually("each half has been handed over", || tenures(&network).iter().all(|&it| it > first));
    decree_from_long_ago(&network, put_back);
    all_count(&network, &rows);
}

/// Just two members are left with the upper half. One has erased the whole, and the other has nothing else.
#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_missed_a_split_in_dropped_blocks_still_counts_as_a_holder() {
    let (network, client, rows, put_back) = found("--grace 4s --epoch 8s").await;
    network.local("add", "7 --no-council").ok();
    let (all, upper) = (folders(network.dir()).unwrap(), |tenure: u64| format!("seats/partition-1-tenure-{tenure}"));
    // Without the upper half's deeds, neither the whole nor that half is erased.
    for (node, tenure) in all.iter().flat_map(|node| (1..40).map(move |tenure| (node, tenure))) {
        fs::create_dir_all(node.data().join(upper(tenure)).join("deed/obstacle")).unwrap();
    }
    let has_split =
        |now: &Arc<Snapshot>| now.state.partitions().nth(1)?.custodies().find(|it| it.forebear.is_some()).cloned();
    let half = in_time("it has split", client.replica().until(has_split)).await;
    let (estate, upper) = (format!("seats/partition-0-tenure-{}", half.forebear.unwrap().tenure), upper(half.tenure));
    let data = |seat: usize| all.iter().find(|it| it.id().unwrap() == half.committee.members[seat].id).unwrap().data();
    let mut holders = Vec::from_iter(half.holders().iter().map(data));
    // On a busy machine one may have missed the whole's deed.
    holders.sort_by_key(|it| !it.join(&estate).join("deed").exists());
    let (behind, divided) = (&holders[0], &holders[1]);
    fs::remove_dir_all(divided.join(&upper).join("deed")).unwrap();
    eventually("one has erased the whole", || !divided.join(&estate).exists());
    let is_handed_over = |now: &Arc<Snapshot>| now.state.partitions().next()?.is_released(half.tenure).then_some(());
    in_time("the lower half has gone on", client.replica().until(is_handed_over)).await;
    eventually("the other has divided it", || behind.join(&upper).join("shares").exists());

    network.kill(&network.running());
    let spared = [divided.join(&upper), behind.join(&estate)];
    for seats in all.iter().map(|it| it.data().join("seats")) {
        let names = names_in(&seats).into_iter().filter(|it| it.starts_with("partition-1-") || estate.ends_with(it));
        names.map(|it| seats.join(it)).filter(|it| !spared.contains(it)).for_each(|it| fs::remove_dir_all(it).unwrap());
    }
    decree_from_long_ago(&network, put_back);
    all_count(&network, &rows);
}

/// The deeds lose their successions, as those do that are made over a day after a decree's start.
#[tokio::test(flavor = "multi_thread")]
async fn trips_whose_deeds_cannot_show_their_descent_count_once_the_groups_accept_the_key_that_the_holders_log() {
    let (network, client, rows, put_back) = found("--grace 4s --epoch 8s").await;
    // No founder had come so far when its log was copied.
    let issued = client.ready().await.state.council().issued();
    let is_later = |now: &Arc<Snapshot>| {
        let latest = now.state.partitions().next()?.custodies().last()?.tenure;
        (now.state.council().term() > issued + 2).then_some(latest)
    };
    let drawn = in_time("terms have ended", client.replica().until(is_later)).await;
    eventually("a later term's committee has it all", || tenures(&network).iter().all(|&it| it > drawn));
    network.kill(&network.running());
    let mut keys = BTreeSet::new();
    for seats in FOUNDERS.map(|index| network.data(index).join("seats")) {
        for path in names_in(&seats).into_iter().map(|it| seats.join(it).join("deed")) {
            let Ok(mut entries) = files::read::<Vec<Entry>>(&path) else { continue };
            entries.retain(|entry| matches!(entry, Entry::Bequest(_)));
            let Entry::Bequest(page) = &entries[0] else { unreachable!() };
            keys.insert(GroupKey(page.term_key).to_string());
            files::replace(&path, &wire::encode(&entries)).unwrap();
        }
    }
    decree_from_long_ago(&network, put_back);

    let logs = || FOUNDERS.map(|index| fs::read_to_string(network.log(index)).unwrap()).concat();
    eventually("the holders ask", || keys.iter().all(|key| logs().contains(&format!("group accept-term {key}"))));
    assert!(!logs().contains("showed the deed"));
    // An analyst whose time runs out now must not be told that these trips could be given up.
    let analyst = connect(&network).await;
    let stranded = analyst.stranded().await;
    assert!(stranded.is_none(), "trips that their heirs hold are taken for lost: {stranded:?}");
    // Nor must one who waits until the job is refused.
    let points_to_the_logs = async {
        loop {
            let reason = analyst.count_holders(PartitionId(0), 2).await.map(|it| it.0.to_string()).unwrap_or_default();
            assert!(!reason.contains("as lost"), "{reason}");
            if reason.contains("accept-term") {
                break;
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    in_time("the reason says what the heirs wait for", points_to_the_logs).await;
    // The first key may be enough, and the others then come too late.
    for (key, group) in keys.iter().flat_map(|key| (0..3).map(move |group| (key, group))) {
        let [own, petition] = [format!("keys/group-{group}.key"), key.clone()].map(|it| network.dir().join(it));
        let [own, petition] = [&own, &petition].map(|it| it.to_str().unwrap());
        network.run(&["group", "--timeout", "180s", "--key", own, "accept-term", key, petition]);
    }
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
    let (network, client, _, _) = found("").await;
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
    let (network, client, rows, _) = runtime.block_on(found(""));
    network.run(&["withdraw", "--driver-id", &rows[0].0, "--timeout", "180s"]).ok();
    // The nodes in this one must stop before the network is taken down.
    let hosting = Runtime::new().unwrap();
    lag(&network, &hosting, &[0, 1], |_, request| matches!(request, Request::Approve(_)));
    lose_a_key(&network);
    let is_full = |now: &Arc<Snapshot>| {
        let partition = now.state.partitions().next()?;
        (partition.incoming()?.holders().count() == 4).then(|| partition.clone())
    };
    let partition = runtime.block_on(in_time("the next committee has all", client.replica().until(is_full)));
    let (all, from) = (folders(network.dir()).unwrap(), partition.incoming().unwrap().tenure);
    let (leader, sender) = (Endpoint::client(&all[0].keys().unwrap().signing), all[2].id().unwrap());
    let sends = async |to, batch: u64| {
        let repair_session = RepairSession {
            partition: partition.id,
            from,
            to,
            previous: Position(0),
            batches: (batch..batch + 1).into(),
            sharings: Vec::new(),
            content: Default::default(),
            rescue: false,
            is_hopeful: false,
            lane: 0,
            nonce: 0,
        };
        let (peer, join) = (client.follower().peer(&sender).unwrap(), Join { repair_session, part: 0, sending: true });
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
