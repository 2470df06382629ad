//! Products through kings on real nodes, with masks in stock and without.

use std::collections::BTreeSet;

use serde_json::json;

use crate::harness::{Cooperative, eventually};

#[test]
fn a_median_is_the_same_with_stock_after_a_restart_and_with_a_liar_who_is_named() {
    let network = Cooperative::up("--nodes 4 --committee 4 --version-gap 0");
    let file = network.dir().join("trips.csv");
    network.run(&["synth", "--rows", "36000", "--out", file.to_str().unwrap()]).ok();
    network.run(&["load", file.to_str().unwrap(), "--timeout", "180s"]).ok();
    let text = std::fs::read_to_string(file).unwrap();
    let lines: Vec<Vec<_>> = text.lines().map(|line| line.split(',').collect()).collect();
    let number = |row: &[&str], name| row[lines[0].iter().position(|it| *it == name).unwrap()].parse::<u64>().unwrap();
    let earned =
        |row: &[&str]| ["base_pay_cents", "tip_cents", "bonus_cents"].map(|it| number(row, it)).iter().sum::<u64>();
    let city = lines[0].iter().position(|it| *it == "city").unwrap();
    let median = |of: Option<&str>| {
        let rows = lines[1..].iter().filter(|row| of.is_none_or(|of| row[city] == of));
        let mut pay = Vec::from_iter(rows.map(|row| earned(row) * 3600 / number(row, "duration_s")));
        pay.sort();
        pay[(pay.len() - 1) / 2]
    };
    let rows = |sql| network.run(&["query", sql, "--timeout", "180s"]).ok().pop().unwrap()["rows"].take();
    let ask = || assert_eq!(rows("SELECT median(hourly_pay) FROM trips"), json!([[median(None)]]));
    let stock = || network.status()["partitions"][0]["stock"]["masks"].as_u64().unwrap_or(0);

    let mask_batches = |saying: &str| {
        let log = std::fs::read_to_string(network.log(0)).unwrap();
        let mask_batch = |line: &str| Some(line.split_once(r#""mask_batch":"#)?.1.split('"').nth(1)?.to_owned());
        BTreeSet::from_iter(log.lines().filter(|line| line.contains(saying)).filter_map(mask_batch))
    };

    // A busy machine may leave a member out of a mask batch, and the job then goes without.
    eventually("a job has drawn on the stock", || {
        eventually("there is stock", || stock() > 0);
        let by_city = rows("SELECT city, median(hourly_pay) FROM trips GROUP BY city");
        assert!(by_city.as_array().unwrap().iter().all(|row| row[1] == median(row[0].as_str())), "{by_city}");
        !mask_batches("masks are in stock").is_disjoint(&mask_batches("masks are spent"))
    });
    ask();

    network.kill(&[1]);
    network.restart();
    ask();

    network.corrupt(2, "wrong-product");
    eventually("the liar has been in a crew, and is named", || {
        ask();
        !network.run(&["verdicts"]).ok().is_empty()
    });
    let named = Vec::from_iter(network.run(&["verdicts"]).ok().iter().map(|verdict| verdict["node"].clone()));
    assert_eq!(named, [network.nodes()[2]["id"].clone()]);
}

#[test]
fn chunks_draw_on_masks_from_disk_which_are_made_again_after_a_job_and_after_a_restart() {
    let network = Cooperative::up("--nodes 4 --committee 4 --version-gap 0");
    let file = network.dir().join("trips.csv");
    network.run(&["synth", "--rows", "1400", "--out", file.to_str().unwrap()]).ok();
    // A driver for each trip makes enough logbooks for one bay.
    let text = std::fs::read_to_string(&file).unwrap();
    let mut lines = Vec::from_iter(text.lines().map(|line| Vec::from_iter(line.split(',').map(str::to_owned))));
    let [driver, pay, duration] =
        ["driver_id", "base_pay_cents", "duration_s"].map(|name| lines[0].iter().position(|it| it == name).unwrap());
    lines.iter_mut().enumerate().skip(1).for_each(|(at, line)| line[driver] = format!("driver-{at}"));
    std::fs::write(&file, String::from_iter(lines.iter().map(|line| line.join(",") + "\n"))).unwrap();
    network.run(&["load", file.to_str().unwrap(), "--timeout", "180s"]).ok();

    let number = |text: &str| text.parse::<u64>().unwrap();
    let count = lines[1..].iter().filter(|line| number(&line[pay]) > number(&line[duration])).count();
    let ask = || {
        let sql = "SELECT count(*) FROM trips WHERE base_pay_cents > duration_s";
        assert_eq!(network.run(&["query", sql, "--timeout", "180s"]).ok().pop().unwrap()["rows"], json!([[count]]));
    };
    let stock = || network.status()["partitions"][0]["stock"]["masks"].as_u64().unwrap_or(0);
    let draws = || std::fs::read_to_string(network.log(1)).unwrap().matches("a chunk draws on the stock").count();
    for restarts in [false, false, true] {
        if restarts {
            network.kill(&[1]);
            network.restart();
            ask();
        }
        let before = draws();
        eventually("a chunk has drawn on the stock", || {
            eventually("a bay is full", || stock() >= 4096);
            ask();
            draws() > before
        });
    }
}
