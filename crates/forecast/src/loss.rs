//! The race between a handoff and the departures of those who hold the shares.

use serde::Serialize;

use crate::capture::seats_by_the_end_of_an_epoch;
use crate::odds::{at_least, ever, expect, hypergeometric, leavers};
use crate::scenario::HOURS_A_YEAR;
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
    pub(crate) fn of(scenario: &Scenario, cost: &Cost) -> Self {
        let (mut in_a_handoff, mut in_a_storm) = (0.0, 0.0);
        // A committee with more colluders counts as captured.
        for (colluders, chance) in (0..=scenario.t()).zip(seats_by_the_end_of_an_epoch(scenario)) {
            let race = Race::new(scenario, cost, scenario.committee - colluders, scenario.t() + 1);
            in_a_handoff += chance * race.in_a_handoff();
            in_a_storm += chance * race.in_a_storm(scenario.honest_nodes());
        }
        let from_churn = ever(in_a_handoff, handoffs_a_year(scenario));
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
    pub(crate) fn of(scenario: &Scenario, cost: &Cost) -> Self {
        let race = Race::new(scenario, cost, scenario.committee, 2 * scenario.t() + 1);
        let (in_a_storm, partitions) = (race.in_a_storm(scenario.nodes), f64::from(scenario.partitions()));

        let (seats, term) = (scenario.council, TERM_HOURS.min(scenario.epoch_hours() / 2.0));
        let stalls = |gone: u32| {
            at_least(&leavers(seats - gone, scenario.churn * term), ((seats - 1) / 3 + 1).saturating_sub(gone))
        };
        let calm = ever(stalls(0), HOURS_A_YEAR / term);
        let stormy = expect(&hypergeometric(scenario.nodes.into(), scenario.storm.into(), seats), stalls);
        Self {
            lost_to_churn: race.in_a_handoff() * handoffs_a_year(scenario),
            lost_in_a_storm: in_a_storm * partitions,
            any_in_a_storm: ever(in_a_storm, partitions),
            council_lost: calm + (1.0 - calm) * ever(stormy, scenario.storms_a_year),
        }
    }
}

fn handoffs_a_year(scenario: &Scenario) -> f64 {
    f64::from(scenario.partitions()) * scenario.epochs_a_year() * scenario.handoffs_an_epoch()
}

/// One committee's repair. The survivors sit in the incoming committee too, and when that has lost enough members it is
/// drawn again, and the transfer starts over. So the departures that use up the holders also keep moving the finish.
struct Race<'a> {
    scenario: &'a Scenario,
    members: u32,
    /// The chance of falling short, by the number of holders at the start.
    risk: Vec<f64>,
}

impl<'a> Race<'a> {
    /// `members` of the committee count, and may leave. It takes `needed` of them to finish.
    fn new(scenario: &'a Scenario, cost: &Cost, members: u32, needed: u32) -> Self {
        // A quarter of the grace period to miss a member, a quarter between musters, and the whole for the muster.
        let hours = (1.5 * scenario.grace.as_secs_f64() + cost.handoff_seconds) / 3600.0;
        let (leavers, tolerance) = (leavers(members, scenario.churn * hours), scenario.tolerance());
        let (finishes, restarts) = (&leavers[..tolerance as usize], at_least(&leavers, tolerance));
        let mut risk = vec![1.0; needed as usize];
        for holders in needed..=members {
            let among = |gone| hypergeometric(members.into(), holders.into(), gone);
            let too_late = expect(finishes, |gone| at_least(&among(gone), holders - needed + 1));
            let thinned = among(tolerance);
            let later = expect(&thinned[1..], |more| risk[holders.saturating_sub(more + 1) as usize]);
            // A restart that costs no holder leaves the race where it was.
            risk.push((too_late + restarts * later) / (1.0 - restarts * thinned[0]));
        }
        Self { scenario, members, risk }
    }

    /// An epoch's own handoff is counted as a repair too, though it starts with more holders.
    fn in_a_handoff(&self) -> f64 {
        self.risk[(self.members - self.scenario.tolerance()) as usize]
    }

    /// The storm picks its victims from `exposed` nodes.
    fn in_a_storm(&self, exposed: u32) -> f64 {
        let struck = |holders: u32| {
            let victims = hypergeometric(exposed.into(), self.scenario.storm.into(), holders);
            expect(&victims, |gone| if gone == 0 { 0.0 } else { self.risk[(holders - gone) as usize] })
        };
        let vacancy = self.scenario.standing_vacancy();
        (1.0 - vacancy) * struck(self.members) + vacancy * struck(self.members - 1)
    }
}
