//! The median driver from running figures, where those meet exclusions, old versions and losses.

use std::collections::BTreeMap;

use ledgerline_query::Trip;
use serde_json::{Value, json};

use crate::exclusions::{ask, but, exclude, load, lose_disks_of, network, trips, withdraw};
use crate::handoffs::{await_no_handoff, leave};
use crate::harness::{Cooperative, eventually};
use crate::jobs::logged;
use crate::trips::{Row, UNGUARDED};

/// Every batch is a row group.
const SMALL_GROUPS: &str = "--partition-rows 511";
const MEDIAN_DRIVER: &str = "SELECT city, count(*), quantile_disc(pay, 0.25), median(pay) FROM \
    (SELECT city, 3600 * sum(base_pay_cents + tip_cents + bonus_cents) // sum(duration_s) AS pay FROM trips GROUP BY driver_id, city) \
    GROUP BY city ORDER BY city";

/// Eight rows for each of some drivers, all in one city.
fn upload(network: &Cooperative, seed: u64, drivers: &str) -> Vec<Row> {
    let (mut rows, city) =
        (trips(network, seed, drivers), network.home().network().charter().schema.cities()[0].clone());
    rows.iter_mut().for_each(|row| row.1.city.clone_from(&city));
    load(network, &rows);
    rows
}

fn await_figures(network: &Cooperative, lost: u64) {
    eventually("every batch has figures", || {
        let partition = &network.status()["partitions"][0];
        partition["figures"]["on_trips"].as_u64().map(|held| held + lost) == partition["batches"].as_u64()
    });
}

/// Checks that the answer is about exactly these trips, and that the last round divided so many uploads.
#[track_caller]
fn check(network: &Cooperative, options: &[&str], trips: &[&[Row]], divided: u64) -> Value {
    let (all, mut drivers) = (trips.concat(), BTreeMap::<_, (u64, u64)>::new());
    for (driver, trip) in &all {
        let (pay, seconds) = drivers.entry(driver).or_default();
        *pay += u64::from(trip.base_pay_cents + trip.tip_cents + trip.bonus_cents);
        *seconds += u64::from(trip.duration_s);
    }
    let mut rates = Vec::from_iter(drivers.into_values().map(|(pay, seconds)| 3600 * pay / seconds));
    rates.sort_unstable();
    let [quartile, median] = [4, 2].map(|parts| rates[rates.len().div_ceil(parts) - 1]);
    let done = ask(network, MEDIAN_DRIVER, options).ok().pop().unwrap();
    assert_eq!(done["rows"], json!([[all[0].1.city, rates.len(), quartile, median]]));

    let mut cuts = logged(network, network.members(0), "reading running figures");
    cuts.sort_by_key(|cut| cut["timestamp"].as_str().unwrap().to_owned());
    assert_eq!(cuts.last().unwrap()["divided_rows"], 8 * divided);
    done
}

#[test]
fn figures_serve_old_versions_and_replacements_and_no_withdrawn_trip_counts_in_one() {
    let network = network(&format!("{SMALL_GROUPS} --min-drivers 1 --version-gap 3"), 5);
    let first = upload(&network, 1, "a b c d e");
    let old = ask(&network, MEDIAN_DRIVER, &[]).ok().pop().unwrap()["version"].to_string();
    let second = upload(&network, 2, "a b c d");
    await_figures(&network, 0);
    check(&network, &[], &[&first, &second], 0);
    check(&network, &["--version", &old], &[&first], 0);

    assert_eq!(withdraw(&network, "a")["pending"], true);
    let third = upload(&network, 3, "a d e f g");
    await_figures(&network, 0);
    check(&network, &[], &[&first, &second, &but(&third, "a")], 0);

    let pseudonym = load(&network, &but(&first, "a c d e"))["b"]["pseudonym"].clone();
    exclude(&network, ["--driver", pseudonym.as_str().unwrap()]).ok();
    assert_eq!(withdraw(&network, "c")["pending"], false);
    let left = [&but(&[first.clone(), second].concat(), "a b c")[..], &third];
    check(&network, &[], &left, 0);
    check(&network, &["--version", &old], &[&first], 0);

    let figures = || network.status()["partitions"][0]["figures"].take();
    let before = figures();
    leave(&network, [network.members(0)[0]]);
    await_no_handoff(&network);
    eventually("the next committee has the figures", || figures() == before);
    check(&network, &[], &left, 0);
}

#[test]
fn a_driver_who_has_lost_an_upload_is_divided() {
    let network = network(&format!("{SMALL_GROUPS} {UNGUARDED}"), 6);
    upload(&network, 1, "a b");
    let lost = network.status()["partitions"][0]["batches"].as_u64().unwrap();
    lose_disks_of(&network, 3);
    let kept = upload(&network, 2, "a c d");
    exclude(&network, ["--lost", "0"]).ok();
    ask(&network, MEDIAN_DRIVER, &["--without-lost"]).ok();
    let later = upload(&network, 3, "c d");
    await_figures(&network, lost);
    check(&network, &["--without-lost"], &[&kept, &later], 1);
}

#[test]
fn a_driver_with_many_uploads_is_divided_only_for_the_last_however_long_it_is() {
    let network = network(&format!("--partition-rows 4095 {UNGUARDED}"), 4);
    let (city, mut rows) = (&network.home().network().charter().schema.cities()[0].clone(), Vec::new());
    let mut save = |seed, driver: &str, count| {
        let trips = network.synthesize(count, seed).into_iter().map(|(_, trip)| Trip { city: city.clone(), ..trip });
        let own = Vec::from_iter(trips.map(|trip| (driver.to_owned(), trip)));
        load(&network, &own);
        rows.extend(own);
    };
    (1..4).for_each(|seed| {
        [("long", 400), ("short", 64)].into_iter().for_each(|(driver, count)| save(seed, driver, count))
    });
    ask(&network, MEDIAN_DRIVER, &[]).ok();
    await_figures(&network, 0);
    ["long", "short", "new"].into_iter().for_each(|driver| save(4, driver, 8));
    check(&network, &[], &[&rows], 1);
    assert_eq!(logged(&network, network.members(0), "reading running figures").last().unwrap()["recent_logbooks"], 2);
}
