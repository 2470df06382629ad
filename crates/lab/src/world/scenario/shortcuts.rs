//! Scenarios in which the charter, the questions and the events between them are all drawn, so that every shortcut meets each.

use std::time::Duration;

use ledgerline_ledger::Kind;
use ledgerline_query::Rate;

use super::derived::PARTITION_ROWS;
use super::keys::send;
use super::retiring::all_of;
use super::{Dice, KeyStep, Retired, RetiringStep, SECOND, Scenario, Step, WIDE_LINE};
use crate::world::drawn::{CITIES, Drawn};
use crate::world::query::Query;

const DRIVERS: usize = 10;
const COSTS: [u32; 5] = [42, 0, 7, 64_000_000, 100_000];
/// Enough for a committee to make what the last questions have put in demand.
const IDLE: Duration = Duration::from_secs(15);
const UNUSED: [&str; 4] = [
    "driver_id",
    "sum(distance_m) AS metres",
    "count(*) FILTER (WHERE tip_cents > 0) AS tipped",
    "sum(base_pay_cents // duration_s) AS pace",
];

/// What becomes of old rows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Keeping {
    Indexed,
    Packed,
    Archived,
}

/// A scenario as far as it has been drawn.
struct Story<'a> {
    scenario: Scenario,
    dice: &'a mut Dice,
    time: Duration,
    /// Those who have trips, and have never withdrawn.
    drivers: Vec<usize>,
    /// Each is asked for again and again, so that its figures are made and then read.
    rates: [Rate; 2],
}

impl Story<'_> {
    fn then(&mut self, steps: impl IntoIterator<Item = Step>) {
        self.scenario.at(self.time, steps);
    }

    fn query(&mut self, rate: Option<Rate>) -> Query {
        let (dice, Scenario { cost, min_drivers, .. }) = (&mut *self.dice, &self.scenario);
        let [without, only] = [4, 3].map(|one_in| (dice.below(one_in) == 0).then(|| dice.pick(&CITIES)));
        Query::Drawn(Drawn {
            cost: *cost,
            min_drivers: *min_drivers,
            rate,
            unused: dice.pick(&UNUSED),
            quarters: dice.pick(&[1, 2, 2, 3]),
            by_city: dice.below(4) > 0,
            without,
            only,
            counts: dice.below(3) == 0,
        })
    }

    /// One question of each kind, and then time to derive.
    fn ask(&mut self) {
        for rate in [None, Some(self.rates[0]), Some(self.rates[1])] {
            let step = if self.dice.below(6) == 0 { Step::AskOfFirstVersion } else { Step::Ask };
            let query = self.query(rate);
            self.then([step(query)]);
        }
        self.then([Step::Settle]);
        self.time += IDLE;
    }

    fn event(&mut self) {
        let at = self.dice.below(self.drivers.len());
        let (driver, trips) = (self.drivers[at], self.dice.pick(&[1, 2, 3, 40]));
        match self.dice.below(8) {
            0..=2 => self.then(send(driver, trips, 2)),
            3 => self.then(send(DRIVERS + at, trips, 0)),
            4 | 5 => {
                self.drivers.remove(at);
                self.then([Step::Withdraw(driver), Step::Settle]);
                let sends_again = self.dice.below(2) == 0;
                self.then(sends_again.then(|| send(driver, trips, 3)).into_iter().flatten());
            }
            6 => self.then([Step::AwaitDraw]),
            _ => {
                let lost = self.dice.pick(&[Kind::Summary, Kind::Figures(self.rates[0]), Kind::Figures(self.rates[1])]);
                self.then([Step::Retiring(RetiringStep::Lose(vec![all_of(lost)]))]);
            }
        }
    }

    /// What only such a network can go through.
    fn upheaval(&mut self, keeping: Keeping, loses_table: bool) {
        use RetiringStep::{Await, AwaitBoundary, Lose, LoseShares};
        match keeping {
            Keeping::Indexed => {
                let batch = self.dice.below(2 * DRIVERS) as u64;
                self.then([Step::Retiring(LoseShares(batch..batch + 1))]);
                self.time += 2 * IDLE;
                self.then([Step::GiveUp]);
            }
            Keeping::Packed => self.then([Step::IndexRows(192), Step::AwaitPacks]),
            Keeping::Archived => {
                self.then([Step::Keys(KeyStep::Archive(128, SECOND)), Step::Retiring(Await(Retired::Logged))]);
                // Their figures follow retired uploads.
                self.then(self.drivers.clone().into_iter().flat_map(|driver| send(driver, 11, 0)));
                self.ask();
                if loses_table {
                    // The summary comes before the figures.
                    self.time += 3 * IDLE;
                    self.then([Lose(vec![all_of(Kind::Table)]), AwaitBoundary(0)].map(Step::Retiring));
                }
            }
        }
    }
}

impl Scenario {
    /// Fifteen seeds in a row have each cost with each way of keeping old rows. Every sixth has the boundary move back.
    pub(super) fn shortcuts(seed: u64, dice: &mut Dice) -> Self {
        let keeping = [Keeping::Archived, Keeping::Indexed, Keeping::Packed][seed as usize % 3];
        let (cost, min_drivers) = (COSTS[seed as usize % COSTS.len()], dice.pick(&[1, 3, 5]));
        let calm = Self::calm(4, vec![WIDE_LINE; 4], SECOND * 120);
        let scenario = Self { partition_rows: PARTITION_ROWS, cost, min_drivers, ..calm };
        let rates = [Rate::Net, dice.pick(&[Rate::Online, Rate::OnTrips])];
        let mut story = Story { scenario, dice, time: Duration::ZERO, drivers: (0..DRIVERS).collect(), rates };
        // Without an archive it takes 800 rows to have a summary.
        let trips = if keeping == Keeping::Indexed { [70, 7, 7] } else { [11, 7, 7] };
        story.then(trips.into_iter().flat_map(|trips| (0..DRIVERS).flat_map(move |driver| send(driver, trips, 0))));
        let upheaval = story.dice.below(3);
        for turn in 0..5 {
            if turn == upheaval {
                story.upheaval(keeping, seed.is_multiple_of(2));
            } else if turn > 0 {
                story.event();
            }
            story.ask();
        }
        story.scenario
    }
}
