//! How many seats the colluders get: by the draw, and then by outstaying honest members.

use serde::Serialize;

use crate::odds::{Odds, at_least, climb, ever, hypergeometric};
use crate::scenario::HOURS_A_YEAR;
use crate::{Colluders, Scenario};

/// How often the council's senior member retires.
const RETIREMENT_HOURS: f64 = 0.5;

/// The chances that colluders hold more than a third of some table's seats, at some time in a year.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Capture {
    /// Of a committee, as it is drawn at the start of an epoch.
    pub by_draws: f64,
    /// Of a committee, counting the seats that fall vacant during the epoch.
    pub with_repairs: f64,
    /// Of the council, whose members keep their seats until they leave or are the senior one at a retirement.
    pub council: f64,
}

impl Capture {
    pub(crate) fn of(scenario: &Scenario) -> Self {
        let tables = f64::from(scenario.partitions()) * scenario.epochs_a_year();
        let yearly = |seats: &[f64]| ever(at_least(seats, scenario.t() + 1), tables);
        Self {
            by_draws: yearly(&Table::drawn(scenario, scenario.committee).colluders),
            with_repairs: yearly(&seats_by_the_end_of_an_epoch(scenario)),
            council: council(scenario),
        }
    }
}

/// A colluder sits until it retires, and an honest member may leave sooner. So each count of colluders is as likely as in a
/// draw, tilted by the ratio of their tenures. The council falls when it has f of them and an honest seat goes to one more.
fn council(scenario: &Scenario) -> f64 {
    let (table, seats) = (Table::drawn(scenario, scenario.council), f64::from(scenario.council));
    let (f, turnover) = ((scenario.council - 1) / 3, scenario.turnover().max(1e-9));
    // With f colluders seated, only the others' leaving moves a newcomer up the line.
    let thinning = turnover * (1.0 - f64::from(f) / seats);
    let colluders_hours = (thinning * seats * RETIREMENT_HOURS).ln_1p() / thinning;
    let honest_hours = -(-turnover * colluders_hours).exp_m1() / turnover;
    let tilt = |(held, chance): (i32, &f64)| chance * (colluders_hours / honest_hours).powi(held);
    let tilted = Odds::from_iter((0..).zip(&table.colluders).map(tilt));
    let (total, vacancies) = (tilted.iter().sum::<f64>(), (seats - f64::from(f)) / honest_hours * HOURS_A_YEAR);
    let at_first = at_least(&table.colluders, f + 1);
    at_first + (1.0 - at_first) * ever(tilted[f as usize] / total * table.next_seat(f as usize), vacancies)
}

/// The colluders on one committee when they are most.
pub(crate) fn seats_by_the_end_of_an_epoch(scenario: &Scenario) -> Odds {
    let committee = Table::drawn(scenario, scenario.committee);
    committee.after(scenario.turnover() * scenario.epoch_hours())
}

/// A committee or a council, freshly drawn.
struct Table {
    colluders: Odds,
}

impl Table {
    /// Every group gets the same number of seats, and those that are left over go to different groups by lot.
    fn drawn(scenario: &Scenario, seats: u32) -> Self {
        let (groups, size) = (scenario.groups, f64::from(scenario.nodes) / f64::from(scenario.groups));
        let (each, spare) = (seats / groups, (seats % groups) as usize);
        let nothing = vec![vec![0.0; seats as usize + 1]; spare + 1];
        // By the spare seats that are still to be given, and then by the colluders so far.
        let mut odds = nothing.clone();
        odds[spare][0] = 1.0;
        for group in 0..groups {
            let marked = match scenario.colluders {
                Colluders::Nodes(nodes) => f64::from(nodes / groups + u32::from(group < nodes % groups)),
                Colluders::Groups(whole) if group < whole => size,
                Colluders::Groups(_) => 0.0,
            };
            let brings = [each, each + 1].map(|taken| hypergeometric(size, marked, taken));
            let mut next = nothing.clone();
            for (left, so_far) in odds.iter().enumerate() {
                let lucky = (left as f64 / f64::from(groups - group)).min(1.0);
                add_sum(&mut next[left], so_far, &brings[0], 1.0 - lucky);
                add_sum(&mut next[left.saturating_sub(1)], so_far, &brings[1], lucky);
            }
            odds = next;
        }
        Self { colluders: odds.swap_remove(0) }
    }

    /// The chance that a vacant seat goes to a colluder, when they hold `held` of the others. Taking it from the draw's own
    /// distribution carries the cap over to repairs.
    fn next_seat(&self, held: usize) -> f64 {
        let seats = self.colluders.len() - 1;
        let colluder = self.colluders.get(held + 1).map_or(0.0, |chance| chance * (held + 1) as f64);
        let honest = self.colluders[held] * (seats - held) as f64;
        if colluder == 0.0 { 0.0 } else { colluder / (colluder + honest) }
    }

    /// The colluders once each honest seat has fallen vacant `turns` times on average.
    fn after(&self, turns: f64) -> Odds {
        let seats = self.colluders.len() - 1;
        let rates: Vec<_> = (0..=seats).map(|held| (seats - held) as f64 * turns * self.next_seat(held)).collect();
        climb(&self.colluders, &rates)
    }
}

/// Adds the distribution of the sum of two counts, times `weight`.
fn add_sum(to: &mut [f64], first: &[f64], second: &[f64], weight: f64) {
    for (shift, chance) in second.iter().enumerate() {
        to.iter_mut().skip(shift).zip(first).for_each(|(sum, other)| *sum += weight * chance * other);
    }
}
