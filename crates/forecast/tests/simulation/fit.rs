//! The time of a repair against runs of `ledgerline-lab bench home`. Measure them again after a change to repair sessions or links.

use std::time::Duration;

use ledgerline_forecast::Scenario;

use crate::{CALM, assert_ratio};

/// Seats, trips, and the seconds from the draw to Release. See journal/repair-speed.md.
const RUNS: [(u32, u64, f64); 5] =
    [(22, 150_000, 89.0), (22, 100_000, 77.6), (22, 60_000, 53.7), (7, 150_000, 81.4), (7, 30_000, 23.8)];

/// Those trips were loaded in bulk, so they had fewer seal keys than the forecast gives them.
#[test]
fn a_repair_is_forecast_to_take_about_as_long_as_was_measured_or_a_little_longer() {
    for (seats, trips, seconds) in RUNS {
        let one_committee = Scenario { nodes: seats, groups: seats, committee: seats, council: seats, ..CALM };
        let scenario = Scenario { trips, round_trip: Duration::from_millis(60), ..one_committee };
        assert_ratio("a repair, s", scenario.forecast().unwrap().cost.repair_seconds, seconds, 0.9, 1.35);
    }
}
