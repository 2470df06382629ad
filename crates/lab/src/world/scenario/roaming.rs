//! Faults that fall on ever other members, so that each part of a repair is missed by others.

use std::time::Duration;

use super::{Dice, HOME_LINE, Query, SECOND, Scenario, Step, WIDE_LINE};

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

    /// The phase `late` is what is left of the top-up once the restarts are over.
    pub(super) fn roaming_restarts(trips: usize, kbit_s: u64, has_restarts: bool) -> Self {
        let mut scenario = Self::calm(4, vec![(HOME_LINE.0, WIDE_LINE.1); 4], SECOND * 3600);
        scenario.load(1, trips);
        scenario
            .next(SECOND, [Step::AwaitHonestHolders, Step::NarrowNodes(kbit_s), Step::LoseSaved(3), Step::Start(3)]);
        for holder in (0..3).cycle().take(9) {
            scenario.next(SECOND * 19, [if has_restarts { Step::Kill(holder) } else { Step::Start(holder) }]);
            scenario.next(SECOND, [Step::Start(holder)]);
        }
        scenario.next(Duration::ZERO, [Step::Phase("late"), Step::AwaitHolders(0..4), Step::Phase("after")]);
        scenario.next(Duration::ZERO, [Step::NarrowNodes(1_000_000)]);
        scenario
    }
}
