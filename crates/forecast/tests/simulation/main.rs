//! The forecast against Monte Carlo runs and a measured store. Scenarios are harsh, so that rare events can be counted.

mod fit;
mod races;
mod seats;

use std::time::Duration;

use ledgerline_forecast::{Colluders, Scenario};
use ledgerline_sharing::{Digest, Prg};

const HOUR: Duration = Duration::from_secs(3600);
const YEAR: Duration = Duration::from_secs(8760 * 3600);

/// An epoch of a year makes the yearly figures those of one epoch.
const CALM: Scenario = Scenario {
    nodes: 200,
    groups: 20,
    colluders: Colluders::Nodes(0),
    committee: 13,
    council: 13,
    epoch: YEAR,
    grace: Duration::from_secs(20),
    churn: 0.0,
    storm: 0,
    storms_a_year: 0.0,
    trips: 0,
    intake: 0.0,
    after: Duration::ZERO,
    trips_each: 20.0,
    indexed_rows: None,
    link_mbit: 50.0,
    round_trip: Duration::from_millis(50),
    busy: 0.0,
};

struct Dice(Prg);

impl Dice {
    fn new() -> Self {
        Self(Prg::new(&Digest::of("dice", &0u8).into()))
    }

    fn below(&mut self, bound: usize) -> usize {
        self.0.below(bound as u64) as usize
    }

    /// The time until something that happens at this rate.
    fn wait(&mut self, rate: f64) -> f64 {
        -((self.below(1 << 30) + 1) as f64 / f64::from(1 << 30)).ln() / rate
    }

    fn seed(&mut self) -> Digest {
        Digest::of("seed", &self.0.below(u64::MAX))
    }
}

/// Checks that the forecast is between `least` and `most` times what was seen.
#[track_caller]
fn assert_ratio(what: &str, forecast: f64, seen: f64, least: f64, most: f64) {
    println!("{what}: forecast {forecast:.4}, seen {seen:.4}");
    assert!((least..=most).contains(&(forecast / seen)), "{what}: forecast {forecast}, seen {seen}");
}

#[test]
fn the_disk_is_a_little_over_that_of_a_store_that_was_loaded_in_bulk() {
    let loaded = Scenario { nodes: 13, groups: 13, trips: 150_000, trips_each: 150_000.0 / 7_348.0, ..CALM };
    assert_ratio("store, GB", loaded.forecast().unwrap().cost.disk_bytes * 13.0 / 1e9, 3.41, 1.0, 1.2);
}

#[test]
fn extreme_scenarios_give_chances_or_are_refused() {
    let busy = Scenario { churn: 1.0, storms_a_year: 12.0, epoch: HOUR, trips: u64::MAX, ..CALM };
    for (nodes, groups, committee) in [(4, 1, 4), (4, 3, 4), (13, 13, 13), (32, 7, 31), (800, 799, 31)] {
        for colluders in [Colluders::Nodes(0), Colluders::Nodes(3), Colluders::Groups(groups)] {
            let storm = if colluders == Colluders::Nodes(0) { nodes } else { 0 };
            let scenario = Scenario { nodes, groups, committee, council: committee, colluders, storm, ..busy };
            let it = scenario.forecast().unwrap();
            let chances = [it.capture.with_repairs, it.capture.council, it.loss.yearly, it.quorum.council_lost];
            assert!(chances.iter().all(|chance| (0.0..=1.0).contains(chance)), "{scenario:?} gave {it:?}");
        }
    }
    for wrong in [
        Scenario { committee: 12, ..CALM },
        Scenario { committee: 34, council: 34, ..CALM },
        Scenario { groups: 0, ..CALM },
        Scenario { churn: f64::NAN, ..CALM },
    ] {
        assert!(wrong.forecast().is_err());
    }
}
