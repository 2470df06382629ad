//! Cities that are added after the founding.

use ledgerline_query::Trip;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cooperative, Ran, eventually};
use crate::trips::{Row, UNGUARDED};

const BY_CITY: &str = "SELECT city, count(*), median(distance_m) FROM trips GROUP BY city ORDER BY city";
const BY_DRIVER: &str = "SELECT city, sum(n) FROM (SELECT driver_id, city, count(*) AS n FROM trips GROUP BY driver_id, city) \
                         GROUP BY city ORDER BY city";

pub fn sign(network: &Cooperative, group: usize, cities: &str) -> Ran {
    let [key, petition] = [format!("keys/group-{group}.key"), cities.into()].map(|name| network.dir().join(name));
    let [key, petition] = [&key, &petition].map(|path| path.to_str().unwrap());
    network.run(&["group", "--timeout", "180s", "--key", key, "add-cities", cities, petition])
}

fn ask(network: &Cooperative, words: &[&str]) -> Value {
    network.run(&[words, &["--timeout", "180s"]].concat()).ok().pop().unwrap()
}

fn table(answer: &Value) -> [&Value; 2] {
    [&answer["rows"], &answer["withheld"]]
}

/// What [`BY_CITY`] gives, in the clear.
fn by_city<'a>(rows: impl IntoIterator<Item = &'a Row>) -> Vec<(&'a str, usize, u32)> {
    let mut trips = Vec::from_iter(rows.into_iter().map(|(_, trip)| (trip.city.as_str(), trip.distance_m)));
    trips.sort();
    trips.chunk_by(|a, b| a.0 == b.0).map(|own| (own[0].0, own.len(), own[(own.len() - 1) / 2].1)).collect()
}

#[test]
fn a_city_that_a_majority_adds_takes_trips_through_a_handoff_and_changes_no_earlier_answer() {
    let network = Cooperative::up(&format!("--nodes 5 --committee 4 --epoch 20s --spare-cities 3 {UNGUARDED}"));
    let early = network.synthesize(600, 1);
    let moved = |((driver, trip), at): (Row, usize)| {
        (driver, if at % 3 == 0 { trip } else { Trip { city: "aberdeen".into(), ..trip } })
    };
    let late = Vec::from_iter(network.synthesize(300, 2).into_iter().zip(0..).map(moved));
    network.load(&early).ok();
    let before = ask(&network, &["query", BY_CITY]);

    sign(&network, 0, "chicago").fails(2, "cities already");
    sign(&network, 0, "a,b,c,d").fails(2, "room for 3 more");
    assert_eq!([0, 1].map(|group| sign(&network, group, "aberdeen,tulsa").ok()[0]["signatures"].clone()), [1, 2]);
    network.load(&late[1..2]).fails(2, "aberdeen");
    sign(&network, 2, "aberdeen,tulsa").ok();
    network.load(&late).ok();
    let handoffs = || network.status()["partitions"][0]["handoffs"].as_u64();
    let so_far = handoffs();
    eventually("the shares are handed over", || handoffs() > so_far);

    let (after, expected) = (ask(&network, &["query", BY_CITY]), by_city(early.iter().chain(&late)));
    assert_eq!((&after["rows"], &after["rows"][0][1]), (&json!(expected), &json!(200)));
    assert!(after["withheld"].as_array().unwrap().contains(&json!(["tulsa"])));
    let counts = Vec::from_iter(expected.iter().map(|&(city, count, _)| (city, count)));
    assert_eq!(ask(&network, &["query", BY_DRIVER])["rows"], json!(counts));

    let again = ask(&network, &["query", BY_CITY, "--version", &before["version"].to_string()]);
    assert_eq!(table(&again), table(&before));
    assert_eq!(network.status()["spare_cities"], 1);
    (0..3).for_each(|group| drop(sign(&network, group, "chicago-heights").ok()));
    let named = |city| format!("SELECT count(*), count_if(city = '{city}') FROM trips");
    let early_version = before["version"].to_string();
    assert_eq!(
        ask(&network, &["query", &named("chicago-heights"), "--version", &early_version])["rows"],
        json!([[600, null]])
    );
    network.run(&["query", &named("aberden"), "--version", &early_version]).fails(2, "'aberdeen' is meant");
    let [exhibit, charter] = ["exhibit", "charter"].map(|name| network.dir().join(name).to_str().unwrap().to_owned());
    for answer in [&before, &after] {
        let job = answer["job"].as_str().unwrap();
        assert_eq!(table(&ask(&network, &["result", job])), table(answer));
        _ = std::fs::remove_file(&exhibit);
        network.run(&["export", job, "--out", &exhibit, "--timeout", "180s"]).ok();
        assert_eq!(table(&ask(&network, &["verify", &exhibit, "--charter", &charter])), table(answer));
    }
}

/// It has a column for each city.
#[test]
fn a_job_is_not_refused_as_too_heavy_for_a_city_that_was_added_while_it_waited() {
    let network =
        Cooperative::up("--nodes 4 --committee 4 --spare-cities 1 --min-drivers 1 --version-gap 2 --reviewers 0");
    let trips = network.synthesize(3, 1).into_iter().zip(0..);
    let rows = Vec::from_iter(trips.map(|((_, trip), at)| (format!("driver-{at}"), trip)));
    network.load(&rows[..1]).ok();
    ask(&network, &["query", "SELECT count(*) FROM trips"]);
    network.load(&rows[1..2]).ok();
    std::thread::scope(|threads| {
        let fit = threads.spawn(|| ask(&network, &["regress", "tip_cents ~ wait_s:factor(city)"]));
        eventually("the log has the job", || network.run(&["jobs"]).ok().len() == 2);
        (0..3).for_each(|group| drop(sign(&network, group, "tulsa").ok()));
        network.load(&rows[2..]).ok();
        assert_eq!(fit.join().unwrap()["n"], 3);
    });
}

#[test]
fn a_city_is_not_called_unknown_while_the_log_that_may_have_added_it_is_out_of_reach() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 --spare-cities 2 {UNGUARDED}"));
    (0..3).for_each(|group| drop(sign(&network, group, "tulsa").ok()));
    let (driver, trip) = network.synthesize(1, 1).remove(0);
    let [columns, notes] =
        [network.file(&[(driver, Trip { city: "tulsa".into(), ..trip })]), network.dir().join("notes")];
    std::fs::write(&notes, "Start,City,App,Minutes,Miles,Pay (USD)\n2024-06-01 12:00-05:00,tulsa,lyft,15,3,10")
        .unwrap();
    let [columns, notes] = [&columns, &notes].map(|path| path.to_str().unwrap());
    let commands = [&["load", columns][..], &["contribute", notes, "--set", "service=ride"]];
    let run = |words: &[&str], timeout| network.run(&[words, &["--timeout", timeout]].concat());

    network.signal(Signal::STOP, &[0, 1, 2, 3]);
    _ = std::fs::remove_file(network.dir().join("checkpoint"));
    let ran = commands.map(|words| run(words, "1s"));
    let tried = run(&[commands[1], &["--dry-run", "--rename", "tulsa=chicago"]].concat(), "1s");
    network.signal(Signal::CONT, &[0, 1, 2, 3]);
    ran.iter().for_each(|ran| ran.fails(4, "which cities there are"));
    tried.fails(0, "the log is out of reach");
    commands.iter().for_each(|words| drop(run(words, "180s").ok()));
    assert_eq!(network.totals()[0][0], 2);
}
