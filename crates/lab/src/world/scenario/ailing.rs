//! Jobs and receipts beside members who are slow. Nobody lies, unless that is asked for.

use std::time::Duration;

use super::{Ailment, Dice, Query, SECOND, Scenario, Step};
use crate::corrupt::Kind;

const AILMENTS: [Ailment; 9] = [
    Ailment::Stopped,
    Ailment::Pausing(2200, 500),
    Ailment::Starved,
    Ailment::Pausing(700, 1300),
    Ailment::Pausing(50, 100),
    Ailment::Pausing(3000, 9000),
    Ailment::Crowded(40),
    Ailment::Narrow(10_000),
    Ailment::Dropping(2200, 2000),
];

impl Scenario {
    /// The seed's last digit picks the ailment, and a 9 none. With an even digit before that t members have it, and otherwise two.
    ///
    /// It begins in the second round of the scan of the phase "onset", and ends two minutes before the phase "cured". Liars lie throughout,
    /// so all nodes are restarted before each job, and know nothing of them.
    pub(super) fn slow_members(
        liar: Option<Kind>,
        seats: usize,
        sizes: (usize, u64),
        seed: u64,
        dice: &mut Dice,
    ) -> Self {
        let mut scenario = Self::stocked(seats, seats, SECOND * 3600, sizes.0, sizes.1);
        let chosen = dice.some(if (seed / 10).is_multiple_of(2) { seats / 3 } else { 2 }, seats);
        scenario.liars.extend(chosen.iter().filter_map(|&node| Some((node, liar?))));
        let ailment = AILMENTS.get(seed as usize % 10).copied();
        let ask = |query| [Step::Ask(query), Step::Settle];
        let work = |scenario: &mut Self, phase, first_driver: usize| {
            scenario.next(SECOND * 5, [Step::Phase(phase)]);
            for (driver, query) in (first_driver..).zip([Query::Medians, Query::Slope, Query::Sixteenths]) {
                let restarts = (0..seats).filter(|_| liar.is_some()).flat_map(|it| [Step::Kill(it), Step::Start(it)]);
                scenario.next(Duration::ZERO, restarts.chain(ask(query)));
                scenario.next(SECOND, [Step::Contribute { driver, trips: 12, repeats: 0 }, Step::Settle]);
            }
        };
        scenario.at(SECOND * 20, [Step::Phase("idle")]);
        work(&mut scenario, "calm", 100_000);
        scenario.next(SECOND * 5, [Step::Phase("onset"), Step::Ask(Query::Sixteenths), Step::AwaitRounds(1)]);
        chosen.iter().for_each(|&node| scenario.next(dice.up_to(SECOND), [Step::Afflict(node, ailment)]));
        scenario.next(Duration::ZERO, [Step::Settle]);
        work(&mut scenario, "ailing", 200_000);
        scenario
            .next(Duration::ZERO, chosen.iter().map(|&node| Step::Afflict(node, None)).chain([Step::Phase("rest")]));
        scenario.next(SECOND * 120, [Step::Phase("cured")].into_iter().chain(ask(Query::Medians)));
        scenario
    }
}
