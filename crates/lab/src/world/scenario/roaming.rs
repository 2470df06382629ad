//! Pauses that fall on ever other members, so that each batch is missed by others.

use std::time::Duration;

use super::{Dice, HOME_LINE, Query, SECOND, Scenario, Step};

const SPAN: Duration = Duration::from_secs(240);

impl Scenario {
    /// Up to three members are paused at a time, each for 3 to 12 s. An upload comes every 3 s, and a job every 20.
    pub(super) fn roaming_pauses(seats: usize, dice: &mut Dice) -> Self {
        let mut scenario = Self::calm(seats, vec![HOME_LINE; seats], SECOND * 3600);
        scenario.load(4, 20);
        let (mut steps, pausers) = (vec![(Duration::ZERO, Step::Phase("pauses"))], (seats / 3).min(3));
        for pauser in 0..pausers {
            let mut at = dice.up_to(SECOND * 6);
            while at < SPAN {
                let node = dice.below(seats / pausers) * pausers + pauser;
                let end = at + SECOND * 3 + dice.up_to(SECOND * 9);
                steps.extend([(at, Step::Pause(node, true)), (end, Step::Pause(node, false))]);
                at = end + dice.up_to(SECOND * 6);
            }
        }
        let upload =
            |tick| (SECOND * 3 * tick, Step::Contribute { driver: 100 + tick as usize, trips: 30, repeats: 0 });
        steps.extend((0..).map(upload).take_while(|step| step.0 < SPAN));
        steps.extend((1..=8).map(|tick| (SECOND * 20 * tick, Step::Ask(Query::Totals))));
        steps.sort_by_key(|step| step.0);
        scenario.steps.extend(steps);
        scenario
    }
}
