//! Jobs that meet late members, restarts and repairs.

use std::time::Duration;

use super::{Dice, HOME_LINE, Query, SECOND, Scenario, Step, WIDE_LINE};

impl Scenario {
    pub(super) fn far_client() -> Self {
        let mut scenario = Self::calm(4, vec![(SECOND * 6 / 10, 50); 4], SECOND * 3600);
        scenario.load(1, 5);
        scenario.at(SECOND * 10, [Step::AwaitHonestHolders, Step::DemandNoBlame]);
        scenario.at(SECOND * 40, [Step::Settle]);
        scenario
    }

    /// All nodes are on the council, and their lines are narrowed once every member holds the trips.
    pub(super) fn stocked(seats: usize, nodes: usize, epoch: Duration, trips: usize, kbit_s: u64) -> Self {
        let mut scenario = Self { council: nodes, ..Self::calm(seats, vec![(HOME_LINE.0, WIDE_LINE.1); nodes], epoch) };
        scenario.load(trips / 20, 20);
        scenario.at(Duration::ZERO, [Step::AwaitHonestHolders, Step::NarrowNodes(kbit_s)]);
        scenario
    }

    pub(super) fn latecomers(seats: usize, trips: usize, kbit_s: u64) -> Self {
        let mut scenario = Self::stocked(seats, seats, SECOND * 3600, trips, kbit_s);
        let job = |phase| [Step::Phase(phase), Step::Ask(Query::Sixteenths), Step::Settle];
        scenario.at(SECOND * 20, job("calm").into_iter().chain([Step::BeLate]).chain(job("late")));
        scenario
    }

    /// The stall is in the second of three rounds, and the other faults meet the third.
    pub(super) fn pauses(seats: usize, trips: usize, kbit_s: u64, dice: &mut Dice) -> Self {
        let mut scenario = Self::stocked(seats, seats, SECOND * 3600, trips, kbit_s);
        let [one, other] = dice.some(2, seats).try_into().expect("two were asked for");
        let job = |phase, rounds| [Step::Phase(phase), Step::Ask(Query::Sixteenths), Step::AwaitRounds(rounds)];
        let mut time = SECOND * 20;
        scenario.at(time, job("calm", 0).into_iter().chain([Step::Settle]));
        for (phase, delay, member) in [("between", Duration::ZERO, one), ("amid", SECOND * 3 / 4, other)] {
            scenario.at(time, job(phase, 2));
            scenario.at(time + delay, [Step::Pause(member, true)]);
            time += delay + SECOND * 2;
            scenario.at(time, [Step::Pause(member, false), Step::Settle]);
        }
        scenario.at(time, job("stalled", 1).into_iter().chain([Step::StallOnce, Step::Settle]));
        scenario.at(time, job("lost", 2).into_iter().chain([Step::Kill(one), Step::Settle]));
        scenario
    }

    /// The jobs keep the links lagging, which lengthens every timeout.
    pub(super) fn restarted_senders(trips: usize, kbit_s: u64, dice: &mut Dice) -> Self {
        let mut scenario = Self::stocked(4, 7, SECOND * 600, trips, kbit_s);
        let asked = SECOND * 540;
        scenario
            .at(asked, [Step::Phase("jobs"), Step::Ask(Query::TakeRate), Step::Ask(Query::TakeRate), Step::AwaitDraw]);
        let killed = asked + SECOND * 4 + dice.up_to(SECOND * 4);
        scenario.at(killed, [Step::FirstMembers(0..2, Step::Kill)]);
        let handoff = [Step::FirstMembers(0..2, Step::Start), Step::Phase("handoff"), Step::AwaitResharing];
        scenario.at(killed + SECOND * 2, handoff.into_iter().chain([Step::NarrowNodes(WIDE_LINE.1 * 1000)]));
        scenario
    }

    /// The phase "rest" is what is left of the repair after its job.
    pub(super) fn job_amid_repair(seats: usize, trips: usize, kbit_s: u64) -> Self {
        let mut scenario = Self { council: seats, ..Self::stocked(seats, seats + 1, SECOND * 3600, trips, kbit_s) };
        let job = |phase| [Step::Phase(phase), Step::Ask(Query::Medians), Step::Settle];
        scenario.at(SECOND * 20, job("first").into_iter().chain(job("calm")));
        scenario.at(SECOND * 20, [Step::Phase("draw"), Step::Decimate(1), Step::AwaitDraw]);
        scenario.at(SECOND * 30, job("repair").into_iter().chain([Step::Phase("rest"), Step::AwaitResharing]));
        scenario
    }
}
