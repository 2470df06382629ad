//! A lost council, or one that comes back with old disks, costs nothing that was acknowledged, and leaves one log.

use std::fs;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use ledgerline_cli::local::{folders, spawn};
use ledgerline_client::{Client, files, now_ms};
use ledgerline_lab::misleading::{Delayer, Laggard};
use ledgerline_ledger::{
    CertifiedSnapshot, Councillor, Declaration, Decree, Decreed, Draw, Entry, Era, Item, JobRequest, PartitionId,
    Pedigree, Position, Restart, Signed, Snapshot, State, Statement,
};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Call, Follow, Probe, Request, Secured, Summon};
use ledgerline_node::Folder;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};

use crate::handoffs::{await_no_handoff, names_in};
use crate::harness::{Cooperative, eventually, in_time};
use crate::log::{connect, request};
use crate::trips::{Row, UNGUARDED, rows_of, totals};

pub const FOUNDERS: [usize; 4] = [0, 1, 2, 3];
pub const OTHERS: [usize; 4] = [4, 5, 6, 7];

/// The founders are the council, and the others the committee.
pub fn apart() -> Cooperative {
    apart_with("")
}

pub fn apart_with(options: &str) -> Cooperative {
    let network = Cooperative::up(&format!("{UNGUARDED} --committee 4 --nodes 4 --council 4 --grace 20s {options}"));
    network.local("add", "4 --no-council").ok();
    network.local("leave", "0 1 2 3 --shares-only --timeout 180s").ok();
    await_no_handoff(&network);
    network
}

/// The founders are both, and the others stand by.
fn together() -> Cooperative {
    let network = Cooperative::up(&format!("{UNGUARDED} --committee 4 --nodes 4 --council 4"));
    network.local("add", "4").ok();
    network
}

/// Starts nodes, and does not wait for a log that may stand still.
pub fn start(network: &Cooperative, indices: &[usize]) {
    let folders = folders(network.dir()).unwrap();
    indices.iter().for_each(|&index| drop(spawn(env!("CARGO_BIN_EXE_ledgerline").as_ref(), &folders[index]).unwrap()));
    eventually("they run", || indices.iter().all(|&index| folders[index].is_locked()));
}

pub fn recover(network: &Cooperative, options: &str) {
    eventually("the groups have recovered", || network.local("recover", options).code == Some(0));
}

/// Kills every node, and wipes the council's.
pub fn lose_council(network: &Cooperative) {
    network.kill(&network.running());
    FOUNDERS.into_iter().for_each(|index| network.wipe(index));
    _ = fs::remove_file(network.dir().join("checkpoint"));
}

/// Copies some nodes' blocks and books, and returns what puts the copies back, as disks that only pretend to sync might.
pub fn back_up_logs<const N: usize>(network: &Cooperative, indices: [usize; N]) -> impl FnOnce() + use<N> {
    let paths = indices.map(|index| (network.data(index).join("log"), network.dir().join(format!("log-{index}"))));
    network.signal(Signal::STOP, &indices);
    for (log, copy) in &paths {
        eventually("a log is copied", || Command::new("cp").arg("-aT").args([log, copy]).status().unwrap().success());
    }
    network.signal(Signal::CONT, &indices);
    move || paths.iter().for_each(|(log, copy)| fs::remove_dir_all(log).and_then(|()| fs::rename(copy, log)).unwrap())
}

async fn call<C: Call>(network: &Cooperative, client: &Client, index: usize, call: C) -> Option<C::Reply> {
    let folder = &folders(network.dir()).unwrap()[index];
    let peer = folder.peer().unwrap();
    wire::call(client.follower().endpoint(), peer, call, Duration::from_secs(10)).await.ok()
}

/// Waits until some nodes have each come beyond a height.
pub async fn pass(network: &Cooperative, client: &Client, indices: &[usize], height: u64) {
    for &index in indices {
        let has_passed = async || call(network, client, index, Probe).await.is_some_and(|it| it.tip.height > height);
        in_time("the log grows", async {
            while !has_passed().await {
                sleep(Duration::from_millis(100)).await;
            }
        })
        .await;
    }
}

async fn await_secured(network: &Cooperative, client: &Client, index: usize, secured: Secured) {
    in_time("it has the log on disk", async {
        while call(network, client, index, secured).await != Some(true) {
            sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
}

/// A decree that keeps the log up to a position, with the signatures of so many groups.
fn summon(network: &Cooperative, client: &Client, era: u64, position: u64, signers: usize) -> Summon {
    let (current, home) = (client.replica().current(), network.home());
    let restart =
        Restart { era: Era(era), ended: current.state.era(), position: Position(position), unpledged: [].into() };
    let (from, acceptors) = (current.encode().checkpoint(), current.state.acceptors(&restart.unpledged));
    let pedigree = Pedigree::default().digest();
    let decree = Decree { from, restart, term: 9, members: Vec::new(), key: [0; 96], acceptors, pedigree };
    let digest = decree.digest(client.network());
    let groups = (0..signers).map(|group| home.key(&format!("group-{group}")).unwrap());
    Summon { signatures: groups.map(|group| (group.public(), group.sign(&digest))).collect(), decree }
}

fn last_pledge(network: &Cooperative, index: usize) -> Option<Decree> {
    files::read::<Vec<Decree>>(&folders(network.dir()).unwrap()[index].path().join("pledge")).ok()?.pop()
}

/// Waits until a node is bound to a decree. It must sign if it is at the decree's start, and only then.
async fn await_pledge(network: &Cooperative, client: &Client, index: usize, summon: &Summon) {
    in_time("it pledges once the log stands still", async {
        loop {
            let has_signed = call(network, client, index, summon.clone()).await.flatten().is_some();
            if let Some(health) = call(network, client, index, Probe).await {
                let is_bound = last_pledge(network, index).as_ref() == Some(&summon.decree);
                let is_at_start = health.position == summon.decree.restart.position;
                assert!(!has_signed || (is_bound && is_at_start), "it has signed too early");
                if is_bound && has_signed == is_at_start {
                    break;
                }
            }
            sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
}

pub fn answer(network: &Cooperative) -> Value {
    network.run(&["query", "SELECT count(*), sum(distance_m) FROM trips", "--timeout", "180s"]).ok().pop().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_decree_keeps_the_trips_of_a_committee_that_missed_their_block() {
    let network = apart();
    let (early, mut late) = (network.synthesize(100, 1), network.synthesize(20, 2));
    let driver = late[0].0.clone();
    late.retain(|row| row.0 == driver);
    network.load(&early).ok();
    let client = connect(&network).await;
    let batches = || client.replica().current().state.extent().batches;
    let before = batches();

    // The committee signs the batch, and dies before the council has made its block.
    let is_staged = |index| {
        let seats = fs::read_dir(network.data(index).join("seats")).unwrap().flatten();
        seats.flat_map(|seat| fs::read_dir(seat.path().join("bids"))).flatten().next().is_some()
    };
    eventually("nothing is staged", || !OTHERS.into_iter().any(is_staged));
    let mut loading = network.command();
    loading.arg("load").arg(network.file(&late)).args(["--timeout", "600s"]).stdout(Stdio::null());
    network.signal(Signal::STOP, &FOUNDERS);
    let mut loading = loading.spawn().unwrap();
    // If a busy machine misses any of these moments the case is an easier one, and must pass all the same.
    let staged = async {
        while !OTHERS.into_iter().any(is_staged) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    _ = timeout(Duration::from_secs(10), staged).await;
    sleep(Duration::from_secs(1)).await;
    network.kill(&OTHERS);
    network.signal(Signal::CONT, &FOUNDERS);
    _ = timeout(Duration::from_secs(10), client.replica().until(|_| (batches() > before).then_some(()))).await;
    sleep(Duration::from_secs(1)).await;

    lose_council(&network);
    start(&network, &[FOUNDERS, OTHERS].concat());
    recover(&network, "");
    eventually("the driver has a receipt", || loading.try_wait().unwrap().is_some());
    assert!(loading.wait().unwrap().success());
    let answer = answer(&network);
    assert_eq!((&answer["rows"], &answer["excluded"]), (&totals(early.iter().chain(&late)), &json!([])));
}

/// Waits until all four members hold every batch, with a re-sharing at some position or later. Returns the height.
pub async fn all_hold(client: &Client, reshared: Position) -> u64 {
    in_time("the client catches up", client.catch_up()).await;
    let holds = |now: &Snapshot| now.state.partitions().any(|it| it.holders().count() == 4 && it.reshared >= reshared);
    in_time("all four hold the trips", client.replica().until(|now| holds(now).then_some(now.tip.height))).await
}

/// What becomes of the trips in a log that a decree has left behind.
#[derive(Clone, Copy, PartialEq)]
enum Meanwhile {
    Nothing,
    TopUp,
    Handoff,
    /// One in which a driver's trips are erased.
    ErasingHandoff,
}

/// The groups decree without the founders, who hold all the trips. Those come back and go on with their own log for a while.
/// Returns once they obey the decree.
async fn decree_without_the_holders(meanwhile: Meanwhile) -> (Cooperative, Vec<Row>, Decree) {
    let network = together();
    let rows = network.synthesize(100, 1);
    network.load(&rows).ok();
    let client = connect(&network).await;
    pass(&network, &client, &OTHERS, all_hold(&client, Position(0)).await).await;
    network.kill(&FOUNDERS);
    eventually("the groups are told to wait", || network.local("recover", "").stderr.contains("too few members"));
    recover(&network, "--unpledged 0");

    // The old council was only out of reach, and comes back while the new one is.
    let newcomer = connect(&network).await;
    let decreed = in_time("it is decreed", newcomer.replica().until(|now| now.state.council().decree().cloned())).await;
    network.signal(Signal::STOP, &OTHERS);
    if meanwhile == Meanwhile::ErasingHandoff {
        start(&network, &FOUNDERS);
        _ = fs::remove_file(network.dir().join("checkpoint"));
        network.run(&["withdraw", "--driver-id", &rows[0].0, "--timeout", "180s"]).ok();
        network.kill(&FOUNDERS);
    }
    match meanwhile {
        Meanwhile::Nothing => {}
        Meanwhile::TopUp => fs::remove_dir_all(network.data(0).join("seats")).unwrap(),
        _ => fs::remove_dir_all(folders(network.dir()).unwrap()[0].path().join("epoch-keys")).unwrap(),
    }
    start(&network, &FOUNDERS);
    let client = connect(&network).await;
    let since = Position(if meanwhile == Meanwhile::Nothing { 0 } else { decreed.restart.position.0 + 1 });
    if matches!(meanwhile, Meanwhile::Handoff | Meanwhile::ErasingHandoff) {
        let has_erased = |index| !network.data(index).join("seats/partition-0-tenure-0").exists();
        eventually("their first committee has erased its shares", || FOUNDERS.into_iter().all(has_erased));
    }
    let height = all_hold(&client, since).await.max(decreed.from.height);
    pass(&network, &client, &FOUNDERS, height + 8).await;
    network.signal(Signal::CONT, &OTHERS);

    let obeys = Secured { era: decreed.restart.era, position: Position(0) };
    for index in FOUNDERS {
        await_secured(&network, &client, index, obeys).await;
    }
    in_time("their client does", client.replica().until(|now| (now.state.era() == obeys.era).then_some(()))).await;
    (network, rows, decreed)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_decree_without_the_holders_says_so_and_they_leave_their_own_log_for_it() {
    let (network, rows, decreed) = decree_without_the_holders(Meanwhile::Nothing).await;
    let answer = answer(&network);
    let excluded = json!([{"reason": "decree", "partition": 0, "after": decreed.restart.position.0}]);
    assert_eq!((&answer["rows"], &answer["excluded"]), (&totals(&rows), &excluded));
}

/// One node has the decree. The others are a quorum of the old council, and so ask nobody.
#[tokio::test(flavor = "multi_thread")]
async fn a_decree_whose_state_is_longer_than_a_frame_is_proclaimed() {
    const HERALD: usize = 3;
    let network = Cooperative::up("--nodes 4 --committee 4 --reviewers 2");
    let (client, home, folders) = (connect(&network).await, network.home(), folders(network.dir()).unwrap());
    let (analyst, text) = (home.key("analyst").unwrap(), "SELECT count(*) FROM trips".to_owned());
    let held = JobRequest { declaration: Declaration::Review, ..request(&client, &analyst, 0).statement };
    let mut from = Snapshot::clone(&client.replica().current());
    client.replica().rehearse_on(&mut from, &Entry::Job(Signed::new(client.network(), &analyst, held))).unwrap();
    // One question is stretched to the length of the thousands that it would take.
    let (mut bytes, short) = (wire::encode(&from).to_vec(), wire::encode(&text));
    let at = bytes.windows(short.len()).position(|it| *it == short[..]).unwrap();
    bytes.splice(at..at + short.len(), wire::encode(&(text + &" ".repeat(65 << 20))));
    let from = CertifiedSnapshot { bytes, ..from.encode() };

    let state = &client.replica().current().state;
    let position = borsh::from_slice::<Snapshot>(&from.bytes).unwrap().state.position();
    let restart = Restart { era: Era(now_ms()), ended: state.era(), position, unpledged: [PartitionId(0)].into() };
    let seat = |it: &Folder| Councillor {
        id: it.id().unwrap(),
        address: it.config().unwrap().council_address().unwrap().unwrap(),
    };
    let decree = Decree {
        from: from.checkpoint(),
        restart,
        term: state.council().issued() + 1,
        members: folders.iter().map(seat).collect(),
        key: home.council_key().0,
        acceptors: Vec::new(),
        pedigree: Pedigree::default().digest(),
    };
    let (digest, obeys) = (decree.digest(client.network()), Secured { era: decree.restart.era, position: Position(0) });
    let groups = (0..client.network().charter().groups.len()).map(|it| home.key(&format!("group-{it}")).unwrap());
    let signatures = groups.map(|group| (group.public(), group.sign(&digest))).collect();
    let decreed =
        Decreed { decree, signatures, lineage: Vec::new(), pledges: [].into(), pedigree: Pedigree::default() };
    network.kill(&[HERALD]);
    fs::write(folders[HERALD].decree(), wire::encode(&CertifiedSnapshot::decreed(from, decreed))).unwrap();
    start(&network, &[HERALD]);
    for index in FOUNDERS {
        await_secured(&network, &client, index, obeys).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_pledges_only_to_a_signed_decree_that_keeps_all_it_has_and_then_takes_no_more() {
    let network = together();
    let client = connect(&network).await;
    let drafted = now_ms();
    let summon = |era, position, signers| summon(&network, &client, drafted + era, position, signers);
    let (victim, all) = (OTHERS[0], client.network().charter().groups.len());
    pass(&network, &client, &[victim], client.replica().current().tip.height).await;
    network.signal(Signal::STOP, &FOUNDERS);
    let binding = summon(1, u64::MAX, all);
    await_pledge(&network, &client, victim, &binding).await;
    for refused in [summon(2, 1, all), summon(2, u64::MAX, all / 2), summon(0, u64::MAX, all)] {
        assert_eq!(call(&network, &client, victim, refused).await, Some(None));
        assert_eq!(last_pledge(&network, victim).as_ref(), Some(&binding.decree));
    }
    network.signal(Signal::CONT, &FOUNDERS);
    let height = call(&network, &client, victim, Probe).await.unwrap().tip.height.max(binding.decree.from.height);

    network.kill(&[victim]);
    start(&network, &[victim]);
    pass(&network, &client, &[victim], 0).await;
    pass(&network, &client, &OTHERS[1..], client.replica().current().tip.height + 5).await;
    assert!(call(&network, &client, victim, Probe).await.unwrap().tip.height <= height, "it follows the old log");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_a_decree_dropped_does_not_stand_in_for_the_next_of_its_number() {
    let network = apart();
    let [early, dropped, late] = [1, 2, 3].map(|seed| network.synthesize(5 + seed, seed));
    network.load(&early).ok();
    let client = connect(&network).await;
    pass(&network, &client, &OTHERS, all_hold(&client, Position(0)).await).await;
    let put_back = back_up_logs(&network, OTHERS);
    network.load(&dropped).ok();
    assert_eq!(network.totals(), totals(early.iter().chain(&dropped)));

    lose_council(&network);
    put_back();
    start(&network, &[FOUNDERS, OTHERS].concat());
    recover(&network, "");
    network.load(&late).ok();
    assert_eq!(network.totals(), totals(early.iter().chain(&late)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_milestone_from_before_a_decree_does_not_count_for_another_version() {
    const QUESTION: &str = "SELECT count(*), sum(distance_m), quantile_disc(duration_s, 0.5) FROM trips";
    let in_the_clear = |rows: &[Row]| {
        let mut durations = Vec::from_iter(rows.iter().map(|(_, trip)| trip.duration_s));
        durations.sort();
        json!([[rows.len(), totals(rows)[0][1], durations[rows.len().div_ceil(2) - 1]]])
    };
    let network = apart();
    let (early, late) = (network.synthesize(1_000, 1), network.synthesize(700, 2));
    network.load(&early).ok();
    let stranger = connect(&network).await;
    all_hold(&stranger, Position(0)).await;
    let follow = Follow::beyond(&stranger.replica().current(), false);
    pass(&network, &stranger, &OTHERS, follow.after).await;
    let put_back = back_up_logs(&network, OTHERS);

    let job = network.run(&["query", QUESTION, "--detach"]).ok()[0]["job"].as_str().unwrap().to_owned();
    let result = || network.run(&["result", &job, "--timeout", "180s"]).ok().pop().unwrap();
    assert_eq!(result()["rows"], in_the_clear(&early));
    let blocks = call(&network, &stranger, FOUNDERS[0], follow).await.unwrap().blocks;
    let items = blocks.iter().flat_map(|it| &it.block.entries).filter_map(|bytes| borsh::from_slice(bytes).ok());
    let entries = Vec::from_iter(items.filter_map(|item| match item {
        Item::Entry(entry @ (Entry::Job(_) | Entry::Milestone(_))) => Some(entry),
        _ => None,
    }));
    assert!(entries.iter().any(|entry| matches!(entry, Entry::Milestone(_))), "the job left no milestone");

    lose_council(&network);
    put_back();
    start(&network, &[FOUNDERS, OTHERS].concat());
    recover(&network, "");
    network.load(&late).ok();

    // The pause stands for a first round that takes some seconds, as it does on more trips.
    let stranger = connect(&network).await;
    network.signal(Signal::STOP, &OTHERS);
    for entry in &entries {
        _ = in_time("the log has judged an entry", stranger.submit(entry)).await;
    }
    network.signal(Signal::CONT, &OTHERS);
    assert_eq!(result()["rows"], in_the_clear(&[early, late].concat()));
}

/// Some of the council are put back from backups, and the `early` one has been off since those were made. They start first.
async fn come_back_with_old_disks(restored: &[usize], early: &[usize]) -> (Cooperative, Vec<Row>) {
    let network = apart();
    let rows = [network.synthesize(100, 1), network.synthesize(50, 2)];
    network.load(&rows[0]).ok();
    network.kill(&FOUNDERS);
    let backups = Vec::from_iter(restored.iter().map(|&index| network.back_up(index)));
    start(&network, &Vec::from_iter(FOUNDERS.into_iter().filter(|index| !early.contains(index))));
    network.load(&rows[1]).ok();
    let client = connect(&network).await;

    network.kill(&network.running());
    backups.into_iter().for_each(|put_back| put_back());
    _ = fs::remove_file(network.dir().join("checkpoint"));
    let back_ms = now_ms();
    start(&network, &[restored, early].concat());
    pass(&network, &client, restored, 0).await;
    sleep(Duration::from_secs(10)).await;
    let tip = call(&network, &client, restored[0], Probe).await.unwrap().tip;
    assert!(tip.moment.time_ms <= back_ms, "they have begun a second branch");
    let running = network.running();
    start(&network, &Vec::from_iter((0..8).filter(|index| !running.contains(index))));
    (network, rows.concat())
}

#[tokio::test(flavor = "multi_thread")]
async fn council_members_with_old_disks_catch_up_before_they_vote() {
    let (network, rows) = come_back_with_old_disks(&[0, 1], &[2]).await;
    assert_eq!(network.totals(), totals(&rows));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_council_with_old_disks_makes_no_second_log() {
    let (network, rows) = come_back_with_old_disks(&FOUNDERS, &[]).await;
    // It goes on only if its term ended meanwhile, for no member's engine has the later blocks.
    eventually("the log goes on", || {
        let recovered = network.local("recover", "");
        recovered.code == Some(0)
            || network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "3s"]).code == Some(0)
    });
    assert_eq!(network.totals(), totals(&rows));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exhibit_counts_only_under_the_key_that_its_reader_trusts() {
    let network = together();
    network.load(&network.synthesize(100, 1)).ok();
    let job = answer(&network)["job"].as_str().unwrap().to_owned();
    let [before, after, charter] =
        ["before", "after", "charter"].map(|it| network.dir().join(it).display().to_string());
    network.run(&["export", &job, "--out", &before, "--timeout", "180s"]).ok();
    pass(&network, &connect(&network).await, &OTHERS, network.status()["height"].as_u64().unwrap()).await;
    network.kill(&FOUNDERS);
    recover(&network, "--unpledged 0");
    network.run(&["export", &job, "--out", &after, "--timeout", "180s"]).ok();

    network.run(&["verify", &after]).ok();
    network.run(&["verify", &before]).fails(3, "not the one that is trusted");
    // Whoever has only the charter cannot tell whether the groups that signed a decree were still members.
    let key = network.home().council_key().to_string();
    fs::remove_file(network.dir().join("checkpoint")).unwrap();
    network.run(&["verify", &after, "--charter", &charter]).fails(3, "not the one that is trusted");
    network.run(&["verify", &after, "--charter", &charter, "--council-key", &key]).ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn trips_that_an_unpledged_committee_shared_anew_in_dropped_blocks_still_count() {
    let (network, rows, _) = decree_without_the_holders(Meanwhile::TopUp).await;
    assert_eq!(network.totals(), totals(&rows));
}

#[tokio::test(flavor = "multi_thread")]
async fn trips_that_an_unpledged_committee_handed_over_in_dropped_blocks_still_count() {
    let (network, rows, _) = decree_without_the_holders(Meanwhile::Handoff).await;
    assert_eq!(network.totals(), totals(&rows));
    await_no_handoff(&network);
    let has_orphans = |index| names_in(&network.data(index).join("seats")).iter().any(|it| it.ends_with("tenure-1"));
    eventually("no share of the dropped blocks is left", || !FOUNDERS.into_iter().any(has_orphans));
}

#[tokio::test(flavor = "multi_thread")]
async fn trips_that_were_handed_over_in_dropped_blocks_still_count_though_others_were_withdrawn() {
    let (network, rows, _) = decree_without_the_holders(Meanwhile::ErasingHandoff).await;
    let (client, others) = (connect(&network).await, || rows.iter().filter(|row| row.0 != rows[0].0));
    // A job that is admitted before this is refused, as at any erasure.
    let has_it = |now: &Arc<Snapshot>| now.state.exclusions().of(now.state.position()).pop();
    in_time("the log has taken the withdrawal over", client.replica().until(has_it)).await;
    let answer = answer(&network);
    let reasons =
        Vec::from_iter(answer["excluded"].as_array().unwrap().iter().map(|it| it["reason"].as_str().unwrap()));
    assert_eq!((&answer["rows"], reasons), (&totals(others()), vec!["withdrawn", "decree"]));
    network.load(&rows).ok();
    assert_eq!(network.totals(), totals(&rows));
}

/// Two honest members hold a trip and keep their disks. Both sign for the top-up of a third, and one alone hears that the
/// log has taken it. The third comes back with an old disk, and so pledges to a decree without that block.
#[test]
fn a_top_up_that_a_fully_pledged_decree_drops_costs_no_holder() {
    let ([ahead, behind, away, emptied], network, runtime) = (OTHERS, apart(), Runtime::new().unwrap());
    // Nodes are started in this one, which outlasts the other and the node in it.
    let lasting = Runtime::new().unwrap();
    let _context = lasting.enter();
    let (client, rows) = (runtime.block_on(connect(&network)), network.synthesize(1, 1));
    network.kill(&[away]);
    network.load(&rows).ok();
    network.kill(&[emptied]);
    fs::remove_dir_all(network.data(emptied).join("seats")).unwrap();
    network.run(&["node", "accept-data", network.data(emptied).parent().unwrap().to_str().unwrap()]).ok();
    let put_back = network.back_up(emptied);

    let mut held_back = Delayer::start(folders(network.dir()).unwrap().remove(emptied), &runtime);
    loop {
        let top_up = runtime.block_on(in_time("a top-up is signed", held_back.recv())).unwrap();
        network.kill(&[behind]);
        if runtime.block_on(in_time("the log answers", client.submit(&top_up))).is_ok() {
            break;
        }
        start(&network, &[behind]);
        while held_back.try_recv().is_ok() {}
    }
    let seats = network.data(ahead).join("seats");
    let files = || names_in(&seats).into_iter().flat_map(|seat| names_in(&seats.join(seat).join("shares")));
    eventually("one has committed it", || !files().any(|name| name.ends_with(".staged")));
    drop((client, runtime));
    eventually("the third has stopped", || !network.running().contains(&emptied));

    lose_council(&network);
    put_back();
    start(&network, &[&FOUNDERS[..], &[behind, away, emptied]].concat());
    recover(&network, "");
    start(&network, &[ahead]);
    assert_eq!(network.totals(), totals(&rows));
}

/// Runs some nodes here instead, and has them refuse some requests for as long as the flag that is returned is set.
pub fn lag(
    network: &Cooperative,
    runtime: &Runtime,
    indices: &[usize],
    refuses: fn(&State, &Request) -> bool,
) -> Arc<AtomicBool> {
    let (folders, is_lagging) = (folders(network.dir()).unwrap(), Arc::new(AtomicBool::new(true)));
    network.kill(indices);
    for &index in indices {
        let is_lagging = is_lagging.clone();
        let refuses = move |state: &State, request: &Request| is_lagging.load(SeqCst) && refuses(state, request);
        Laggard::start(folders[index].clone(), runtime, refuses);
    }
    is_lagging
}

#[test]
fn the_store_of_a_partition_that_splits_stays_until_a_quorum_has_the_split_on_disk() {
    let network = Cooperative::up(&format!("{UNGUARDED} --committee 4 --nodes 4 --grace 4s --epoch 8s"));
    let (runtime, rows) = (Runtime::new().unwrap(), network.synthesize(100, 1));
    network.load(&rows).ok();
    network.local("add", "7 --no-council").ok();
    // The halves are not handed over either, which would end their committee's need of the store.
    let is_lagging = lag(&network, &runtime, &Vec::from_iter(0..11), |state, request| {
        state.partitions().len() > 1 && matches!(request, Request::Secured(_) | Request::Approve(_))
    });
    let client = runtime.block_on(connect(&network));
    let has_split =
        |now: &Arc<Snapshot>| now.state.partitions().find_map(|it| Some((it.forebear?, it.committee.clone())));
    let (whole, committee) = runtime.block_on(in_time("it has split", client.replica().until(has_split)));
    assert_eq!(network.totals(), totals(&rows));

    let mut members = folders(network.dir()).unwrap();
    members.retain(|folder| committee.seat_of(&folder.id().unwrap()).is_some());
    let estate = format!("seats/partition-0-tenure-{}", whole.tenure);
    let keepers = || members.iter().filter(|member| member.data().join(&estate).exists()).count();
    // On a busy machine one member may have missed that whole tenure.
    assert!(keepers() >= 3, "a decree could undo the split, and the store of the whole is gone");
    is_lagging.store(false, SeqCst);
    eventually("the store of the whole is erased", || keepers() == 0);
}

/// A decree asks only the committees that it knows of.
#[test]
fn a_committee_takes_its_seat_only_once_a_quorum_of_the_last_has_its_draw_on_disk() {
    let (network, runtime) = (together(), Runtime::new().unwrap());
    let client = runtime.block_on(connect(&network));
    let is_lagging = lag(&network, &runtime, &[0, 1], |_, request| matches!(request, Request::Secured(_)));
    let mut leaving = network.command();
    leaving.args(["local", "leave"]).arg(network.dir()).args(["3", "--shares-only", "--timeout", "180s"]);
    let mut leaving = leaving.stdout(Stdio::null()).spawn().unwrap();
    let is_drawn = |now: &Arc<Snapshot>| match now.state.draw() {
        Draw::Made { time_ms, .. } if now.state.partitions().any(|it| it.custody(1).is_some()) => Some(time_ms),
        _ => None,
    };
    let drawn_ms = runtime.block_on(in_time("a committee is drawn", client.replica().until(is_drawn)));
    let later = client.replica().until(|now| (now.tip.moment.time_ms > drawn_ms + 8_000).then(|| now.clone()));
    let later = runtime.block_on(in_time("the log grows", later));
    let is_overdue = later.tip.moment.time_ms + 1_000 >= drawn_ms + client.network().parameters().grace_ms;
    assert!(
        is_overdue || later.state.partitions().all(|it| it.tenure == 0),
        "it sits, though a decree could drop its draw"
    );
    is_lagging.store(false, SeqCst);
    assert!(leaving.wait().unwrap().success());
}

/// A network whose only committee has vanished, so that others are drawn. Also gives its trips, and those who have them.
async fn stranded() -> (Cooperative, Vec<Row>, Vec<usize>) {
    let network = apart();
    let early = network.synthesize(20, 1);
    network.load(&early).ok();
    network.local("add", "4 --no-council").ok();
    await_no_handoff(&network);
    let (client, members) = (connect(&network).await, network.members(0));
    network.kill(&members);
    let is_drawn = |now: &Arc<Snapshot>| {
        let custodies = now.state.partitions().flat_map(|it| it.custodies());
        let serving = Vec::from_iter(custodies.map(|it| now.state.roster().serving(&it.committee).count()));
        (serving.contains(&0) && serving.contains(&4)).then_some(())
    };
    in_time("others are drawn", client.replica().until(is_drawn)).await;
    (network, early, members)
}

#[tokio::test(flavor = "multi_thread")]
async fn saving_goes_on_once_the_groups_have_given_up_the_trips_of_a_committee_that_has_vanished() {
    let (network, early, _) = stranded().await;
    crate::exclusions::exclude(&network, ["--lost", "0"]).ok();
    network.load(&early).ok();
}

/// The committee is away while others are drawn. Then those are away, and it pledges itself to the last block that it saw.
#[tokio::test(flavor = "multi_thread")]
async fn a_committee_whose_draw_no_pledger_has_seen_gives_no_receipt_that_a_decree_drops() {
    let (network, early, members) = stranded().await;
    drops_no_receipt(network, early, members);
}

/// The same, but half of it answers the registration first, and so counts as present.
#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_whose_predecessors_died_between_their_answers_and_the_draw() {
    let network = Cooperative::up(&format!("{UNGUARDED} --committee 4 --nodes 4 --council 4 --grace 40s"));
    network.local("add", "4 --no-council").ok();
    network.local("leave", "0 1 2 3 --shares-only --timeout 180s").ok();
    let early = network.synthesize(20, 1);
    network.load(&early).ok();
    network.local("add", "7 --no-council").ok();
    await_no_handoff(&network);
    let (client, members, all) = (connect(&network).await, network.members(0), folders(network.dir()).unwrap());
    let idle = Vec::from_iter((4..all.len()).filter(|index| !members.contains(index)));
    // With so many silent, the registration stays open for a grace period.
    network.kill(&[&members[..2], &idle[..3]].concat());
    // Or they would keep their seats.
    members[2..].iter().for_each(|&index| all[index].leave().unwrap());
    let last_closed = |now: &Snapshot| ledgerline_ledger::Outage::in_state(&now.state, 0).registration;
    let have_answered = |now: &Arc<Snapshot>| {
        let contact = |&index: &usize| now.state.roster().node(&all[index].id().unwrap()).unwrap().contact;
        let has_answered = |it| contact(it).leaving && contact(it).registration > last_closed(now);
        members[2..].iter().all(has_answered).then(|| now.state.registration())
    };
    let registration = in_time("the others answer", client.replica().until(have_answered)).await;
    network.kill(&members[2..]);
    let is_closed = |now: &Arc<Snapshot>| (last_closed(now) >= registration).then_some(());
    in_time("others are drawn", client.replica().until(is_closed)).await;
    drops_no_receipt(network, early, members);
}

/// Tries to save, and then has a decree that only the `members` of the first committee pledge themselves to.
fn drops_no_receipt(network: Cooperative, early: Vec<Row>, members: Vec<usize>) {
    let late = network.synthesize(20, 2);
    let loaded = network.run(&["load", network.file(&late).to_str().unwrap(), "--timeout", "30s"]);
    let receipts = loaded.lines.iter().filter(|line| line["position"].is_u64());
    let acknowledged = early.iter().chain(receipts.flat_map(|line| rows_of(line, &late)));

    lose_council(&network);
    start(&network, &[&FOUNDERS[..], &members].concat());
    recover(&network, "");
    network.restart();
    assert_eq!(network.totals(), totals(acknowledged));
    network.load(&late).ok();
    assert_eq!(network.totals(), totals(early.iter().chain(&late)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_shown_a_decree_which_was_given_up_follows_the_log_again() {
    let network = together();
    let (client, victim) = (connect(&network).await, OTHERS[0]);
    pass(&network, &client, &[victim], client.replica().current().tip.height).await;
    network.kill(&[victim]);
    in_time("the client catches up", client.catch_up()).await;
    let position = client.replica().current().state.position();
    let given_up = summon(&network, &client, now_ms(), position.0, client.network().charter().groups.len());
    network.load(&network.synthesize(5, 1)).ok();

    // It hears nobody else as it comes back.
    let others = network.running();
    network.signal(Signal::STOP, &others);
    start(&network, &[victim]);
    await_pledge(&network, &client, victim, &given_up).await;
    network.signal(Signal::CONT, &others);
    pass(&network, &client, &[victim], client.replica().current().tip.height + 3).await;
    assert!(!folders(network.dir()).unwrap()[victim].path().join("pledge").exists());
}

/// Three nodes pledge themselves to a decree, and then to a later one that keeps more. One of them also to a third, which fails.
/// Anybody may have kept the pledges to the first.
#[tokio::test(flavor = "multi_thread")]
async fn a_later_pledge_does_not_free_a_node_from_an_earlier() {
    let ([twice @ .., once], network) = (OTHERS, together());
    let (client, folders) = (connect(&network).await, folders(network.dir()).unwrap());
    pass(&network, &client, &OTHERS, client.replica().current().tip.height).await;
    let decree = |era, position, height, acceptors: &[usize]| {
        let mut summon = summon(&network, &client, era, position, 0);
        let locate = |&index: &usize| (folders[index].id().unwrap(), folders[index].peer().unwrap().address);
        summon.decree.from.height = height;
        summon.decree.acceptors = vec![acceptors.iter().map(locate).collect()];
        let digest = summon.decree.digest(client.network());
        let groups = (0..client.network().charter().groups.len()).map(|it| network.home().key(&format!("group-{it}")));
        summon.signatures = groups.flatten().map(|group| (group.public(), group.sign(&digest))).collect();
        summon
    };
    network.signal(Signal::STOP, &FOUNDERS);
    // This one only holds them still, so that it is known how far they have come.
    let (drafted, mut kept) = (now_ms(), 0);
    for index in OTHERS {
        await_pledge(&network, &client, index, &decree(drafted, u64::MAX, 0, &[])).await;
        kept = kept.max(call(&network, &client, index, Probe).await.unwrap().position.0);
    }
    for index in OTHERS {
        await_pledge(&network, &client, index, &decree(drafted + 1, kept, 0, &twice)).await;
    }
    for index in twice {
        await_pledge(&network, &client, index, &decree(drafted + 2, u64::MAX, u64::MAX, &[])).await;
    }
    await_pledge(&network, &client, twice[0], &decree(drafted + 3, kept, 0, &FOUNDERS)).await;
    network.signal(Signal::CONT, &FOUNDERS);

    network.load(&network.synthesize(5, 1)).ok();
    in_time("the client catches up", client.catch_up()).await;
    let beyond = Secured { era: Era::default(), position: Position(kept + 1) };
    await_secured(&network, &client, FOUNDERS[0], beyond).await;
    pass(&network, &client, &twice, client.replica().current().tip.height + 8).await;
    for index in twice {
        let reply = call(&network, &client, index, beyond).await;
        assert_ne!(reply, Some(true), "it vouches for a block that a decree with its pledge would drop");
    }
    let log = fs::read_to_string(network.log(once)).unwrap();
    assert!(!log.contains("gone on without the decree"), "it has taken back its pledge, though the others' stand");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_missed_a_decree_and_is_bound_to_its_rival_can_pledge_to_the_next() {
    let (network, straggler) = (apart(), OTHERS[0]);
    let rows = network.synthesize(20, 1);
    network.load(&rows).ok();
    let client = connect(&network).await;
    pass(&network, &client, &OTHERS, all_hold(&client, Position(0)).await).await;
    let groups = client.network().charter().groups.len();
    let rival = summon(&network, &client, 0, u64::MAX, groups).decree;
    lose_council(&network);
    start(&network, &[&FOUNDERS, &OTHERS[1..]].concat());
    recover(&network, "");
    assert_eq!(answer(&network)["rows"], totals(&rows));

    lose_council(&network);
    let rival = Decree { restart: Restart { era: Era(now_ms()), ..rival.restart }, ..rival };
    fs::write(folders(network.dir()).unwrap()[straggler].path().join("pledge"), wire::encode(&vec![rival])).unwrap();
    start(&network, &[&FOUNDERS, &OTHERS[..3]].concat());
    recover(&network, "");
    start(&network, &OTHERS[3..]);
    assert_eq!(answer(&network)["rows"], totals(&rows));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_is_wiped_with_the_council_gets_the_log_from_its_fellows_and_pledges() {
    let network = apart();
    let rows = network.synthesize(20, 1);
    network.load(&rows).ok();
    let client = connect(&network).await;
    pass(&network, &client, &OTHERS, all_hold(&client, Position(0)).await).await;
    lose_council(&network);
    network.wipe(OTHERS[0]);
    start(&network, &[&FOUNDERS, &OTHERS[..3]].concat());
    recover(&network, "");
    start(&network, &OTHERS[3..]);
    let answer = answer(&network);
    assert_eq!((&answer["rows"], &answer["excluded"]), (&totals(&rows), &json!([])));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_cannot_save_a_snapshot_starts_after_a_decree_and_saves_one_when_it_can() {
    let network = apart();
    let (client, victim) = (connect(&network).await, OTHERS[0]);
    pass(&network, &client, &OTHERS, client.replica().current().tip.height).await;
    lose_council(&network);
    let obstacle = network.data(victim).join("log/snapshot.draft");
    _ = fs::remove_file(&obstacle);
    fs::create_dir(&obstacle).unwrap();
    start(&network, &[FOUNDERS, OTHERS].concat());
    recover(&network, "");
    let is_decreed = |now: &Arc<Snapshot>| now.state.council().decree().cloned();
    let decree = in_time("it is decreed", client.replica().until(is_decreed)).await;
    pass(&network, &client, &[victim], decree.from.height + 2).await;

    let obeys = Secured { era: decree.restart.era, position: Position(0) };
    assert_eq!(call(&network, &client, victim, obeys).await, Some(false));
    fs::remove_dir(obstacle).unwrap();
    network.load(&network.synthesize(5, 1)).ok();
    await_secured(&network, &client, victim, obeys).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exhibit_verifies_with_the_charter_alone_after_a_decree_that_every_committee_pledged_itself_to() {
    let network = apart();
    network.load(&network.synthesize(20, 1)).ok();
    let job = answer(&network)["job"].as_str().unwrap().to_owned();
    let [before, after, charter] =
        ["before", "after", "charter"].map(|it| network.dir().join(it).display().to_string());
    network.run(&["export", &job, "--out", &before, "--timeout", "180s"]).ok();
    let client = connect(&network).await;
    for index in OTHERS {
        let saved = || files::read::<CertifiedSnapshot>(&network.data(index).join("log/snapshot")).ok();
        let state = || Some(borsh::from_slice::<Snapshot>(&saved()?.bytes).ok()?.state);
        eventually("it has a snapshot since it sits", || state().is_some_and(|it| it.extent().batches > 0));
    }
    pass(&network, &client, &OTHERS, client.replica().current().tip.height).await;
    lose_council(&network);
    start(&network, &[FOUNDERS, OTHERS].concat());
    recover(&network, "");
    network.run(&["export", &job, "--out", &after, "--timeout", "180s"]).ok();

    network.run(&["verify", &before]).fails(3, "not the one that is trusted");
    fs::remove_file(network.dir().join("checkpoint")).unwrap();
    network.kill(&network.running());
    network.run(&["verify", &after, "--charter", &charter]).ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_is_not_said_to_be_admitted_while_a_decree_can_drop_it() {
    let network = apart();
    let client = connect(&network).await;
    pass(&network, &client, &OTHERS, client.replica().current().tip.height).await;
    network.kill(&OTHERS);
    let mut asking = network.command();
    asking.args(["query", "SELECT count(*) FROM trips", "--detach", "--timeout", "600s"]);
    let asking = asking.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let has_it = |now: &Arc<Snapshot>| now.state.jobs().open().first().map(|_| now.tip.height);
    let height = in_time("the council has it", client.replica().until(has_it)).await;
    pass(&network, &client, &FOUNDERS, height + 2).await;

    lose_council(&network);
    start(&network, &[FOUNDERS, OTHERS].concat());
    recover(&network, "");
    let output = asking.wait_with_output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    let lines = Vec::from_iter(said.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    // On a slow machine it may not have seen the job in the old log, and then has put it in the new one.
    match lines.iter().find(|line| line["event"] == "admitted") {
        Some(admitted) => _ = network.run(&["result", admitted["job"].as_str().unwrap(), "--timeout", "180s"]).ok(),
        None => assert!(output.status.code() == Some(3) && said.contains("ask again"), "{said}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_cannot_keep_a_decree_keeps_its_pledge_when_the_others_obey() {
    let network = together();
    let (client, victim) = (connect(&network).await, folders(network.dir()).unwrap().remove(OTHERS[3]));
    pass(&network, &client, &OTHERS, client.replica().current().tip.height).await;
    fs::create_dir_all(victim.decree().join("obstacle")).unwrap();
    network.kill(&FOUNDERS);
    // The committee is the council, and must pledge, so it comes back with no council's files.
    FOUNDERS.into_iter().for_each(|index| fs::remove_dir_all(network.data(index).join("council")).unwrap());
    start(&network, &FOUNDERS);
    recover(&network, "");
    let is_decreed = |now: &Arc<Snapshot>| now.state.council().decree().map(|it| it.from.height);
    let height = in_time("it is decreed", client.replica().until(is_decreed)).await;
    pass(&network, &client, &FOUNDERS, height + 8).await;
    let log = fs::read_to_string(network.log(OTHERS[3])).unwrap();
    assert!(!log.contains("gone on without the decree"), "it has taken back its pledge to a decree that is in force");
}

/// A log that ends with a block of tomorrow's date, and whose council is gone. A decree makes that block, as no clock here is wrong.
async fn lose_council_in_the_future() -> Cooperative {
    let network = together();
    let (client, home) = (connect(&network).await, network.home());
    let is_whole = |now: &Arc<Snapshot>| (now.state.roster().nodes().len() == 8).then(|| Snapshot::clone(now));
    let mut from = in_time("all have joined", client.replica().until(is_whole)).await;
    network.kill(&network.running());
    from.tip.moment = from.tip.moment.next(from.tip.moment.round, now_ms() + 86_400_000);

    let (folders, state) = (folders(network.dir()).unwrap(), &from.state);
    let unpledged = state.partitions().map(|it| it.id).collect();
    let seat = |index: usize| Councillor { id: folders[index].id().unwrap(), address: ([127, 0, 0, 1], 9).into() };
    let decree = Decree {
        from: from.encode().checkpoint(),
        acceptors: state.acceptors(&unpledged),
        restart: Restart { era: Era(now_ms()), ended: state.era(), position: state.position(), unpledged },
        // The nodes may have come some terms further than this client.
        term: state.council().issued() + 100,
        members: OTHERS.map(seat).into(),
        key: home.council_key().0,
        pedigree: Pedigree::default().digest(),
    };
    let (digest, obeys) = (decree.digest(client.network()), Secured { era: decree.restart.era, position: Position(0) });
    let groups = (0..client.network().charter().groups.len()).map(|it| home.key(&format!("group-{it}")).unwrap());
    let signatures = groups.map(|group| (group.public(), group.sign(&digest))).collect();
    let decreed =
        Decreed { decree, signatures, lineage: Vec::new(), pledges: [].into(), pedigree: Pedigree::default() };
    let file = wire::encode(&CertifiedSnapshot::decreed(from.encode(), decreed));
    FOUNDERS.into_iter().for_each(|index| fs::write(folders[index].decree(), &file).unwrap());
    start(&network, &FOUNDERS);
    for index in FOUNDERS {
        await_secured(&network, &client, index, obeys).await;
    }
    network
}

#[tokio::test(flavor = "multi_thread")]
async fn a_council_that_is_lost_while_its_clocks_are_ahead_can_be_replaced() {
    let network = lose_council_in_the_future().await;
    eventually("the groups have recovered", || {
        let ran = network.local("recover", "");
        assert!(!ran.stderr.contains("so it is not lost"), "a block from the future is taken for a sign of life");
        ran.code == Some(0)
    });
    let rows = network.synthesize(20, 1);
    network.load(&rows).ok();
    assert_eq!(network.totals(), totals(&rows));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_of_a_stranded_network_outlives_a_restart_beside_a_dead_councillor() {
    let (network, ..) = stranded().await;
    network.kill(&FOUNDERS[..2]);
    start(&network, &FOUNDERS[..1]);
    crate::exclusions::exclude(&network, ["--lost=0", "--timeout=180s"]).ok();
}
