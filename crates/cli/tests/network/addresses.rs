//! A node is found again when its address changes, even if the log stands still, and may go by a name.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_cli::local::{self, folders};
use ledgerline_ledger::Snapshot;
use ledgerline_messages::wire;
use ledgerline_messages::wire::Probe;
use ledgerline_node::{Address, Config, Folder};
use tokio::io::copy_bidirectional;
use tokio::net::TcpStream;

use crate::decrees::{FOUNDERS, OTHERS, apart, lose_council, recover, start};
use crate::harness::{Cooperative, DEADLINE, PROGRAM, eventually, in_time};
use crate::log::connect;
use crate::trips::{Row, UNGUARDED, totals};

#[test]
fn a_node_starts_though_its_port_is_let_go_of_after_its_folder() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    let node = folders(network.dir()).unwrap().swap_remove(0);
    let (killed, mut port) = (node.last_pid(), None);
    network.kill(&[0]);
    eventually("the port is free", || {
        port = TcpListener::bind(node.peer().unwrap().address).ok();
        port.is_some()
    });
    std::thread::scope(|scope| {
        scope.spawn(|| {
            eventually("another process has the folder", || node.last_pid() != killed);
            std::thread::sleep(Duration::from_millis(500));
            drop(port);
        });
        network.restart();
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_moved_learns_its_address_from_others_or_from_its_name() {
    let network = Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4"));
    network.local("add", "1 --no-council").ok();
    let (client, folder) = (connect(&network).await, folders(network.dir()).unwrap().swap_remove(4));
    let (id, first) = (folder.id().unwrap(), folder.peer().unwrap().address);
    let stale = |port| Address::Ip(SocketAddr::new(first.ip(), port));
    let named = |port| Address::Name("localhost".into(), port);
    for address in [&stale as &dyn Fn(u16) -> Address, &named] {
        // Its links come from there, whichever of the machine's own addresses they go to.
        let new = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap();
        assert_ne!(new.ip(), first.ip());
        network.kill(&[4]);
        folder
            .configure(&Config { address: address(new.port()), listen: Some(new), ..folder.config().unwrap() })
            .unwrap();
        local::spawn(PROGRAM.as_ref(), &folder).unwrap();
        let is_there = |now: &Arc<Snapshot>| (now.state.roster().node(&id)?.contact.address == new).then_some(());
        in_time("the roster has its new address", client.replica().until(is_there)).await;
    }
    let rows = network.synthesize(100, 1);
    network.load(&rows).ok();
    network.local("leave", "0 --shares-only --timeout 180s").ok();
    assert!(network.members(0).contains(&4));
    assert_eq!(network.totals(), totals(&rows));
}

#[tokio::test(flavor = "multi_thread")]
async fn most_nodes_learn_their_addresses_when_they_have_moved_at_once_and_the_log_has_gone_on() {
    let network = Cooperative::up("--nodes 4 --committee 4 --grace 10m");
    network.local("add", "5 --no-council").ok();
    let (client, movers) = (connect(&network).await, folders(network.dir()).unwrap().split_off(4));
    network.kill(&[4, 5, 6, 7, 8]);
    for folder in &movers {
        let new = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap();
        let stale = Address::Ip(SocketAddr::new(folder.peer().unwrap().address.ip(), new.port()));
        folder.configure(&Config { address: stale, listen: Some(new), ..folder.config().unwrap() }).unwrap();
        local::spawn(PROGRAM.as_ref(), folder).unwrap();
    }
    for id in movers.iter().map(|folder| folder.id().unwrap()) {
        let is_there = |now: &Arc<Snapshot>| {
            (now.state.roster().node(&id)?.contact.address.ip() == Ipv4Addr::LOCALHOST).then_some(())
        };
        in_time("the roster has its new address", client.replica().until(is_there)).await;
    }
}

#[test]
fn an_address_in_ipv6_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let init = |address| {
        let mut command = std::process::Command::new(PROGRAM);
        command.args(["node", "init", "--address", address]).arg(folder.path().join("node")).output().unwrap()
    };
    let refused = init("[2001:db8::7]:7400");
    assert_eq!(refused.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("needs a public IPv4 address"));
    assert!(init("203.0.113.7:7400").status.success());
}

/// Gives a stopped node the next address on the loopback, and returns its line for `hints`.
fn renumber(network: &Cooperative, index: usize) -> String {
    let folder = folders(network.dir()).unwrap().swap_remove(index);
    let SocketAddr::V4(old) = folder.peer().unwrap().address else { panic!("local networks use IPv4") };
    let [a, b, c, d] = old.ip().octets();
    let new = SocketAddr::from(([a, b, c, d % 254 + 1], old.port()));
    folder.configure(&Config { address: Address::Ip(new), listen: None, ..folder.config().unwrap() }).unwrap();
    format!("{}@{new}\n", folder.id().unwrap())
}

/// A network with some trips.
fn with_trips(network: Cooperative) -> (Cooperative, Vec<Row>) {
    let rows = network.synthesize(40, 1);
    network.load(&rows[..20]).ok();
    (network, rows)
}

fn founders_with_trips() -> (Cooperative, Vec<Row>) {
    with_trips(Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4")))
}

fn saves_and_counts(network: &Cooperative, rows: &[Row]) {
    network.load(&rows[20..]).ok();
    assert_eq!(network.totals(), totals(rows));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_resumes_after_an_outage_in_which_all_the_council_but_one_have_moved() {
    let (network, rows) = founders_with_trips();
    network.kill(&FOUNDERS);
    (1..4).for_each(|index| _ = renumber(&network, index));
    start(&network, &FOUNDERS);
    saves_and_counts(&network, &rows);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_hint_will_do_after_an_outage_in_which_every_node_has_moved() {
    let (network, rows) = founders_with_trips();
    network.kill(&FOUNDERS);
    let [hint, ..] = FOUNDERS.map(|index| renumber(&network, index));
    for path in folders(network.dir()).unwrap().iter().map(Folder::hints).chain([network.home().hints()]) {
        fs::write(path, &hint).unwrap();
    }
    start(&network, &FOUNDERS);
    saves_and_counts(&network, &rows);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hint_is_kept_while_the_roster_has_only_its_nodes_old_address() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    network.kill(&[0, 3]);
    let (hint, path) = (renumber(&network, 3), folders(network.dir()).unwrap()[0].hints());
    fs::write(&path, &hint).unwrap();
    start(&network, &[0]);
    let hints = || fs::read_to_string(&path).unwrap();
    eventually("the node has added its own hints", || hints() != hint);
    assert!(hints().contains(&hint), "{hint} is gone from {}", hints());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_goes_on_when_all_the_council_move_in_turn_within_a_term() {
    let (network, rows) = founders_with_trips();
    let client = connect(&network).await;
    for (index, folder) in folders(network.dir()).unwrap().iter().enumerate() {
        network.kill(&[index]);
        fs::write(network.home().hints(), renumber(&network, index)).unwrap();
        start(&network, &[index]);
        let peer = folder.peer().unwrap();
        let is_listed =
            |now: &Arc<Snapshot>| (now.state.roster().node(&peer.key)?.contact.address == peer.address).then_some(());
        in_time("the roster has its new address", client.replica().until(is_listed)).await;
    }
    saves_and_counts(&network, &rows);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_decree_gets_the_pledges_of_members_who_have_moved_since_the_log_stopped() {
    let (network, rows) = with_trips(apart());
    lose_council(&network);
    OTHERS[..2].iter().for_each(|&index| _ = renumber(&network, index));
    start(&network, &[FOUNDERS, OTHERS].concat());
    recover(&network, "");
    saves_and_counts(&network, &rows);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_that_is_restored_from_its_key_votes_again_in_the_first_term() {
    let (network, rows) = founders_with_trips();
    let (client, folder) = (connect(&network).await, folders(network.dir()).unwrap().swap_remove(0));
    network.kill(&[0]);
    network.wipe(0);
    fs::remove_file(folder.path().join("founders")).unwrap();
    start(&network, &[0]);
    let probe = || wire::call(client.follower().endpoint(), folder.peer().unwrap(), Probe, DEADLINE);
    let votes = async {
        while !probe().await.is_ok_and(|it| !it.rejoining && it.keeps_council_key) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    in_time("it votes", votes).await;
    network.kill(&[1]);
    in_time("the log grows with its vote", client.catch_up()).await;
    network.restart();
    saves_and_counts(&network, &rows);
}

/// Puts a stopped node behind a router that forwards nothing. Returns its addresses outside and inside.
fn wall_in(network: &Cooperative, index: usize) -> (SocketAddr, SocketAddr) {
    let folder = folders(network.dir()).unwrap().swap_remove(index);
    let outside = folder.peer().unwrap().address;
    renumber(network, index);
    let inside = folder.peer().unwrap().address;
    folder
        .configure(&Config { address: Address::Ip(outside), listen: Some(inside), ..folder.config().unwrap() })
        .unwrap();
    (outside, inside)
}

/// The same, with a router that forwards the node's own port, and not the council's.
async fn shut_in(network: &Cooperative, index: usize) {
    let (outside, inside) = wall_in(network, index);
    let router = tokio::net::TcpListener::bind(outside).await.unwrap();
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = router.accept().await {
            tokio::spawn(async move { copy_bidirectional(&mut caller, &mut TcpStream::connect(inside).await?).await });
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn councillors_whose_council_ports_are_closed_are_told_so_and_make_way() {
    let network = Cooperative::up("--nodes 4 --committee 4 --epoch 30s");
    network.local("add", "2").ok();
    let (client, folders) = (connect(&network).await, folders(network.dir()).unwrap());
    for index in [2, 3] {
        network.kill(&[index]);
        shut_in(&network, index).await;
        start(&network, &[index]);
    }
    let sits = |now: &Snapshot, folder: &Folder| now.state.council().has(client.network(), &folder.id().unwrap());
    let are_out = |now: &Arc<Snapshot>| (!folders[2..4].iter().any(|folder| sits(now, folder))).then_some(());
    in_time("both have made way", client.replica().until(are_out)).await;
    let doctor = || network.run(&["node", "doctor", folders[2].path().to_str().unwrap(), "--timeout", "180s"]).lines;
    eventually("it is told", || doctor().iter().any(|it| it["detail"].to_string().contains("cannot reach its port")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_councillor_is_replaced_though_another_cannot_be_dialled_and_then_that_one_is() {
    let network = Cooperative::up("--nodes 4 --committee 4 --epoch 30s");
    network.local("add", "3").ok();
    let (client, folders) = (connect(&network).await, folders(network.dir()).unwrap());
    let sits = |now: &Snapshot, index: usize| now.state.council().has(client.network(), &folders[index].id().unwrap());
    let mut sitting = (0..7).filter(|&index| sits(&client.replica().current(), index));
    let faulty = [sitting.next().unwrap(), sitting.next().unwrap()];
    network.kill(&faulty);
    wall_in(&network, faulty[0]);
    start(&network, &faulty[..1]);
    let are_out = |now: &Arc<Snapshot>| (!faulty.iter().any(|&index| sits(now, index))).then_some(());
    in_time("both have made way", client.replica().until(are_out)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn once_every_node_has_moved_the_doctor_and_status_say_where_a_hint_is_needed() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    let folder = folders(network.dir()).unwrap().swap_remove(0);
    network.kill(&FOUNDERS);
    let [hint, ..] = FOUNDERS.map(|index| renumber(&network, index));
    let advises = || {
        let doctor = network.run(&["node", "doctor", folder.path().to_str().unwrap(), "--timeout", "10s"]);
        doctor.lines.iter().any(|it| it["detail"].as_str().unwrap().contains(folder.hints().to_str().unwrap()))
    };
    assert!(advises(), "where no node answers");
    network.run(&["status", "--timeout", "1s"]).fails(4, network.home().hints().to_str().unwrap());
    fs::write(folder.hints(), hint).unwrap();
    start(&network, &[0]);
    assert!(advises(), "where only its own node answers");
}
