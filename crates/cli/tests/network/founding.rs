//! Founding as it goes on separate machines: each party has a folder of its own, and only public files pass between them.

use std::net::TcpListener;

use ledgerline_committee::SigningKey;
use ledgerline_query::Trip;
use ledgerline_sharing::{Prg, Seed};
use serde_json::Value;

use crate::harness::{Cooperative, eventually};

/// The first of `count` free ports. These nodes listen on every interface, so they keep below other local networks' ports.
/// Nothing holds the ports until the nodes start, so each test looks in its own thousand, from `lowest`.
fn free_ports(lowest: u16, count: u16) -> u16 {
    let mut coins = Prg::new(&Seed::fresh());
    let is_free = |first: &u16| (*first..first + count).all(|port| TcpListener::bind(("0.0.0.0", port)).is_ok());
    std::iter::repeat_with(|| lowest + coins.below((1000 - count).into()) as u16).find(is_free).unwrap()
}

#[track_caller]
fn run(party: &Cooperative, line: &str) -> Value {
    party.run(&line.split_whitespace().collect::<Vec<_>>()).ok().pop().unwrap_or_default()
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn at(party: &Cooperative, name: &str) -> String {
    party.dir().join(name).to_str().unwrap().into()
}

#[test]
fn strangers_found_a_network_without_showing_each_other_a_secret() {
    let parties = || [(); 4].map(|()| Cooperative::empty());
    let (volunteers, groups, drafter, analyst) = (parties(), parties(), Cooperative::empty(), Cooperative::empty());
    let (port, draft) = (free_ports(8000, 12), at(&drafter, "draft"));
    let init = |(index, it): (u16, _)| {
        run(it, &format!("node init {} --address 127.0.0.1:{}", at(it, "nodes/0"), port + 3 * index))
    };
    let nodes: Vec<_> = (0..).zip(&volunteers).map(init).collect();
    let new_key = |party, name| text(&run(party, &format!("key new {}", at(party, name)))["key"]).to_owned();
    let mut line = format!("charter draft {draft} --nodes 4 --committee 4 --version-gap 0 --reviewers 0");
    line += &format!(" --enrolment {}", new_key(&groups[0], "enrolment.key"));
    for (group, node) in groups.iter().zip(&nodes) {
        line += &format!(" --group {} --founder {}", new_key(group, "group.key"), text(&node["card"]));
    }
    let repeated = format!("{line} --group {}", line.split(" --group ").nth(1).unwrap().split(' ').next().unwrap());
    drafter.run(&Vec::from_iter(repeated.split_whitespace())).fails(2, "given twice");
    run(&drafter, &line);

    let alone = ["node", "found", &at(&volunteers[0], "nodes/0"), "--charter-draft", &draft, "--timeout", "1s"];
    volunteers[0].run(&alone).fails(4, "have taken part");
    let found = |it| run(it, &format!("node found {} --charter-draft {draft}", at(it, "nodes/0")))["network"].clone();
    let names = std::thread::scope(|scope| {
        volunteers.each_ref().map(|it| scope.spawn(move || found(it))).map(|founder| founder.join().unwrap())
    });
    assert!(names.iter().all(|name| name.is_string() && *name == names[0]), "{names:?}");

    let charter = at(&volunteers[0], "nodes/0/charter");
    let adopt = |party: &Cooperative| run(party, &format!("charter adopt {charter} {}", party.dir().display()));
    let as_group = |group, act: String| run(group, &format!("group --key {} {act}", at(group, "group.key")));
    for ((group, volunteer), node) in groups.iter().zip(&volunteers).zip(&nodes) {
        adopt(group);
        as_group(group, format!("vouch-node {} {}", text(&node["id"]), at(group, "vouch")));
        adopt(volunteer);
    }
    let join = |it: &Cooperative, group| {
        it.run(&["node", "join", &at(it, "nodes/0"), "--charter", &charter, "--vouch", &at(group, "vouch")])
    };
    join(&volunteers[0], &groups[1]).fails(2, "for another key");
    std::thread::scope(|scope| {
        for (volunteer, group) in volunteers.iter().zip(&groups) {
            join(volunteer, group).ok();
            scope.spawn(|| volunteer.restart());
        }
    });

    let key = adopt(&analyst)["analyst"].clone();
    as_group(&groups[2], format!("vouch-analyst {} --timeout 180s", text(&key)));
    eventually("a committee is drawn", || analyst.status()["epoch"] != 0);
    let done = analyst.run(&["query", "SELECT count(*) FROM trips", "--timeout", "180s"]).ok().pop().unwrap();
    assert_eq!((&done["event"], &analyst.status()["network"]), (&"done".into(), &names[0]));
}

#[test]
fn the_folders_of_a_trial_make_one_network_wherever_they_are_copied() {
    let (desk, machines, port) = (Cooperative::empty(), [(); 2].map(|()| Cooperative::empty()), free_ports(9000, 24));
    let hosts = format!("127.0.0.1:{port},127.0.0.1:{}", port + 12);
    run(&desk, &format!("trial write {} --nodes 4 --committee 4 --hosts {hosts}", desk.dir().display()));
    std::thread::scope(|scope| {
        for (index, machine) in machines.iter().enumerate() {
            std::fs::rename(at(&desk, &format!("hosts/{index}")), machine.dir()).unwrap();
            scope.spawn(|| machine.restart());
        }
    });
    assert_eq!(machines[1].run(&["trial", "open", machines[1].dir().to_str().unwrap()]).ok()[0]["partitions"], 1);
    machines[0].local("add", "1").ok();
    assert_eq!((machines[0].running().len(), &desk.status()["nodes"]), (3, &5.into()));
}

#[test]
fn a_draft_has_the_committees_that_the_forecast_finds_safe_unless_its_drafter_asks_for_others() {
    let (drafter, key) = (Cooperative::empty(), || SigningKey::new(&Seed::fresh()).public());
    let draft = |name, founders, options| {
        let mut line = format!("charter draft {} --nodes 800 --enrolment {} {options}", at(&drafter, name), key());
        (0..founders).for_each(|_| line += &format!(" --group {} --founder {}@192.0.2.1:7400/7401", key(), key()));
        drafter.run(&line.split_whitespace().collect::<Vec<_>>())
    };
    let seats = draft("usual", 31, "").ok()[0]["committee"].clone();
    let forecast = run(&drafter, &format!("plan --committee {seats}"));
    for risk in [&forecast["loss"]["yearly"], &forecast["capture"]["with_repairs"]] {
        assert!(risk.as_f64().unwrap() < 0.001, "committees of {seats} run a risk of {risk}");
    }
    draft("few", 13, "").fails(2, "safe committees have 22 seats");
    assert_eq!(draft("few", 13, "--committee 13").ok()[0]["committee"], 13);
}

#[test]
fn a_full_partition_refuses_uploads_with_the_reason_until_the_groups_raise_the_bound() {
    let network = Cooperative::up("--nodes 4 --committee 4 --min-drivers 1 --version-gap 0 --partition-rows 20");
    let trips = |seed| {
        Vec::from_iter(
            network
                .synthesize(16, seed)
                .into_iter()
                .map(|(_, trip)| (format!("driver-{seed}"), Trip { city: "boston".into(), ..trip })),
        )
    };
    let count = || {
        network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "180s"]).ok().pop().unwrap()["rows"].take()
    };
    network.load(&trips(1)).ok();
    network.load(&trips(2)).fails(3, "as many trips as they can keep safe");
    assert_eq!(count()[0][0], 16);

    let sign = |group| {
        let (key, petition) = (at(&network, &format!("keys/group-{group}.key")), at(&network, "petition"));
        run(&network, &format!("group --timeout 180s --key {key} raise-bound 40 {petition}"));
    };
    (0..3).for_each(sign);
    eventually("the upload is taken", || network.load(&trips(2)).code == Some(0));
    assert_eq!(count()[0][0], 32);
}

#[test]
fn a_folder_that_has_adopted_a_charter_keeps_its_keys_and_is_told_what_it_lacks() {
    let (network, other, guest) =
        (Cooperative::up("--nodes 4 --committee 4"), Cooperative::empty(), Cooperative::empty());
    let adopt = |from| guest.run(&["charter", "adopt", &at(from, "charter"), &at(&guest, "")]);
    let adopted = adopt(&network).ok();
    assert_eq!(adopt(&network).ok(), adopted);
    run(&other, &format!("trial write {} --nodes 4 --committee 4 --hosts 127.0.0.1:1", other.dir().display()));
    adopt(&other).fails(2, "holds another network");
    guest.run(&["key", "new", &at(&guest, "keys/analyst.key")]).fails(2, "it exists already");

    let file = at(&guest, "trips.csv");
    run(&guest, &format!("synth --rows 3 --seed 1 --out {file}"));
    guest.run(&["load", &file]).fails(2, "`ledgerline contribute` sends your own trips");
    guest.run(&["contribute", &file]).fails(2, "`ledgerline contribute --key`");
    assert_eq!(run(&guest, &format!("contribute {file} --dry-run"))["trips"], 3);

    let is_vouched =
        |it: &Cooperative| it.run(&["query", "SELECT count(*) FROM trips", "--explain"]).ok()[0]["vouched"].take();
    assert_eq!([&network, &guest].map(is_vouched), [true, false]);
}
