//! Departures, one by one, against one partition that follows the ledger's and the repair sessions' rules.

use std::collections::BTreeSet;

use ledgerline_forecast::Scenario;

use crate::{CALM, Dice, HOUR, assert_ratio};

/// Under one storm in a hundred loses anything. It takes so many for chance to move that count by under 3%.
const RUNS: usize = 200_000;
/// How many loads the partition is made of.
const LOADS: usize = 16;

/// One partition of 13, whose handoff takes about an hour and a half.
const SLOW: Scenario = Scenario { nodes: 14, groups: 14, churn: 0.05, trips: 6_620_000, ..CALM };

/// Members by number. Those who have left are in no set.
type Members = BTreeSet<usize>;

struct Partition {
    sitting: Members,
    /// With the loads that it has yet to get.
    incoming: Option<(Members, Vec<usize>)>,
    /// For each load, the holders of its best sharing.
    holders: Vec<Members>,
    newcomers: std::ops::RangeFrom<usize>,
    lacked_quorum: bool,
    /// How often the handoff has been begun, and after how many times it carries on while it has a quorum.
    starts: usize,
    most_starts: usize,
}

impl Partition {
    fn whole() -> Self {
        let sitting = Members::from_iter(0..13);
        Self {
            holders: vec![sitting.clone(); LOADS],
            sitting,
            incoming: None,
            newcomers: 13..,
            lacked_quorum: false,
            starts: 0,
            most_starts: usize::MAX,
        }
    }

    fn latest(&self) -> &Members {
        self.incoming.as_ref().map_or(&self.sitting, |incoming| &incoming.0)
    }

    fn lose(&mut self, member: usize) {
        let committees = [&mut self.sitting].into_iter().chain(self.incoming.as_mut().map(|incoming| &mut incoming.0));
        committees.chain(&mut self.holders).for_each(|members| _ = members.remove(&member));
        self.lacked_quorum |= self.sitting.len() < 9;
    }

    fn is_lost(&self) -> bool {
        self.holders.iter().any(|holders| holders.len() < 5)
    }

    /// Fills the latest committee if it has a vacancy, unless it is past halfway and has a member to spare.
    fn registration(&mut self) {
        let gone = 13 - self.latest().len();
        let is_begun_anew = self.starts >= self.most_starts && gone <= 4;
        if gone > 0 && !is_begun_anew && !self.incoming.as_ref().is_some_and(|it| gone < 4 && 2 * it.1.len() < LOADS) {
            self.starts += 1;
            let members = self.latest().iter().copied().chain(self.newcomers.clone().take(gone)).collect();
            (self.incoming, self.newcomers.start) =
                (Some((members, (0..LOADS).collect())), self.newcomers.start + gone);
        }
    }

    /// Lets the time of one load pass, and only then moves the one with the fewest holders.
    fn step(&mut self, hours: f64, dice: &mut Dice) {
        let mut now = dice.wait(SLOW.churn * self.latest().len() as f64);
        while now < hours {
            self.lose(*self.latest().iter().nth(dice.below(self.latest().len())).unwrap());
            now += dice.wait(SLOW.churn * self.latest().len() as f64);
        }
        if self.is_lost() {
            return;
        }
        if let Some((members, waiting)) = &mut self.incoming {
            let next = (0..waiting.len()).min_by_key(|&at| self.holders[waiting[at]].len()).unwrap();
            self.holders[waiting.remove(next)] = members.clone();
        }
        if let Some((members, _)) = self.incoming.take_if(|incoming| incoming.1.is_empty()) {
            (self.sitting, self.starts) = (members, 0);
        }
        self.registration();
    }
}

fn hours_a_load(scenario: &Scenario) -> f64 {
    (scenario.forecast().unwrap().cost.repair_seconds + 30.0) / 3600.0 / LOADS as f64
}

/// How often in a year the partition loses its quorum, and is lost.
fn steady(scenario: &Scenario, years: f64) -> (f64, f64) {
    let (hours, mut dice, mut partition) = (hours_a_load(scenario), Dice::new(), Partition::whole());
    let (mut short, mut lost) = (0.0, 0.0);
    for _ in 0..(years * 8760.0 / hours) as usize {
        let had_quorum = partition.sitting.len() >= 9;
        partition.lacked_quorum = false;
        partition.step(hours, &mut dice);
        short += f64::from(had_quorum && partition.lacked_quorum);
        if partition.is_lost() {
            (lost, partition) = (lost + 1.0, Partition::whole());
        }
    }
    (short / years, lost / years)
}

#[test]
fn repairs_fall_short_about_as_often_as_forecast_and_no_more() {
    let scenario = Scenario { trips: 16_572_000, ..SLOW };
    let (forecast, (short, lost)) = (scenario.forecast().unwrap(), steady(&scenario, 200.0));
    assert_ratio("no quorum, a year", forecast.quorum.lost_to_churn, short, 0.9, 1.1);
    assert_ratio("lost, a year", -(-forecast.loss.from_churn).ln_1p(), lost, 0.9, 1.6);
}

/// Each strikes after a day of churn, and so mostly in the middle of a repair.
#[test]
fn storms_do_as_much_harm_as_forecast() {
    let scenario = Scenario { nodes: 20, storm: 7, ..SLOW };
    let (forecast, hours, mut dice) = (scenario.forecast().unwrap(), hours_a_load(&scenario), Dice::new());
    let (mut short, mut lost) = (0.0, 0.0);
    for _ in 0..RUNS {
        let mut partition = Partition { most_starts: 2, ..Partition::whole() };
        (0..(24.0 / hours) as usize).for_each(|_| partition.step(hours, &mut dice));
        partition.lacked_quorum = false;
        let mut nodes = Vec::from_iter(partition.latest().iter().copied().chain(1000..).take(20));
        let later = partition.newcomers.start;
        (0..7).for_each(|_| partition.lose(nodes.swap_remove(dice.below(nodes.len()))));
        partition.registration();
        let mut is_lost = partition.is_lost();
        while partition.incoming.is_some() && partition.sitting.last() < Some(&later) && !is_lost {
            partition.step(hours, &mut dice);
            is_lost = partition.is_lost();
        }
        (short, lost) = (short + f64::from(partition.lacked_quorum), lost + f64::from(is_lost));
    }
    assert_ratio("no quorum in a storm", forecast.quorum.any_in_a_storm, short / RUNS as f64, 0.97, 1.03);
    assert_ratio("lost in a storm", forecast.loss.in_a_storm, lost / RUNS as f64, 0.85, 1.15);
}

#[test]
fn every_departure_costs_a_handoff() {
    let (scenario, mut dice) = (Scenario { epoch: 4 * HOUR, ..SLOW }, Dice::new());
    let epoch = |_| {
        let (mut now, mut gone) = (dice.wait(13.0 * scenario.churn), 0);
        while now < 4.0 {
            gone += 1;
            now += dice.wait(13.0 * scenario.churn);
        }
        f64::from(1 + gone)
    };
    let seen = (0..RUNS).map(epoch).sum::<f64>() * 6.0 / RUNS as f64;
    assert_ratio("handoffs a day", scenario.forecast().unwrap().cost.handoffs_a_day, seen, 0.98, 1.02);
}
