//! A node from its volunteer's side, and its member group's.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use ledgerline_cli::local::folders;
use ledgerline_node::{Config, Limits};
use serde_json::{Value, json};

use crate::harness::{Cooperative, Ran, eventually};
use crate::jobs::{loaded, logged};

pub fn get(address: SocketAddr, path: &str) -> String {
    let (mut answer, request) = (String::new(), format!("GET {path} HTTP/1.1\r\nconnection: close\r\n\r\n"));
    let exchange = |mut stream: TcpStream| stream.write_all(request.as_bytes()).and(stream.read_to_string(&mut answer));
    _ = TcpStream::connect(address).and_then(exchange);
    answer
}

fn doctor(network: &Cooperative, index: usize) -> Ran {
    let folder = folders(network.dir()).unwrap().swap_remove(index);
    network.run(&["node", "doctor", folder.path().to_str().unwrap(), "--timeout", "180s"])
}

/// What the doctor says of one thing. The others may depend on how busy or full this machine is.
fn finding(ran: &Ran, check: &str) -> (bool, String) {
    let line = ran.lines.iter().find(|line| line["check"] == check).unwrap_or_else(|| panic!("{ran:#?}"));
    (line["ok"] == true, line["detail"].as_str().unwrap().into())
}

fn is_seated(network: &Cooperative, id: &Value) -> bool {
    network.status()["partitions"][0].to_string().contains(id.as_str().unwrap())
}

#[test]
fn a_node_near_its_limit_hands_over_its_seat_and_its_page_says_why() {
    let network = Cooperative::up("--nodes 5 --committee 4 --grace 2s");
    let index = network.members(0)[0];
    let (folder, id) = (folders(network.dir()).unwrap().swap_remove(index), network.nodes()[index]["id"].clone());
    let usual = folder.config().unwrap();
    let status = SocketAddr::new(usual.listens_on().ip(), usual.listens_on().port() + 3);
    let restart_with = |limits| {
        network.kill(&[index]);
        folder.configure(&Config { status: Some(status), gateway: None, limits, ..usual.clone() }).unwrap();
        network.restart();
    };
    restart_with(Limits { disk_gb: Some(100.0), ..Limits::default() });
    eventually("it is healthy", || get(status, "/metrics").contains("\nledgerline_healthy 1\n"));

    restart_with(Limits { disk_gb: Some(0.045), ..Limits::default() });
    eventually("its page names the disk", || get(status, "/").contains("Its disk has no room for the summary"));
    assert!(is_seated(&network, &id) && !get(status, "/metrics").contains("\nledgerline_disk_lacking_bytes 0\n"));

    restart_with(Limits { disk_gb: Some(1e-9), ..Limits::default() });
    eventually("its page says so", || get(status, "/").contains("Near one of its limits"));
    eventually("it has no seat", || !is_seated(&network, &id));
    assert!(get(status, "/metrics").contains("\nledgerline_disk_free_bytes 0\n"));
}

#[test]
fn a_node_runs_while_its_pages_port_is_taken_and_has_a_page_while_it_waits_for_its_data() {
    let (network, _) = loaded("--nodes 4 --grace 10m", 50);
    let folder = folders(network.dir()).unwrap().swap_remove(0);
    let usual = folder.config().unwrap();
    let status = SocketAddr::new(usual.listens_on().ip(), usual.listens_on().port() + 3);
    let is_healthy = |is: u8| get(status, "/metrics").contains(&format!("\nledgerline_healthy {is}\n"));
    network.kill(&[0]);
    folder.configure(&Config { status: Some(status), gateway: None, ..usual }).unwrap();
    let squatter = std::net::TcpListener::bind(status).unwrap();
    network.restart();
    eventually("it says so", || !logged(&network, [0], "cannot serve the status page").is_empty());
    drop(squatter);
    eventually("it is healthy", || is_healthy(1));

    let (seats, aside) = (network.data(0).join("seats"), network.dir().join("aside"));
    fs::rename(&seats, &aside).unwrap();
    eventually("its page says so", || get(status, "/").contains("It waits for a disk") && is_healthy(0));
    let findings = doctor(&network, 0);
    assert!(!finding(&findings, "disk").0 && !findings.lines.iter().any(|it| it.to_string().contains("router")));
    fs::rename(aside, seats).unwrap();
    eventually("it is healthy again", || is_healthy(1));
}

#[test]
fn a_node_without_room_for_uploads_hands_over_its_seat_though_no_write_fails() {
    let network = Cooperative::up("--nodes 5 --committee 4 --grace 2s");
    let index = network.members(0)[0];
    let (folder, id) = (folders(network.dir()).unwrap().swap_remove(index), network.nodes()[index]["id"].clone());
    network.kill(&[index]);
    let limits = Limits { disk_gb: Some(0.008), ..Limits::default() };
    folder.configure(&Config { limits, ..folder.config().unwrap() }).unwrap();
    network.restart();
    eventually("it has no seat", || !is_seated(&network, &id));
    assert!(logged(&network, [index], "near one of its limits").is_empty());
}

#[test]
fn a_node_that_is_short_of_traffic_hands_over_and_then_uses_no_more() {
    let (network, _) = loaded("--nodes 5 --council 4 --grace 2s", 50);
    let folder = folders(network.dir()).unwrap().swap_remove(4);
    let usual = folder.config().unwrap();
    let status = SocketAddr::new(usual.listens_on().ip(), usual.listens_on().port() + 3);
    let restart_with = |monthly_gb| {
        network.kill(&[4]);
        let (limits, status) = (Limits { monthly_gb, ..Limits::default() }, Some(status));
        folder.configure(&Config { status, gateway: None, council_ports: None, limits, ..usual.clone() }).unwrap();
        drop(network.command().args(["node", "run"]).arg(folder.path()).stderr(Stdio::null()).spawn().unwrap());
    };
    let traffic = || {
        let counts = |line: &&str| ["sent", "received"].iter().any(|it| line.starts_with(&format!("ledgerline_{it}")));
        Vec::from_iter(get(status, "/metrics").lines().filter(counts).map(String::from))
    };
    restart_with(Some(1e-7));
    eventually("it rests", || get(status, "/").contains("resting until the month ends"));
    eventually("its port is closed", || TcpStream::connect(usual.listens_on()).is_err());
    eventually("its page is back", || traffic().len() == 2);
    network.load(&network.synthesize(50, 2)).ok();
    let before = traffic();
    network.load(&network.synthesize(50, 3)).ok();
    assert_eq!(traffic(), before, "it has gone on using traffic");

    restart_with(Some(1000.0));
    eventually("it is back", || get(status, "/metrics").contains("\nledgerline_healthy 1\n"));
}

#[test]
fn a_node_that_nobody_can_replace_takes_no_shares_beyond_its_limit() {
    let (network, _) = loaded("--nodes 4 --grace 10m", 50);
    let folder = folders(network.dir()).unwrap().swap_remove(0);
    network.kill(&[0]);
    network.load(&network.synthesize(50, 2)).ok();
    let limits = Limits { disk_gb: Some(1e-9), ..Limits::default() };
    folder.configure(&Config { limits, ..folder.config().unwrap() }).unwrap();
    network.restart();
    eventually("it refuses a top-up", || {
        let holders = network.status()["partitions"][0]["holders"].clone();
        assert!(!holders.as_array().unwrap().contains(&network.nodes()[0]["id"]), "it has gone over its limit");
        !logged(&network, [0], "a new sharing would take the node over its limit on disk").is_empty()
    });
}

#[test]
fn a_revoked_node_loses_its_seat_and_an_expelled_groups_analyst_its_voice() {
    let network = Cooperative::up("--nodes 6 --committee 4 --grace 2s --version-gap 0");
    let key = |group: usize| network.dir().join(format!("keys/group-{group}.key")).to_str().unwrap().to_owned();
    let act = |group, act: &[&str]| network.run(&[&["group", "--timeout", "180s", "--key", &key(group)], act].concat());
    let index = network.members(0)[0];
    let id = network.nodes()[index]["id"].clone();
    assert!(["key", "ports", "roster"].iter().all(|check| finding(&doctor(&network, index), check).0));

    act(index % 4, &["revoke", id.as_str().unwrap()]).ok();
    eventually("it has no seat", || !is_seated(&network, &id));
    assert_eq!(
        finding(&doctor(&network, index), "roster"),
        (false, "no member group vouches for it; ask yours".into())
    );

    let (first, petition) = (network.run(&["key", "show", &key(0)]).ok().remove(0), network.dir().join("petition"));
    let expel = |group| act(group, &["expel", first["key"].as_str().unwrap(), petition.to_str().unwrap()]).ok();
    let ask = || network.run(&["query", "SELECT count(*) FROM trips", "--detach", "--timeout", "180s"]);
    assert_eq!([1, 2].map(|group| expel(group)[0]["signatures"].clone()), [1, 2]);
    ask().ok();
    expel(3);
    ask().fails(3, "no member group has vouched");
}

#[test]
fn a_folder_or_a_charter_of_another_format_is_refused_in_plain_words() {
    let desk = Cooperative::empty();
    let (node, charter) = (desk.dir().join("node"), desk.dir().join("charter"));
    desk.run(&["node", "init", node.to_str().unwrap(), "--address", "192.0.2.1:7400"]).ok();
    fs::write(node.join("format"), "99\n").unwrap();
    desk.run(&["node", "run", node.to_str().unwrap()]).fails(1, "it is in format 99");
    fs::write(charter, "ledgerline charter 99\n").unwrap();
    desk.run(&["status"]).fails(2, "it is in format 99");
}

#[test]
fn a_node_is_restored_from_its_identity_key_alone() {
    let desk = Cooperative::empty();
    let init =
        |name| desk.run(&["node", "init", desk.dir().join(name).to_str().unwrap(), "--address", "192.0.2.1:7400"]);
    let id = init("old").ok()[0]["id"].clone();
    init("old").fails(2, "it holds a node already");

    fs::create_dir(desk.dir().join("new")).unwrap();
    fs::copy(desk.dir().join("old/identity.key"), desk.dir().join("new/identity.key")).unwrap();
    assert_eq!(init("new").ok()[0]["id"], id);
    assert!(contents(&desk.dir().join("new")).into_values().eq(contents(&desk.dir().join("old")).into_values()));

    fs::create_dir_all(desk.dir().join("unknown/data/log")).unwrap();
    init("unknown").fails(2, "it holds a node already");
}

/// Every name below a folder, with each file's bytes.
pub fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let (mut found, mut unread) = (BTreeMap::new(), vec![folder.to_owned()]);
    while let Some(path) = unread.pop() {
        unread.extend(fs::read_dir(&path).into_iter().flatten().map(|entry| entry.unwrap().path()));
        found.insert(path.clone(), fs::read(path).unwrap_or_default());
    }
    found
}

#[test]
fn a_folder_of_an_older_format_is_refused_and_left_untouched() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    network.local("down", "").ok();
    let (folder, other) = (network.dir().join("nodes/0"), network.dir().join("nodes/1"));
    fs::write(folder.join("format"), "4\n").unwrap();
    let (before, refusal) = (contents(&folder), "it is in format 4, and this program reads format 9");
    let [path, charter, vouch] =
        [folder.clone(), other.join("charter"), folder.join("vouch")].map(|it| it.to_str().unwrap().to_owned());

    network.run(&["node", "leave", &path]).fails(1, refusal);
    network.run(&["node", "init", &path, "--address", "192.0.2.1:7400"]).fails(2, refusal);
    network.run(&["node", "join", &path, "--charter", &charter, "--vouch", &vouch]).fails(2, refusal);
    network.run(&["node", "found", &path]).fails(1, refusal);
    network.run(&["node", "run", &path]).fails(1, refusal);
    for (verb, rest) in [("start", ""), ("leave", "0"), ("add", "1")] {
        network.local(verb, rest).fails(1, refusal);
    }
    assert!(contents(&folder) == before, "the folder has changed");
}

#[test]
fn a_node_that_nobody_can_reach_loses_its_seat_gets_no_other_and_says_why() {
    let network = Cooperative::up("--nodes 5 --committee 4 --epoch 6s --grace 3s");
    let (folder, id) = (folders(network.dir()).unwrap().swap_remove(4), network.nodes()[4]["id"].clone());
    let usual = folder.config().unwrap();
    let status = SocketAddr::new(usual.listens_on().ip(), usual.listens_on().port() + 3);
    let restart_at = |address| {
        network.kill(&[4]);
        let listen = Some(usual.listens_on());
        folder.configure(&Config { address, listen, status: Some(status), gateway: None, ..usual.clone() }).unwrap();
        drop(network.command().args(["node", "run"]).arg(folder.path()).stderr(Stdio::null()).spawn().unwrap());
    };
    let epoch = || network.status()["epoch"].as_u64().unwrap();

    // It reaches the others, as from behind a router that lets nothing in.
    restart_at(ledgerline_node::Address::Ip(SocketAddr::new(usual.listens_on().ip(), 1)));
    let began = epoch();
    eventually("two epochs have passed", || epoch() >= began + 2);
    assert_eq!(network.status()["absent"], Value::from_iter([id.clone()]), "it could be drawn");
    eventually("it has no seat", || !is_seated(&network, &id));
    eventually("its page says so", || get(status, "/").contains("Other nodes cannot reach it"));
    assert!(get(status, "/metrics").contains("\nledgerline_healthy 0\n"));
    assert!(!finding(&doctor(&network, 4), "reached").0);

    restart_at(usual.address.clone());
    eventually("it is present", || network.status()["absent"].as_array().unwrap().is_empty());
    assert!(finding(&doctor(&network, 4), "reached").0);
}

#[test]
fn when_most_nodes_fall_silent_nothing_is_drawn_until_the_groups_accept_the_turnout() {
    let network = Cooperative::up("--nodes 11 --committee 4 --council 4 --grace 2s");
    let tenures =
        || Vec::from_iter((0..2).map(|partition| network.status()["partitions"][partition]["tenure"].clone()));
    let before = tenures();
    // The council stays to keep the log. Whoever is spared shares a committee with one who is not, and raises the alarm.
    let volunteers = |partition| Vec::from_iter(network.members(partition).into_iter().filter(|&index| index >= 4));
    let spared = [0, 1].map(volunteers).into_iter().max_by_key(Vec::len).unwrap()[0];
    network.kill(&Vec::from_iter((4..11).filter(|&index| index != spared)));
    eventually("they are absent", || network.status()["absent"].as_array().unwrap().len() == 6);
    assert_eq!((&network.status()["turnout"], tenures()), (&json!({"present": 5, "needed": 6}), before.clone()));

    let petition = network.dir().join("petition");
    let sign = |group| {
        let key = network.dir().join(format!("keys/group-{group}.key"));
        let act = ["accept-turnout", "5", petition.to_str().unwrap(), "--timeout", "180s"];
        network.run(&[&["group", "--key", key.to_str().unwrap()], &act[..]].concat()).ok();
    };
    (0..3).for_each(sign);
    eventually("a committee is repaired", || tenures() != before);
    // The last signer asks again whether it lasts, and another comes late.
    (2..4).for_each(sign);
}

mod open_bugs {
    use super::*;

    /// K61.
    #[test]
    #[should_panic(expected = "it has gone over its limit")]
    fn a_node_keeps_to_its_monthly_traffic() {
        let network = Cooperative::up("--nodes 4 --committee 4");
        let folder = folders(network.dir()).unwrap().swap_remove(0);
        let (usual, limits) = (folder.config().unwrap(), Limits { monthly_gb: Some(1e-7), ..Limits::default() });
        let status = SocketAddr::new(usual.listens_on().ip(), usual.listens_on().port() + 3);
        network.kill(&[0]);
        folder.configure(&Config { status: Some(status), gateway: None, limits, ..usual }).unwrap();
        network.restart();
        eventually("it has stopped", || {
            let used =
                get(status, "/metrics").lines().find_map(|it| it.strip_prefix("ledgerline_month_bytes ")?.parse().ok());
            assert!(used.is_none_or(|used: u64| used <= 100), "it has gone over its limit");
            !network.running().contains(&0)
        });
    }
}
