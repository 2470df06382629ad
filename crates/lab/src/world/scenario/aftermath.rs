//! Scenarios in which an ordinary fault lasts long. No ration or backoff may go on punishing it once it has ended.

use std::time::Duration;

use ledgerline_disk::faults::Call;

use super::{Dice, HOME_LINE, SECOND, Scenario, Step};
use crate::world::failures::Failure;
use crate::world::query::Query;

/// All are on the council, which so outlasts two members of the one committee.
const NODES: usize = 7;
const NO_ROOM: Failure =
    Failure { call: Some(Call::Write), part: "shares/", errno: libc::ENOSPC, after: 0, times: usize::MAX };

impl Scenario {
    /// The seed picks a fault, and whether it lasts for about an hour, a quarter of one, or three minutes.
    pub(super) fn aftermath(seed: u64, dice: &mut Dice) -> Self {
        let faults: [fn(Duration) -> Self; _] = [
            Self::full_in_a_rescue,
            Self::full_in_a_top_up,
            Self::shaky_and_then_two_gone,
            Self::shaky_and_then_one_gone,
            Self::outgoing_gone,
            Self::quorum_paused,
            Self::cut_in_two,
            Self::shaky_and_then_two_adrift,
        ];
        let minutes = [60, 15, 3][seed as usize / faults.len() % 3];
        let end = SECOND * 60 * minutes + dice.up_to(SECOND * 60);
        let mut scenario = faults[seed as usize % faults.len()](end);
        scenario.at(end, [Step::Phase("aftermath")]);
        scenario.small_work(end, 9);
        scenario.at(end, [Step::Settle, Step::AwaitAbsences, Step::Phase("top-ups"), Step::AwaitResharing]);
        scenario
    }

    /// Its epoch outlasts the run, since a new one would wipe the slate.
    fn loaded(nodes: usize) -> Self {
        let mut scenario = Self { council: nodes, ..Self::calm(4, vec![HOME_LINE; nodes], SECOND * 86_400) };
        scenario.load(4, 5);
        scenario.at(Duration::ZERO, [Step::AwaitHonestHolders, Step::Phase("fault")]);
        scenario
    }

    fn small_work(&mut self, time: Duration, driver: usize) {
        self.at(time, [Step::Contribute { driver, trips: 3, repeats: 0 }, Step::Ask(Query::Totals)]);
    }

    /// A new committee sits, and cannot write what it is sent.
    fn stuck_in_a_rescue() -> Self {
        let mut scenario = Self::loaded(NODES);
        let failure = Failure { part: ".partial", ..NO_ROOM };
        scenario.at(Duration::ZERO, (0..NODES).map(|node| Step::Fail(node, failure)));
        scenario.at(Duration::ZERO, [Step::FirstMembers(0..2, Step::Kill), Step::AwaitDraw]);
        scenario.at(SECOND * 10, [Step::FirstMembers(0..2, Step::Start)]);
        scenario
    }

    fn full_in_a_rescue(end: Duration) -> Self {
        let mut scenario = Self::stuck_in_a_rescue();
        scenario.at(end, [Step::EndFailures]);
        scenario
    }

    /// The two who were replaced, and have come back, vanish. They have no fellows but in the old committee.
    fn outgoing_gone(end: Duration) -> Self {
        let mut scenario = Self::stuck_in_a_rescue();
        scenario.at(SECOND * 60, [Step::FirstMembers(0..2, Step::Vanish), Step::AwaitAbsences]);
        scenario.at(end, [Step::EndFailures]);
        scenario
    }

    /// Nobody can replace the member, and its fellows can write all that it asks for.
    fn full_in_a_top_up(end: Duration) -> Self {
        let mut scenario = Self::loaded(4);
        scenario.at(Duration::ZERO, [Step::Fail(0, NO_ROOM)]);
        scenario.small_work(Duration::ZERO, 8);
        scenario.at(end, [Step::EndFailures]);
        scenario
    }

    /// One member is down again and again, but never for a grace period.
    fn shaky(end: Duration) -> Self {
        let mut scenario = Self::loaded(NODES);
        for time in (0..).map(|turn| SECOND * 20 * turn).take_while(|&time| time + SECOND * 20 < end) {
            scenario.at(time, [Step::FirstMembers(0..1, Step::Kill)]);
            scenario.at(time + SECOND * 13, [Step::FirstMembers(0..1, Step::Start)]);
        }
        scenario
    }

    fn shaky_and_then_two_gone(end: Duration) -> Self {
        let mut scenario = Self::shaky(end);
        scenario.at(end, [Step::FirstMembers(0..2, Step::Vanish)]);
        scenario
    }

    fn shaky_and_then_one_gone(end: Duration) -> Self {
        let mut scenario = Self::shaky(end);
        scenario.at(end, [Step::FirstMembers(0..1, Step::Vanish)]);
        scenario
    }

    fn shaky_and_then_two_adrift(end: Duration) -> Self {
        let mut scenario = Self::shaky(end - SECOND * 30);
        scenario.at(end, [Step::FirstMembers(0..2, Step::SetClockAhead)]);
        scenario
    }

    fn quorum_paused(end: Duration) -> Self {
        let mut scenario = Self::loaded(NODES);
        scenario.small_work(Duration::ZERO, 8);
        scenario.at(SECOND / 2, [Step::FirstMembers(0..3, |node| Step::Pause(node, true))]);
        scenario.at(end, [Step::FirstMembers(0..3, |node| Step::Pause(node, false))]);
        scenario
    }

    fn cut_in_two(end: Duration) -> Self {
        let mut scenario = Self::loaded(4);
        scenario.small_work(Duration::ZERO, 8);
        scenario.at(SECOND / 2, [Step::Partition(vec![0, 1])]);
        scenario.at(end, [Step::Partition(Vec::new())]);
        scenario
    }
}
