//! The race between a handoff and the departures of those who hold the shares.

use serde::Serialize;

use crate::capture::seats_by_the_end_of_an_epoch;
use crate::odds::{Odds, at_least, ever, expect, hypergeometric, leavers};
use crate::scenario::HOURS_A_YEAR;
use crate::vacancies::{Condition, STAGES};
use crate::{Cost, Scenario};

/// The longest that a council sits before it replaces its absent members.
const TERM_HOURS: f64 = 5.0 / 60.0;

/// The chances that some partition is left with fewer than t+1 honest holders. Colluders are no help.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Loss {
    /// In a year of steady churn.
    pub from_churn: f64,
    /// In one storm, or in the churn before its repairs are done.
    pub in_a_storm: f64,
    /// In a year of both.
    pub yearly: f64,
}

impl Loss {
    pub(crate) fn of(scenario: &Scenario, cost: &Cost, conditions: &[(Condition, f64)]) -> Self {
        let (mut in_a_race, mut in_a_storm) = (0.0, 0.0);
        // A committee with more colluders counts as captured.
        for (colluders, chance) in (0..=scenario.t()).zip(seats_by_the_end_of_an_epoch(scenario)) {
            let race = |stages| Race::for_the_last_batch(scenario, cost, scenario.committee - colluders, stages);
            let races = Vec::from_iter((0..=STAGES).map(race));
            let (race, threshold) = (&races[STAGES as usize], cost.vacancies_to_repair);
            // A handoff that is started over has a fresh committee, and so has just the vacancies behind it that began it.
            in_a_race +=
                chance * (race.in_a_handoff(threshold) + restarts(scenario, cost) * race.with_vacancies(threshold));
            let storms = Vec::from_iter(races.iter().map(|race| race.in_a_storm(scenario.honest_nodes())));
            // What has yet to move has fewer holders, and goes first. What has moved may wait for a whole handoff. The same
            // departures threaten both. The chain has counted all of the present stage.
            for &(Condition { left, sitting, latest, .. }, part) in conditions {
                let [unmoved, moved] = [(left.saturating_sub(1), sitting), (STAGES, latest)]
                    .map(|it| storms[it.0 as usize][it.1 as usize]);
                in_a_storm += chance * part * unmoved.max(moved);
            }
        }
        let from_churn = ever(in_a_race, races_a_year(scenario, cost));
        let in_a_storm = ever(in_a_storm, scenario.partitions().into());
        Self {
            from_churn,
            in_a_storm,
            yearly: from_churn + (1.0 - from_churn) * ever(in_a_storm, scenario.storms_a_year),
        }
    }
}

/// How often fewer than 2t+1 holders are left, so that all jobs wait for a rescue. Colluders do their work.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Quorum {
    /// How many times a year steady churn does that to a committee.
    pub lost_to_churn: f64,
    /// To how many committees one storm does it.
    pub lost_in_a_storm: f64,
    /// The chance that a storm does it to any.
    pub any_in_a_storm: f64,
    /// The yearly chance that the council loses its quorum, and the member groups have to decree a new one.
    pub council_lost: f64,
}

impl Quorum {
    pub(crate) fn of(scenario: &Scenario, cost: &Cost, conditions: &[(Condition, f64)]) -> Self {
        let race = Race::for_the_seat(scenario, cost);
        let by_vacancies = race.in_a_storm(scenario.nodes);
        let in_a_storm: f64 = conditions.iter().map(|(it, part)| part * by_vacancies[it.sitting as usize]).sum();
        let partitions = f64::from(scenario.partitions());

        let (seats, term) = (scenario.council, TERM_HOURS.min(scenario.epoch_hours() / 2.0));
        let stalls = |gone: u32| {
            at_least(&leavers(seats - gone, scenario.churn * term), ((seats - 1) / 3 + 1).saturating_sub(gone))
        };
        let calm = ever(stalls(0), HOURS_A_YEAR / term);
        let stormy = expect(&hypergeometric(scenario.nodes.into(), scenario.storm.into(), seats), stalls);
        Self {
            lost_to_churn: race.in_a_handoff(cost.vacancies_to_repair) * races_a_year(scenario, cost),
            lost_in_a_storm: in_a_storm * partitions,
            any_in_a_storm: ever(in_a_storm, partitions),
            council_lost: calm + (1.0 - calm) * ever(stormy, scenario.storms_a_year),
        }
    }
}

/// How often a member is expected to leave during one repair.
fn exposure(scenario: &Scenario, cost: &Cost) -> f64 {
    scenario.churn * cost.hours_to_repair(scenario)
}

/// The vacancies of a handoff that carries on, which are at most t.
fn late_vacancies(scenario: &Scenario, members: u32, exposure: f64) -> Odds {
    let mut odds = vec![0.0; scenario.t() as usize + 1];
    for (late, chance) in (0..).zip(leavers(members, exposure * (1.0 - scenario.undecided()))) {
        odds[late.min(scenario.t()) as usize] += chance;
    }
    odds
}

/// How often a handoff is started over before one carries on, or the race for the seat is lost.
fn restarts(scenario: &Scenario, cost: &Cost) -> f64 {
    let chance = at_least(&leavers(scenario.committee, exposure(scenario, cost) * scenario.undecided()), 1);
    (2 * scenario.t() + 1..scenario.committee).fold(0.0, |with_one_fewer, holders| {
        let costs_a_holder = f64::from(holders) / f64::from(scenario.committee);
        chance * (1.0 + costs_a_holder * with_one_fewer) / (1.0 - chance * (1.0 - costs_a_holder))
    })
}

/// How many races for the seat are run in a year. Each takes in the departures that start its handoff over, those that it
/// carries on without, and one to begin the next if there were none of those.
fn races_a_year(scenario: &Scenario, cost: &Cost) -> f64 {
    let late = late_vacancies(scenario, scenario.committee, exposure(scenario, cost));
    handoffs_a_year(scenario, cost) / (restarts(scenario, cost) + expect(&late, |gone| gone.max(1).into()))
}

fn handoffs_a_year(scenario: &Scenario, cost: &Cost) -> f64 {
    f64::from(scenario.partitions()) * scenario.epochs_a_year() * scenario.handoffs_an_epoch(cost.vacancies_to_repair)
}

/// One committee's repair, against the departures of its holders.
struct Race<'a> {
    scenario: &'a Scenario,
    /// Those who count, and may leave.
    members: u32,
    /// How many of them the last handoff has carried on without. If none, a repair begins with the next to leave.
    vacancies: Odds,
    /// The chance of falling short, by the number of holders at the start.
    risk: Vec<f64>,
}

impl<'a> Race<'a> {
    /// The batches with the fewest holders go first. So however often the incoming committee is drawn again, a batch waits
    /// for no more than so many `stages` of one handoff, and is lost if its honest holders fall to t meanwhile.
    fn for_the_last_batch(scenario: &'a Scenario, cost: &Cost, members: u32, stages: u32) -> Self {
        let (exposure, t) = (exposure(scenario, cost) * f64::from(stages) / f64::from(STAGES), scenario.t());
        let risk = (0..=members).map(|holders| at_least(&leavers(holders, exposure), holders.saturating_sub(t)));
        Self { scenario, members, vacancies: late_vacancies(scenario, members, exposure), risk: risk.collect() }
    }

    /// Jobs need 2t+1 of the sitting committee until a handoff is finished. Its survivors sit in the incoming committee too,
    /// so the departures that use them up also start the handoff over, unless it has got far enough to carry on.
    fn for_the_seat(scenario: &'a Scenario, cost: &Cost) -> Self {
        let (members, needed) = (scenario.committee, 2 * scenario.t() + 1);
        let (exposure, undecided) = (exposure(scenario, cost), scenario.undecided());
        let early = leavers(members, exposure * undecided);
        let (finishes, restarts) = (early[0], at_least(&early, 1));
        let late = |holders: u32| {
            at_least(&leavers(holders, exposure * (1.0 - undecided)), (holders + 1).saturating_sub(needed))
        };
        let mut risk = vec![1.0; needed as usize];
        for holders in needed..=members {
            let (too_late, thinned) = (finishes * late(holders), hypergeometric(members.into(), holders.into(), 1));
            let later = expect(&thinned[1..], |more| risk[holders.saturating_sub(more + 1) as usize]);
            // A restart that costs no holder leaves the race where it was.
            risk.push((too_late + restarts * later) / (1.0 - restarts * thinned[0]));
        }
        Self { scenario, members, vacancies: late_vacancies(scenario, members, exposure), risk }
    }

    /// An epoch's own handoff is counted as a repair too. It starts with more holders, and is one once it has lost them.
    fn in_a_handoff(&self, threshold: u32) -> f64 {
        expect(&self.vacancies, |gone| self.with_vacancies(gone.max(threshold)))
    }

    fn with_vacancies(&self, gone: u32) -> f64 {
        self.risk[self.members.saturating_sub(gone) as usize]
    }

    /// By the seats that it finds vacant. It picks its victims from `exposed` nodes.
    fn in_a_storm(&self, exposed: u32) -> Vec<f64> {
        let risk = |vacant| {
            let victims =
                hypergeometric(exposed.into(), self.scenario.storm.into(), self.members.saturating_sub(vacant));
            expect(&victims, |gone| if gone == 0 { 0.0 } else { self.with_vacancies(vacant + gone) })
        };
        (0..=self.scenario.committee).map(risk).collect()
    }
}
