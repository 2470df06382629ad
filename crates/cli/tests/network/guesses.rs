//! A median that starts from the last answer, on real nodes with a summary.

use serde_json::{Value, json};

use crate::harness::{Cooperative, eventually};

const SQL: &str = "SELECT city, median(hourly_pay) FROM trips GROUP BY city ORDER BY city";

/// Loads a trip of an hour for each of some pays, shared among twelve new drivers.
fn load(network: &Cooperative, city: &str, pays: std::ops::Range<u32>) {
    let file = network.dir().join(format!("{city}-{}.csv", pays.start));
    let row = |(number, pay): (usize, u32)| {
        let driver = format!("{city}-{}-{}", pays.start, 12 * number / pays.len());
        let start = format!("2025-{:02}-{:02}T{:02}:00:00Z", 1 + number / 672, 1 + number / 24 % 28, number % 24);
        format!("{driver},{start},{city},uber,ride,3600,0,9000,{pay},0,0,,100\n")
    };
    let headings = "driver_id,started_at,city,platform,service,duration_s,wait_s,distance_m,base_pay_cents,tip_cents,\
        bonus_cents,rider_fare_cents,surge_pct\n";
    std::fs::write(&file, headings.to_owned() + &String::from_iter(pays.clone().enumerate().map(row))).unwrap();
    network.run(&["load", file.to_str().unwrap(), "--timeout", "180s"]).ok();
}

/// The medians, and whether any member has been through a second round for them.
fn ask(network: &Cooperative) -> (Value, bool) {
    let mut done = network.run(&["query", SQL, "--timeout", "180s"]).ok().pop().unwrap();
    let second = format!(r#""job":"{}","round":1,"#, &done["job"].as_str().unwrap()[..12]);
    let descended = (0..4).any(|node| std::fs::read_to_string(network.log(node)).unwrap().contains(&second));
    (done["rows"].take(), descended)
}

#[test]
fn a_median_takes_one_round_while_it_stays_near_the_last_and_is_found_when_it_has_moved() {
    let cities = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&cities, "lima\noslo\n").unwrap();
    let sizes = "--nodes 4 --committee 4 --version-gap 0 --partition-rows 12800";
    let network = Cooperative::up(&format!("{sizes} --cities {}", cities.path().display()));
    load(&network, "lima", 1000..5801);
    load(&network, "oslo", 2000..2013);
    eventually("a summary is made, though jobs never pause", || {
        network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "180s"]).ok();
        network.status()["partitions"][0]["summarised"] != 0
    });
    let explained = || network.run(&["query", SQL, "--explain"]).ok().pop().unwrap()["stock"]["masks"].take();
    let unguessed = explained();
    assert_eq!(ask(&network), (json!([["lima", 3400], ["oslo", 2006]]), true));
    eventually("the last answer has served", || ask(&network) == (json!([["lima", 3400], ["oslo", 2006]]), false));
    assert_ne!(explained(), unguessed, "--explain goes by the guess too");

    load(&network, "lima", 9000..9020);
    assert_eq!(ask(&network), (json!([["lima", 3410], ["oslo", 2006]]), false));
    load(&network, "oslo", 7000..7020);
    network.kill(&[3]);
    assert_eq!(ask(&network), (json!([["lima", 3410], ["oslo", 7003]]), true));
    assert_eq!(ask(&network), (json!([["lima", 3410], ["oslo", 7003]]), false));
}
