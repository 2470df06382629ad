//! How a storm finds a partition: a Markov chain of its vacancies and handoffs, by the rules of the ledger's `redraw.rs`.

use std::collections::BTreeMap;

use crate::{Cost, Scenario};

/// A handoff is so many stages in a row, each of which ends at random.
pub(crate) const STAGES: u32 = 16;
/// The chain forgets where it began within a few handoffs.
const STEPS: usize = 400;
const NEGLIGIBLE: f64 = 1e-10;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Condition {
    /// The stages that are still to move. There are none at rest.
    pub left: u32,
    /// The vacancies of the sitting committee, which has those.
    pub sitting: u32,
    /// Those of the latest, which has the rest.
    pub latest: u32,
    is_begun_anew: bool,
    is_overdue: bool,
}

impl Condition {
    /// Each, with the part of the time that a partition spends in it.
    pub fn all(scenario: &Scenario, cost: &Cost) -> Vec<(Self, f64)> {
        let pace = |it: Self| it.next(scenario, cost).iter().map(|next| next.1).sum::<f64>();
        let mut visits = BTreeMap::from([(Self::default(), 1.0)]);
        for _ in 0..STEPS {
            // Half stays put, or the chain could go round and round without settling.
            visits.values_mut().for_each(|weight| *weight /= 2.0);
            for (condition, weight) in visits.clone() {
                let each = weight / pace(condition);
                for (next, rate) in condition.next(scenario, cost) {
                    *visits.entry(next).or_default() += each * rate;
                }
            }
            visits.retain(|_, weight| *weight > NEGLIGIBLE);
        }
        let total: f64 = visits.iter().map(|(&it, weight)| weight / pace(it)).sum();
        visits.into_iter().map(|(it, weight)| (it, weight / pace(it) / total)).collect()
    }

    /// What can follow, each with its rate an hour.
    fn next(self, scenario: &Scenario, cost: &Cost) -> [(Self, f64); 4] {
        let Self { left, sitting, latest, .. } = self;
        let moved = match left {
            0 | 1 => Self { left: 0, sitting: latest, is_begun_anew: false, ..self },
            _ => Self { left: left - 1, ..self },
        };
        let stages = if left > 0 { f64::from(STAGES) / cost.hours_to_repair(scenario) } else { 0.0 };
        let survivor_leaves = Self { sitting: sitting + 1, latest: latest + 1, ..self };
        [
            (survivor_leaves, false, scenario.churn * f64::from(scenario.committee - sitting)),
            (Self { latest: latest + 1, ..self }, false, scenario.churn * f64::from(sitting - latest)),
            (Self { is_overdue: true, ..self }, true, 1.0 / scenario.epoch_hours()),
            (moved, false, stages),
        ]
        .map(|(next, renews, rate)| (next.redrawn(scenario.t(), cost.vacancies_to_repair, renews), rate))
    }

    fn redrawn(self, t: u32, threshold: u32, renews: bool) -> Self {
        let is_moving = self.left > 0;
        let carries_on = (is_moving && 2 * self.left <= STAGES && self.latest < t)
            || (self.is_begun_anew && self.latest <= t && !renews);
        match (self.latest >= threshold && !carries_on) || (self.is_overdue && !is_moving) {
            true => Self { left: STAGES, latest: 0, is_begun_anew: is_moving, is_overdue: false, ..self },
            false => self,
        }
    }
}
