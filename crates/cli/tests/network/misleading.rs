//! Members who lie as the leaders of repair sessions. Each runs in the test's own process, and makes its calls by hand.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::join_all;
use ledgerline_lab::misleading::{Asked, Impostor, Misleader, Slighter};
use ledgerline_ledger::{
    Attested, Event, Handover, History, Load, PartitionId, Ranges, Resharing, Seats, Snapshot, Stride,
};
use ledgerline_messages::repair_sessions::{Approve, Join, RepairSession, Rummage};
use ledgerline_messages::wire;
use ledgerline_net::Endpoint;
use ledgerline_node::Node;
use ledgerline_sharing::Digest;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::books::{Books, await_full_strength, holders, wipe_and_restart};
use crate::harness::{Cooperative, DEADLINE, eventually, in_time, within};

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

/// Has the last node repeat a part of a repair session for the first so many batches. The log takes what comes of that.
fn assert_unspoilt_by_a_stutter(network: &Cooperative, batches: u64, rescue: bool, part: u32) {
    let (before, runtime) = (totals(network), Runtime::new().unwrap());
    let (mut liar, _) = replace(network, network.nodes().len() - 1, &runtime);
    let repair_session = async {
        loop {
            let repair_session = liar.repair_session(0, (0..batches).into(), rescue).await.unwrap();
            let Some((load, parts)) = liar.stutter(&repair_session, part).await else { continue };
            let attested = liar.attest(&repair_session, vec![load], Seats::default()).await.unwrap();
            let outcome = liar.submit(attested).await;
            if outcome.is_ok() || has_panicked(network) {
                return parts;
            }
        }
    };
    let parts = runtime.block_on(in_time("the log has taken the repair session", repair_session));
    drop(runtime);
    assert!(!has_panicked(network), "an honest member has panicked");
    assert!(parts > part as usize + 1, "there was no part to put the repeated one in place of");
    assert_eq!(totals(network), before, "the answer has changed");
}

fn has_panicked(network: &Cooperative) -> bool {
    network.running().into_iter().any(|index| fs::read_to_string(network.log(index)).unwrap().contains("panicked"))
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

#[test]
fn nor_in_a_committee_of_thirteen() {
    let network = committee_of(13, "1h");
    upload(&network, "a", 2_000, &["boston"]);
    assert_unspoilt_by_a_stutter(&network, 1, false, 0);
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
    let victim = folders[0].peer().unwrap();
    Runtime::new().unwrap().block_on(async {
        let endpoint = Arc::new(Endpoint::client(&folders[3].keys().unwrap().signing));
        let join = async |nonce| {
            let repair_session = RepairSession { nonce, ..transfer_of_the_first_batch() };
            wire::call(&endpoint, victim, Join { repair_session, part: 0, sending: true }, DEADLINE)
                .await
                .unwrap_or(false)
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

/// Each lane used to hold the whole batch, which is 40 MB here.
#[test]
fn leaders_who_begin_a_large_batch_in_every_lane_pin_only_the_parts_that_they_call_for() {
    let network = committee_of(4, "1h");
    upload(&network, "a", 28_000, &["boston"]);
    network.kill(&[0]);
    network.restart();
    let (before, folders) = (peak_mb(&network, 0), ledgerline_cli::local::folders(network.dir()).unwrap());
    let pin = async |(leader, lane): (usize, u8)| {
        let endpoint = Endpoint::client(&folders[leader].keys().unwrap().signing);
        let join =
            Join { repair_session: RepairSession { lane, ..transfer_of_the_first_batch() }, part: 0, sending: true };
        while !wire::call(&endpoint, folders[0].peer().unwrap(), join.clone(), DEADLINE).await.unwrap_or(false) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let runtime = Runtime::new().unwrap();
    for lane in (1..4).flat_map(|leader| (0..RepairSession::LANES as u8).map(move |lane| (leader, lane))) {
        runtime.block_on(in_time("the member serves the lane", pin(lane)));
    }
    let after = peak_mb(&network, 0);
    assert!(after < before + 200, "they took an honest member from {before} MB to {after} MB");
}

fn transfer_of_the_first_batch() -> RepairSession {
    RepairSession {
        partition: PartitionId(0),
        from: 0,
        to: 0,
        previous: Default::default(),
        batches: Ranges::from(0..1),
        sharings: Vec::new(),
        content: Default::default(),
        rescue: false,
        is_hopeful: true,
        lane: 0,
        nonce: 0,
    }
}

fn seats_of(network: &Cooperative, indices: &[usize]) -> Seats {
    network.members(0).iter().enumerate().filter(|(_, index)| indices.contains(index)).map(|(seat, _)| seat).collect()
}

/// The last t nodes lie, and have a re-sharing of the one batch signed while nodes 1 to t are down. The first liar has led it.
fn sign_during_a_restart(network: &Cooperative, t: usize, runtime: &Runtime) -> (Vec<Misleader>, Attested<Resharing>) {
    await_full_strength(network);
    let (restarted, accomplices) = (Vec::from_iter(1..=t), Vec::from_iter(2 * t + 1..3 * t));
    let (passed_over, folders) =
        (seats_of(network, &restarted), ledgerline_cli::local::folders(network.dir()).unwrap());
    network.kill(&accomplices);
    let (mut liar, _) = replace(network, 3 * t, runtime);
    let staged = async {
        loop {
            let repair_session = liar.repair_session(0, (0..1).into(), true).await.unwrap();
            if let Some(load) = liar.carry(&repair_session, passed_over).await {
                return (repair_session, load);
            }
        }
    };
    let (repair_session, load) = runtime.block_on(in_time("the repair session is over", staged));
    let accomplices = accomplices.iter().map(|&it| Impostor::start(folders[it].clone(), runtime).0);
    let liars = Vec::from_iter([liar].into_iter().chain(accomplices));
    network.kill(&restarted);
    let attested =
        runtime.block_on(in_time("a quorum has signed", sign(&liars, &repair_session, vec![load], passed_over)));
    (liars, attested)
}

async fn sign(
    liars: &[Misleader],
    repair_session: &RepairSession,
    loads: Vec<Load>,
    passed_over: Seats,
) -> Attested<Resharing> {
    loop {
        let own = liars[0].attest(repair_session, loads.clone(), passed_over).await;
        let attested = liars[1..].iter().fold(own, |attested, it| it.cosign(attested?)).unwrap();
        if attested.signatures.len() > 2 * liars.len() {
            return attested;
        }
    }
}

/// When the honest have long been back, node 0 loses its disk, and the liars post the re-sharing. All others keep theirs.
fn hold_back(t: usize) {
    let (network, runtime, mut books) = (committee_of(3 * t + 1, "1h"), Runtime::new().unwrap(), Books::default());
    books.load(&network, 50);
    let (liars, attested) = sign_during_a_restart(&network, t, &runtime);
    let liar = &liars[0];
    network.restart();
    books.check(&network);
    let long_after = attested.statement.made_ms + Resharing::PASSING_OVER_MS;
    let has_passed = |current: &Arc<Snapshot>| (current.tip.moment.time_ms > long_after).then_some(());
    runtime.block_on(in_time("time has passed", liar.node().replica().until(has_passed)));

    network.kill(&[0]);
    network.wipe(0);
    _ = runtime.block_on(in_time("the log answers", liar.submit(attested)));
    network.restart();
    books.check(&network);
}

#[test]
fn a_re_sharing_that_was_signed_long_ago_loses_nothing() {
    hold_back(1);
}

#[test]
fn a_resharing_that_a_liar_has_kept_back_drops_no_honest_holder() {
    hold_back(2);
}

fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_in(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

/// A liar has a batch that everybody holds staged again and again, and takes nothing to the log.
fn hoard(copies: usize, has_them_signed: bool) {
    let (network, runtime) = (committee_of(4, "1h"), Runtime::new().unwrap());
    upload(&network, "a", 1_000, &["boston"]);
    let seats = network.data(0).join("seats");
    let (before, (mut liar, _)) = (bytes_in(&seats), replace(&network, 3, &runtime));
    for _ in 0..copies {
        let stage = async {
            loop {
                let repair_session = liar.repair_session(0, (0..1).into(), false).await.unwrap();
                match liar.carry(&repair_session, Seats::default()).await {
                    Some(load) if has_them_signed => {
                        return drop(liar.attest(&repair_session, vec![load], Seats::default()).await);
                    }
                    Some(_) => return,
                    // Its allowance calls for a pause.
                    None => tokio::time::sleep(Duration::from_millis(200)).await,
                }
            }
        };
        runtime.block_on(in_time("one more copy is staged", stage));
        let now = bytes_in(&seats);
        assert!(now < 3 * before, "an honest member's shares have grown from {before} to {now} bytes");
    }
}

#[test]
fn a_leader_that_never_ends_its_repair_pipelines_fills_no_disk() {
    hoard(7, false);
}

#[test]
fn a_leader_that_takes_nothing_to_the_log_cannot_fill_its_fellows_disks() {
    hoard(3, true);
}

/// A committee of four, with at least so many small batches.
fn with_batches(batches: u64, grace: &str) -> (Cooperative, Books) {
    let (network, mut books) = (committee_of(4, grace), Books::default());
    (0..batches).for_each(|_| books.load(&network, 1));
    await_full_strength(&network);
    (network, books)
}

/// Waits until node 0, which has been wiped, has shares again, and the log takes it for a holder of all.
fn await_top_up(network: &Cooperative) {
    eventually("the member holds its batches again", || {
        !segments(network, 0, 0).is_empty() && holders(network, &network.status()["partitions"][0]).contains(&0)
    });
}

/// The files that a node has committed in a tenure.
fn segments(network: &Cooperative, index: usize, tenure: u64) -> Vec<PathBuf> {
    let files = fs::read_dir(network.data(index).join(format!("seats/partition-0-tenure-{tenure}/shares")));
    let is_committed = |path: &PathBuf| path.extension().is_some_and(|it| it == "merged" || it == "batch");
    files.into_iter().flatten().flatten().map(|file| file.path()).filter(is_committed).collect()
}

/// At 15 s a batch it would take eight minutes.
#[test]
fn a_leader_of_tiny_repair_pipelines_keeps_nobody_from_being_topped_up() {
    const BATCHES: u64 = 31;
    let ((network, books), runtime) = (with_batches(BATCHES, "1h"), Runtime::new().unwrap());
    let (mut liar, _) = replace(&network, 3, &runtime);
    runtime.block_on(in_time("the liar has caught up", liar.node().caught_up()));
    runtime.spawn(async move {
        for batch in (0..BATCHES).cycle() {
            liar.hog(0, batch).await;
        }
    });
    wipe_and_restart(&network, 0);
    await_top_up(&network);
    books.check(&network);
}

/// There are so many batches, and the liar takes turns with all but the first. So it is never made to pause for long.
const OVERTAKERS_BATCHES: u64 = 12;

/// Whenever a fellow asks node 3 to sign, that first takes a small re-sharing of its own to the log. Returns how often the
/// log has then taken the fellow's too.
fn overtake(network: &Cooperative, runtime: &Runtime, left_out: Seats) -> Arc<AtomicUsize> {
    let ((mut liar, mut asked), overtaken) = (replace(network, 3, runtime), Arc::<AtomicUsize>::default());
    let count = overtaken.clone();
    runtime.spawn(async move {
        for batch in (1..OVERTAKERS_BATCHES).cycle() {
            let Some((theirs, hold)) = asked.recv().await else { return };
            let come_first = tokio::time::timeout(Duration::from_secs(5), liar.reshare(theirs.tenure, batch, left_out));
            if come_first.await.is_ok_and(|taken| taken.is_some()) {
                tokio::spawn(count_if_taken(liar.node().clone(), theirs, count.clone()));
            }
            drop(hold);
        }
    });
    overtaken
}

/// Counts a re-sharing if the log takes its very loads from now on.
async fn count_if_taken(node: Arc<Node>, theirs: Resharing, count: Arc<AtomicUsize>) {
    let history = History::Custody(theirs.partition, theirs.tenure);
    let Ok(first) = node.replica().current().state.history(history).map(|it| it.count()) else { return };
    for index in first.. {
        let record = node.records(history, index..index + 1).await.remove(0);
        if matches!(record.event, Event::Reshared { resharing, .. } if resharing.loads == theirs.loads) {
            count.fetch_add(1, Relaxed);
        }
    }
}

#[test]
fn one_liar_keeps_no_empty_disk_from_being_topped_up() {
    let ((network, books), runtime) = (with_batches(OVERTAKERS_BATCHES, "1h"), Runtime::new().unwrap());
    let overtaken = overtake(&network, &runtime, seats_of(&network, &[0]));
    wipe_and_restart(&network, 0);
    await_top_up(&network);
    books.check(&network);
    eprintln!("{overtaken:?} repair pipelines were overtaken");
}

#[test]
fn one_liar_stops_no_handoff() {
    let ((network, books), runtime) = (with_batches(OVERTAKERS_BATCHES, "20s"), Runtime::new().unwrap());
    let overtaken = overtake(&network, &runtime, Seats::default());
    replace_node_0(&network);
    eventually("the handoff is over", || network.status()["partitions"][0]["handoffs"] != 0);
    // A liar that is late, or out of its allowance, lets a repair pipeline through anyway. So there are handoffs until it has come first.
    eventually("a repair pipeline has counted though the liar came first", || {
        let partition = &network.status()["partitions"][0];
        if overtaken.load(Relaxed) == 0 && partition["incoming"].is_null() && partition["outgoing"] == json!([]) {
            let newest = *network.members(0).iter().filter(|&&index| index > 3).max().unwrap();
            network.local("add", "1 --no-council").ok();
            ledgerline_cli::local::folders(network.dir()).unwrap()[newest].leave().unwrap();
            eventually("it is replaced", || !network.members(0).contains(&newest));
        }
        overtaken.load(Relaxed) > 0
    });
    books.check(&network);
}

fn replace_node_0(network: &Cooperative) {
    network.local("add", "1 --no-council").ok();
    ledgerline_cli::local::folders(network.dir()).unwrap()[0].leave().unwrap();
}

/// Node 3 never holds anything, so Release waits for a grace period, and the test asks for the signatures itself.
#[test]
fn a_member_whose_shares_have_rotted_signs_no_release() {
    let (network, runtime) = (committee_of(4, "120s"), Runtime::new().unwrap());
    upload(&network, "a", 1_000, &["boston"]);
    let (liar, _) = replace(&network, 3, &runtime);
    replace_node_0(&network);
    let is_seated = |current: &Arc<Snapshot>| {
        let partition = current.state.partition(PartitionId(0)).ok()?;
        (partition.tenure > 0 && partition.holders().count() == 3).then_some(partition.tenure)
    };
    let tenure = runtime.block_on(in_time("the new committee sits", liar.node().replica().until(is_seated)));
    let (follower, folders) = (liar.node().follower(), ledgerline_cli::local::folders(network.dir()).unwrap());
    let signs = |index: usize| {
        let made_ms = follower.replica().current().tip.moment.time_ms;
        let (stride, lower) = (Stride::Release(0), Default::default());
        let approve = Approve(Handover { partition: PartitionId(0), tenure, stride, made_ms, lower });
        let member = follower.peer(&folders[index].id().unwrap()).unwrap();
        runtime.block_on(wire::call(follower.endpoint(), member, approve, DEADLINE)).is_ok_and(|it| it.is_some())
    };
    eventually("a sound member signs", || signs(1));

    eventually("the member has committed the batch", || !segments(&network, 2, tenure).is_empty());
    // Now too few receive for the file to be mended.
    network.kill(&[1]);
    for segment in segments(&network, 2, tenure) {
        let mut bytes = fs::read(&segment).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(segment, bytes).unwrap();
    }
    assert!(!signs(2), "a member has signed for shares that it cannot read");
}

/// Seven members with parts so long that a follower is slow to complain. Two then lie, until the runtime is dropped.
fn with_slighters(grace: &str, withholds: bool) -> (Cooperative, Runtime) {
    const LIARS: [usize; 2] = [5, 6];
    let (network, runtime) = (committee_of(7, grace), Runtime::new().unwrap());
    Books::default().load(&network, 4_000);
    await_full_strength(&network);
    let folders = ledgerline_cli::local::folders(network.dir()).unwrap();
    for liar in LIARS {
        network.kill(&[liar]);
        Slighter::start(
            folders[liar].clone(),
            LIARS.map(|liar| folders[liar].id().unwrap()).into(),
            withholds,
            &runtime,
        );
    }
    (network, runtime)
}

fn await_seven_holders(network: &Cooperative, handoffs: u64, deadline: Duration) {
    within(deadline, "there are seven holders", || {
        let partition = &network.status()["partitions"][0];
        partition["handoffs"] == handoffs && holders(network, partition).len() == 7
    });
}

#[test]
fn an_empty_disk_is_topped_up() {
    let (network, _liars) = with_slighters("1h", false);
    wipe_and_restart(&network, 0);
    await_top_up(&network);
    await_seven_holders(&network, 0, DEADLINE);
}

#[test]
fn a_handoff_reaches_every_member_though_parcels_are_late() {
    let (network, _liars) = with_slighters("20s", false);
    replace_node_0(&network);
    await_seven_holders(&network, 1, DEADLINE);
}

/// Each leader takes five timeouts to find out each liar, and a busy machine lengthens those. So the simulator's test bounds the time.
#[test]
fn a_handoff_reaches_every_member_though_parcels_are_withheld() {
    let (network, _liars) = with_slighters("20s", true);
    replace_node_0(&network);
    await_seven_holders(&network, 1, 3 * DEADLINE);
}

/// Nodes 1 to t are passed over while they restart, and node 0 then loses its disk. The other honest members
/// have kept theirs throughout.
fn pass_over_and_lose(t: usize) {
    let (network, runtime, mut books) = (committee_of(3 * t + 1, "1h"), Runtime::new().unwrap(), Books::default());
    books.load(&network, 50);
    let (mut liars, mut attested) = sign_during_a_restart(&network, t, &runtime);
    let post = async {
        while liars[0].submit(attested.clone()).await.is_err() {
            let (repair_session, old) =
                (liars[0].repair_session(0, (0..1).into(), true).await.unwrap(), attested.statement);
            attested = sign(&liars, &repair_session, old.loads, old.passed_over).await;
        }
    };
    runtime.block_on(in_time("the log has taken it", post));
    network.kill(&[0]);
    network.wipe(0);
    network.restart();
    let asked = network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "180s"]);
    assert!(asked.code == Some(0), "the honest disks were not enough: {}", asked.stderr);
    books.check(&network);
}

#[test]
fn a_holder_that_was_passed_over_still_counts_towards_a_rescue() {
    pass_over_and_lose(1);
}

#[test]
fn four_holders_that_were_passed_over_still_count_towards_a_rescue() {
    pass_over_and_lose(4);
}

/// The liar says that it lacks the one batch, and has it shared anew without node 1, again and again. That one is well all the time.
fn assert_not_passed_over(network: &Cooperative, liar: &mut Misleader, runtime: &Runtime) {
    let victim = seats_of(network, &[1]);
    let mut ask = async || loop {
        _ = liar.claim(0, (0..1).into()).await;
        let repair_session = liar.repair_session(0, (0..1).into(), true).await.unwrap();
        if let Some(load) = liar.carry(&repair_session, victim).await {
            return liar.attest(&repair_session, vec![load], victim).await.unwrap();
        }
    };
    for _ in 0..2 {
        let attested = runtime.block_on(in_time("the repair session is over", ask()));
        assert!(attested.signatures.len() < 3, "an honest holder has been passed over");
    }
}

#[test]
fn a_liar_cannot_have_a_holder_that_answers_passed_over() {
    let (network, runtime) = (committee_of(4, "1h"), Runtime::new().unwrap());
    upload(&network, "a", 10, &["boston"]);
    let (mut liar, asked) = replace(&network, 3, &runtime);
    drop(asked);
    assert_not_passed_over(&network, &mut liar, &runtime);
}

/// The liar is passed over in node 0's first top-up. After its second loss node 0 leads nothing, so the batch stays short for a while.
#[test]
fn nor_while_the_batch_is_short_of_holders_if_it_has_lost_one_so_before() {
    let (network, runtime) = (committee_of(4, "1h"), Runtime::new().unwrap());
    upload(&network, "a", 10, &["boston"]);
    let (mut liar, asked) = replace(&network, 3, &runtime);
    drop(asked);
    wipe_and_restart(&network, 0);
    await_top_up(&network);
    network.kill(&[0]);
    network.wipe(0);
    network.corrupt(0, "shirker");
    eventually("the log knows of the loss", || !holders(&network, &network.status()["partitions"][0]).contains(&0));
    assert_not_passed_over(&network, &mut liar, &runtime);
}

/// The liar says that it holds each sharing, and signs for no top-up, so none is spent. The first is kept for nothing, and the second
/// in node 0's room. A third is too large for the room that needs no sponsor, and for what node 0 has left.
#[test]
fn a_large_batch_with_a_former_sharing_is_shared_anew_only_for_a_member_that_answers_for_it() {
    let (network, runtime) = (committee_of(4, "60s"), Runtime::new().unwrap());
    upload(&network, "a", 20_000, &["boston"]);
    let (before, (mut liar, asked)) = (totals(&network), replace(&network, 3, &runtime));
    drop(asked);
    for _ in 0..2 {
        wipe_and_restart(&network, 0);
        await_top_up(&network);
        let claim = async { while liar.claim(0, Ranges::default()).await.is_err() {} };
        runtime.block_on(in_time("the liar is a holder again", claim));
    }
    let ask = async {
        loop {
            let repair_session = liar.repair_session(0, (0..1).into(), false).await.unwrap();
            if let Some(load) = liar.carry(&repair_session, Seats::default()).await {
                return liar.attest(&repair_session, vec![load], Seats::default()).await.unwrap();
            }
        }
    };
    let attested = runtime.block_on(in_time("the repair session is over", ask));
    assert_eq!(attested.signatures.len(), 1, "members sign for a sharing that there is no room for");

    wipe_and_restart(&network, 0);
    eventually("another committee sits", || network.status()["partitions"][0]["tenure"] != 0);
    assert_eq!(totals(&network), before);
}

/// The two batches have one shape, and each has a former sharing, since the liar does not sign for node 0's top-up.
#[test]
fn a_leader_can_salvage_a_batch_from_its_own_sharings_alone() {
    let (network, runtime) = (committee_of(4, "1h"), Runtime::new().unwrap());
    upload(&network, "a", 9, &["boston"]);
    upload(&network, "b", 10, &["boston"]);
    let (before, (mut liar, asked)) = (totals(&network), replace(&network, 3, &runtime));
    drop(asked);
    wipe_and_restart(&network, 0);
    await_top_up(&network);
    let node = liar.node().clone();
    let fellow = ledgerline_cli::local::folders(network.dir()).unwrap()[1].id().unwrap();
    let rummage = async {
        loop {
            let (follower, call) = (
                node.follower(),
                Rummage { partition: PartitionId(0), tenure: 0, batches: (0..2).into(), is_packed: false },
            );
            match wire::call(follower.endpoint(), follower.peer(&fellow).unwrap(), call, DEADLINE).await {
                Ok(all) if all.len() >= 4 => return all,
                _ => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    };
    let all = runtime.block_on(in_time("a fellow has former sharings", rummage));
    let of = |batch| Vec::from_iter(all.iter().filter(|it| it.0 == batch).map(|it| it.1));
    let (a, b) = (of(0), of(1));
    let salvage = async {
        let repair_session = liar.repair_session(0, (0..2).into(), true).await.unwrap();
        let wrong = [vec![b[0], a[0]], vec![b[1], a[1]], vec![a[0], a[1]], vec![a[0], Digest::default()], vec![a[0]]];
        for sharings in wrong {
            assert!(
                !liar.begin(&RepairSession { sharings, ..repair_session.clone() }).await,
                "another batch's sharing is sent"
            );
        }
        // Only one of each is the first, which stays.
        for sharings in [[a[0], b[1]], [a[1], b[0]], [a[0], b[0]], [a[1], b[1]]].into_iter().cycle() {
            let repair_session = RepairSession {
                sharings: sharings.into(),
                ..liar.repair_session(0, (0..2).into(), true).await.unwrap()
            };
            let Some(load) = liar.carry(&repair_session, Seats::default()).await else { continue };
            let attested = liar.attest(&repair_session, vec![load], Seats::default()).await.unwrap();
            if liar.submit(attested).await.is_ok() {
                return;
            }
        }
    };
    runtime.block_on(in_time("the log has taken a salvage", salvage));
    assert_eq!(totals(&network), before, "the answer has changed");
}

/// Each gives the leader a new worker, which will deal for its next few plans. However slow the machine, the pauses let only 47 begin within the deadline.
#[test]
fn a_leader_cannot_have_one_part_begun_again_and_again() {
    let (network, runtime) = (committee_of(4, "1h"), Runtime::new().unwrap());
    upload(&network, "a", 10, &["boston"]);
    let (mut liar, _) = replace(&network, 3, &runtime);
    runtime.block_on(in_time("the fellows answer", async {
        let (repair_session, mut begun) = (liar.repair_session(0, (0..1).into(), false).await.unwrap(), 0);
        while !liar.begin(&repair_session).await {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        // So long that two starts a second would show.
        let until = Instant::now() + Duration::from_secs(30);
        for _ in (0..).take_while(|&tries| tries < 200 || Instant::now() < until) {
            begun += u32::from(liar.begin(&repair_session).await);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        assert!(begun < 50, "a part is begun as often as its leader likes: {begun} times");
    }));
}
