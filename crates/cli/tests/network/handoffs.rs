//! Shares that outlive their nodes.

use std::fs;
use std::ops::Range;
use std::path::Path;

use ledgerline_cli::local::folders;
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Partition, PartitionId};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Probe;
use ledgerline_query::Format;
use ledgerline_sharing::Seed;
use rustix::process::Signal;

use crate::books::{Books, await_full_strength};
use crate::harness::{Cooperative, DEADLINE, eventually, in_time};

const OPEN: &str = "--committee 4 --min-drivers 1 --version-gap 0";

pub fn leave(network: &Cooperative, indices: impl IntoIterator<Item = usize>) {
    let indices: Vec<_> = indices.into_iter().map(|index| index.to_string()).collect();
    network.local("leave", &format!("{} --timeout 180s", indices.join(" "))).ok();
}

/// Has nodes leave, and does not wait for the council to let them go.
fn hand_over_shares(network: &Cooperative, indices: Range<usize>) {
    let indices: Vec<_> = indices.map(|index| index.to_string()).collect();
    network.local("leave", &format!("{} --shares-only --timeout 180s", indices.join(" "))).ok();
}

/// One partition, whose members are drawn from `volunteers` and never from the council, so any of them can be killed.
pub fn apart_from_the_council(volunteers: Range<usize>, rows: usize) -> (Cooperative, Books) {
    let network = Cooperative::up(&format!("{OPEN} --nodes {0} --council {0} --grace 4s", volunteers.start));
    network.local("add", &format!("{} --no-council", volunteers.len())).ok();
    hand_over_shares(&network, 0..volunteers.start);
    let mut books = Books::default();
    books.load(&network, rows);
    await_full_strength(&network);
    (network, books)
}

pub fn await_no_handoff(network: &Cooperative) {
    await_full_strength(network);
    eventually("no handoff is under way", || {
        let partition = &network.status()["partitions"][0];
        partition["incoming"].is_null() && partition["outgoing"].as_array().unwrap().is_empty()
    });
}

pub fn names_in(folder: &Path) -> Vec<String> {
    let files = fs::read_dir(folder).into_iter().flatten();
    files.map(|file| file.unwrap().file_name().into_string().unwrap()).collect()
}

#[test]
fn the_data_outlives_every_original_member_twice_over() {
    replace_everybody_twice("4h", 1);
}

#[test]
fn the_data_outlives_every_original_member_twice_over_across_twenty_epochs() {
    replace_everybody_twice("3s", 21);
}

fn replace_everybody_twice(epoch: &str, last_epoch: u64) {
    let network = Cooperative::up(&format!("{OPEN} --nodes 9 --council 4 --grace 4s --epoch {epoch}"));
    let (mut books, mut versions) = (Books::default(), Vec::new());
    for generation in [0..9, 9..18] {
        books.load(&network, 2_000);
        versions.push(books.check(&network));
        network.local("add", "9").ok();
        std::thread::scope(|scope| {
            scope.spawn(|| leave(&network, generation.clone()));
            books.load(&network, 2_000);
        });
        let gone: Vec<_> = generation.collect();
        network.kill(&gone);
        gone.into_iter().for_each(|index| network.wipe(index));
    }
    while network.status()["epoch"].as_u64() < Some(last_epoch) {
        books.load(&network, 100);
        books.check(&network);
    }
    assert!((0..2).all(|partition| network.members(partition).iter().all(|&index| index >= 18)));
    books.check(&network);
    versions.into_iter().for_each(|version| books.check_version(&network, version));
}

#[test]
fn contributions_and_jobs_go_on_through_epoch_after_epoch() {
    let network = Cooperative::up(&format!("{OPEN} --nodes 10 --council 4 --epoch 3s --grace 10s"));
    let (mut books, mut versions) = (Books::default(), Vec::new());
    eventually("every partition has been handed over five times", || {
        books.load(&network, 200);
        versions.push(books.check(&network));
        let status = network.status();
        status["partitions"].as_array().unwrap().iter().all(|it| it["handoffs"].as_u64() >= Some(5))
    });
    assert!(network.status()["epoch"].as_u64() > Some(5));
    books.check_version(&network, versions[0]);
    assert!(network.run(&["verdicts"]).ok().is_empty());
}

#[test]
fn release_erases_shares_and_epoch_keys_even_at_a_node_that_was_away() {
    let (network, books) = apart_from_the_council(4..12, 300);
    let (old, nodes) = (network.members(0), folders(network.dir()).unwrap());
    let secrets = |index: usize| {
        let keys =
            names_in(&nodes[index].path().join("epoch-keys")).into_iter().map(|name| format!("epoch-keys/{name}"));
        let stores = names_in(&nodes[index].data().join("seats")).into_iter().map(|name| format!("data/seats/{name}"));
        keys.chain(stores).map(|name| nodes[index].path().join(name)).collect::<Vec<_>>()
    };
    let before: Vec<_> = old.iter().map(|&index| secrets(index)).collect();
    assert!(before.iter().all(|paths| paths.iter().any(|path| path.join("shares/key").exists()) && paths.len() >= 2));

    // One is away and one leaves. The two that keep their seats must erase too.
    network.kill(&old[..1]);
    leave(&network, [old[1]]);
    let new = network.members(0);
    assert!(new[2..] == old[2..] && !new.contains(&old[0]));
    eventually("those who are up erase", || before[1..].concat().iter().all(|path| !path.exists()));
    assert!(before[0].iter().any(|path| path.join("shares/key").exists()));
    network.restart();
    eventually("the one that was away erases", || before[0].iter().all(|path| !path.exists()));
    books.check(&network);
}

#[test]
fn a_committee_below_its_quorum_is_replaced_and_rescued() {
    let (network, mut books) = apart_from_the_council(4..10, 12_000);
    let (version, old) = (books.check(&network), network.members(0));
    network.kill(&old[..2]);
    old[..2].iter().for_each(|&index| network.wipe(index));
    books.load(&network, 300);
    books.check(&network);
    await_no_handoff(&network);
    assert_eq!(network.members(0)[2..], old[2..]);
    network.kill(&old[2..3]);
    books.check_version(&network, version);
}

/// No other committee can keep the draw of a new one from a decree.
#[test]
fn with_too_few_holders_of_the_only_partition_all_work_waits_until_one_more_is_back() {
    let (network, mut books) = apart_from_the_council(4..11, 300);
    let old = network.members(0);
    network.kill(&old[..3]);
    std::thread::scope(|scope| {
        let loading = scope.spawn(|| books.load(&network, 300));
        eventually("others are drawn", || !network.status()["partitions"][0]["incoming"].is_null());
        let late = network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "3s"]);
        assert!(matches!(late.code, Some(3 | 4)) && !loading.is_finished(), "{late:#?}");
        network.local("start", &old[0].to_string()).ok();
    });
    books.check(&network);
    await_no_handoff(&network);
}

/// Nine founders make two partitions.
#[test]
fn with_too_few_holders_contributions_go_on_and_jobs_wait_until_one_more_is_back() {
    let (network, mut books) = apart_from_the_council(9..20, 300);
    let old = network.members(0);
    network.kill(&old[..3]);
    books.load(&network, 300);
    let late = network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "3s"]);
    assert!(matches!(late.code, Some(3 | 4)), "{late:#?}");
    assert!(network.status()["partitions"][0]["batches_to_come"].as_u64() > Some(0));

    // The new committee is itself replaced before the old one is heard from.
    network.local("add", "1 --no-council").ok();
    let newcomer = network.members(0)[0];
    network.kill(&[newcomer]);
    eventually("a third committee sits", || !network.members(0).contains(&newcomer));
    network.local("start", &old[0].to_string()).ok();
    books.check(&network);
    await_no_handoff(&network);
}

/// Starts a handoff, has `fault` befall the network when the partition reaches a step, and checks that nothing is lost.
fn at_each_step(fault: impl Fn(&Cooperative, &[usize], &[usize])) {
    let steps: [fn(&Partition) -> bool; 3] = [
        |drawn| drawn.incoming().is_some(),
        |filling| filling.incoming().is_some_and(|incoming| incoming.reshared.0 > 0),
        |seated| seated.outgoing().next().is_some(),
    ];
    let (network, mut books) = apart_from_the_council(4..14, 20_000);
    let (runtime, nodes) = (tokio::runtime::Runtime::new().unwrap(), folders(network.dir()).unwrap());
    let client = runtime.block_on(async { network.home().client(&SigningKey::new(&Seed::fresh())) });
    runtime.block_on(in_time("the client is ready", client.ready()));
    for step in steps {
        await_no_handoff(&network);
        let (mut blocks, leaver) = (client.replica().subscribe(), network.members(0)[3]);
        let tenure = network.status()["partitions"][0]["tenure"].as_u64().unwrap();
        nodes[leaver].leave().unwrap();
        let partition = runtime.block_on(in_time("the handoff reaches the step", async {
            loop {
                let Ok(block) = blocks.recv().await else { continue };
                let partition = block.reached.state.partition(PartitionId(0)).unwrap();
                if step(partition) && partition.custodies().any(|custody| custody.tenure > tenure) {
                    break partition.clone();
                }
            }
        }));
        let index = |id| nodes.iter().position(|node| node.id().unwrap() == id).unwrap();
        let committees: Vec<Vec<_>> = partition
            .custodies()
            .map(|it| it.committee.members.iter().map(|member| index(member.id)).collect())
            .collect();
        fault(&network, &committees[0], &committees[1]);
        books.load(&network, 200);
        books.check(&network);
        network.signal(Signal::CONT, &network.running());
        network.restart();
    }
    await_no_handoff(&network);
    books.check(&network);
    assert!(network.run(&["verdicts"]).ok().is_empty());
}

#[test]
fn killing_every_node_at_each_step_of_a_handoff_loses_nothing() {
    at_each_step(|network, _, _| {
        network.kill(&network.running());
        network.restart();
    });
}

#[test]
fn losing_a_dealer_a_receiver_and_a_council_member_at_each_step_of_a_handoff_loses_nothing() {
    // The new committee is left below its quorum, and has to be drawn again.
    at_each_step(|network, old, new| {
        network.signal(Signal::STOP, &[old[0]]);
        network.kill(&[new[3], 0]);
        network.wipe(new[3]);
    });
}

#[test]
fn killing_a_dealer_and_pausing_a_receiver_and_a_council_member_at_each_step_of_a_handoff_loses_nothing() {
    at_each_step(|network, old, new| {
        network.signal(Signal::STOP, &[new[3], 0]);
        network.kill(&[old[0]]);
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handoff_between_committees_of_thirteen_moves_at_most_twenty_two_elements_for_each_one_stored() {
    let network = Cooperative::up("--nodes 13 --min-drivers 1");
    let mut books = Books::default();
    books.load(&network, 10_000);
    network.local("add", "13").ok();
    await_full_strength(&network);
    let client = network.home().client(&SigningKey::new(&Seed::fresh()));
    let (state, follower) = (in_time("the client is ready", client.ready()).await.state.clone(), client.follower());
    let sent = async || {
        let mut sum = 0;
        for folder in folders(network.dir()).unwrap() {
            let peer = folder.peer().unwrap();
            sum += wire::call(follower.endpoint(), peer, Probe, DEADLINE).await.unwrap().sent;
        }
        sum
    };
    let before = sent().await;
    hand_over_shares(&network, 0..13);
    let width = Format::new(&client.network().charter().schema).trips().stored_width() as u64 + 1;
    let moved = (sent().await - before) as f64 / (8 * width * state.extent().rows) as f64;
    println!("{moved:.1} elements moved for each one stored");
    // The protocol alone sends 19.4. Parcels that have to go by way of witnesses more than double that.
    assert!((19.0..=22.0).contains(&moved), "{moved}");
    books.check(&network);
}
