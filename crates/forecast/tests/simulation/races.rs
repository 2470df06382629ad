//! Departures, one by one, against handoffs that take time and start over.

use ledgerline_forecast::{Cost, Scenario};

use crate::{CALM, Dice, HOUR, assert_ratio};

const RUNS: usize = 20_000;

/// One partition of 13, whose handoff takes about an hour and a half.
const SLOW: Scenario = Scenario { nodes: 14, groups: 14, churn: 0.05, trips: 2_000_000, ..CALM };

/// Runs a repair that starts with so many holders. Returns how many are left when it ends.
fn repair(cost: &Cost, mut holders: usize, dice: &mut Dice) -> usize {
    let hours = (cost.handoff_seconds + 30.0) / 3600.0;
    loop {
        let mut leaves: Vec<_> = (0..13).map(|seat| (dice.wait(SLOW.churn), seat < holders)).collect();
        leaves.sort_by(|a, b| a.0.total_cmp(&b.0));
        holders -= leaves[..2].iter().filter(|(when, held)| *when < hours && *held).count();
        if leaves[1].0 >= hours {
            return holders;
        }
    }
}

fn share_below(left: &[usize], needed: usize) -> f64 {
    left.iter().filter(|&&holders| holders < needed).count() as f64 / left.len() as f64
}

#[test]
fn repairs_fall_short_as_often_as_forecast() {
    let (forecast, mut dice) = (SLOW.forecast().unwrap(), Dice::new());
    let left: Vec<_> = (0..RUNS).map(|_| repair(&forecast.cost, 11, &mut dice)).collect();
    let handoffs = forecast.cost.handoffs_a_day * 365.0;
    let lost = -((-forecast.loss.from_churn).ln_1p() / handoffs).exp_m1();
    assert_ratio("no quorum in a repair", forecast.quorum.lost_to_churn / handoffs, share_below(&left, 9), 0.9, 1.1);
    assert_ratio("lost in a repair, in 1,000", lost * 1e3, share_below(&left, 5) * 1e3, 0.6, 1.6);
}

#[test]
fn storms_do_as_much_harm_as_forecast() {
    let scenario = Scenario { nodes: 20, storm: 7, ..SLOW };
    let (forecast, mut dice) = (scenario.forecast().unwrap(), Dice::new());
    let storm = |_| {
        let mut holds = vec![false; 20];
        holds[..13 - dice.below(2)].fill(true);
        (0..7).for_each(|_| _ = holds.swap_remove(dice.below(holds.len())));
        repair(&forecast.cost, holds.iter().filter(|&&held| held).count(), &mut dice)
    };
    let left: Vec<_> = (0..RUNS).map(storm).collect();
    assert_ratio("no quorum in a storm", forecast.quorum.any_in_a_storm, share_below(&left, 9), 0.97, 1.03);
    assert_ratio("lost in a storm", forecast.loss.in_a_storm, share_below(&left, 5), 0.85, 1.15);
}

#[test]
fn every_second_departure_costs_a_handoff() {
    let (scenario, mut dice) = (Scenario { epoch: 4 * HOUR, ..SLOW }, Dice::new());
    let epoch = |_| {
        let (mut now, mut gone) = (dice.wait(13.0 * scenario.churn), 0);
        while now < 4.0 {
            gone += 1;
            now += dice.wait(f64::from(13 - gone % 2) * scenario.churn);
        }
        f64::from(1 + gone / 2)
    };
    let seen = (0..RUNS).map(epoch).sum::<f64>() * 6.0 / RUNS as f64;
    assert_ratio("handoffs a day", scenario.forecast().unwrap().cost.handoffs_a_day, seen, 0.98, 1.02);
}
