//! Small questions on home lines, whose waits are all for other members. Nobody lies.

use std::time::Duration;

use super::{Ailment, Dice, HOME_LINE, Query, SECOND, Scenario, Step, WIDE_LINE};

const MEDIANS: [Step; 2] = [Step::Ask(Query::Medians), Step::Settle];
const TOTALS: [Step; 2] = [Step::Ask(Query::Totals), Step::Settle];

impl Scenario {
    /// The seed's last digit picks what the jobs meet. Most cases have a phase "calm" to compare with.
    pub(super) fn everyday(seats: usize, trips: usize, seed: u64, dice: &mut Dice) -> Self {
        match seed % 10 {
            0 => Self::summarised(seats, trips).amid_restarts(1, dice),
            1 => Self::stock_amid_jobs(seats, trips),
            2 => Self::job_behind_top_up(seats, trips),
            3 => Self::jobs_beside_a_lacker(seats, trips),
            4 => Self::tree(seats),
            5 => Self::everyday_pool(seats, seats, (8, trips)).amid_restarts(seats / 3, dice),
            _ => Self::thin_committee(seats, trips, dice),
        }
    }

    fn everyday_pool(seats: usize, nodes: usize, (drivers, trips): (usize, usize)) -> Self {
        let mut scenario = Self::calm(seats, vec![(HOME_LINE.0, WIDE_LINE.1); nodes], SECOND * 36_000);
        scenario.load(drivers, trips / drivers);
        scenario.next(SECOND, [Step::AwaitHonestHolders, Step::NarrowNodes(HOME_LINE.1 * 1000)]);
        scenario
    }

    /// Each further median is read from the summary, near the last, in one round.
    fn summarised(seats: usize, trips: usize) -> Self {
        let mut scenario = Self { partition_rows: 3 * trips as u64, ..Self::everyday_pool(seats, seats, (8, trips)) };
        scenario.next(Duration::ZERO, [Step::CheckSummary].into_iter().chain(MEDIANS));
        scenario
    }

    /// Just before each median so many members are restarted, and so lose their masks.
    fn amid_restarts(mut self, count: usize, dice: &mut Dice) -> Self {
        let restart = |node| [Step::Kill(node), Step::Start(node)];
        for (phase, count, jobs) in [("calm", 0, 3), ("restarts", count, 7)] {
            self.next(SECOND, [Step::Phase(phase)]);
            for _ in 0..jobs {
                self.next(SECOND * 10, dice.some(count, self.committee).into_iter().flat_map(restart));
                self.next(SECOND * 3 / 2, MEDIANS);
            }
        }
        self
    }

    /// A median spends the stock. For a while jobs then end more often than masks can be made.
    fn stock_amid_jobs(seats: usize, trips: usize) -> Self {
        let mut scenario = Self::everyday_pool(seats, seats, (8, trips));
        scenario.next(SECOND * 10, MEDIANS);
        scenario.next(Duration::ZERO, [Step::Phase("unbroken"), Step::NarrowNodes(2000)]);
        (0..40).for_each(|_| scenario.next(SECOND * 7 / 10, [Step::Ask(Query::Totals)]));
        scenario.next(Duration::ZERO, [Step::Phase("after")]);
        scenario
    }

    /// t members miss a batch, and t of its holders vanish as they come back. The job needs all who are left.
    fn job_behind_top_up(seats: usize, trips: usize) -> Self {
        let (mut scenario, t) = (Self::everyday_pool(seats, seats, (8, trips)), seats / 3);
        let pause = |is_paused| (0..t).map(move |node| Step::Pause(node, is_paused));
        scenario.next(SECOND * 5, [Step::Phase("calm")].into_iter().chain(TOTALS));
        scenario.next(SECOND, [Step::Phase("lacking")].into_iter().chain(pause(true)));
        scenario.next(SECOND * 5, [newcomer(0), Step::Settle]);
        scenario.next(SECOND, (seats - t..seats).map(Step::Vanish).chain(pause(false)));
        scenario.next(Duration::ZERO, [Step::Ask(Query::Totals), Step::AwaitHolders(0..t)]);
        scenario.next(Duration::ZERO, [Step::Phase("topped up"), Step::Settle, Step::Phase("after")]);
        scenario
    }

    /// One member answers, but has no room for the newest batch. Each job's chunk has another member first in turn.
    fn jobs_beside_a_lacker(seats: usize, trips: usize) -> Self {
        let mut scenario = Self::everyday_pool(seats, seats, (8, trips));
        scenario.next(SECOND * 5, [Step::Phase("calm")].into_iter().chain(TOTALS));
        scenario.next(SECOND, [Step::Phase("lacking"), Step::Fill(vec![seats - 1]), newcomer(0), Step::Settle]);
        (0..2 * seats).for_each(|_| scenario.next(SECOND, TOTALS));
        scenario.next(Duration::ZERO, [Step::Phase("after"), Step::Fill(Vec::new())]);
        scenario
    }

    /// Totals go up two levels. Then one member of each committee loses a third of its time, which only its fellows know. Then the log is late.
    fn tree(seats: usize) -> Self {
        let nodes = 11 * seats;
        let mut scenario = Self::everyday_pool(seats, nodes, (80, 320));
        // They are of one member group.
        let afflict = |ailment| Vec::from_iter((0..nodes).step_by(seats).map(|node| Step::Afflict(node, ailment)));
        let late = [afflict(None), vec![Step::DelayBlocks(1, 2)]].concat();
        for (phase, steps) in
            [("calm", Vec::new()), ("slow", afflict(Some(Ailment::Pausing(300, 600)))), ("late log", late)]
        {
            scenario.next(Duration::ZERO, [Step::Phase(phase)].into_iter().chain(steps));
            (0..6).for_each(|nth| scenario.next(SECOND * if nth == 0 { 10 } else { 1 }, TOTALS));
        }
        scenario
    }

    /// A committee has two members more than a quorum left. For a minute it saves a partition's uploads, and four of them keep pausing.
    fn thin_committee(seats: usize, trips: usize, dice: &mut Dice) -> Self {
        const SPAN: u32 = 60;
        let (mut scenario, start) = (Self::everyday_pool(seats, seats, (8, trips)), SECOND * 10);
        let left = seats.min(2 * (seats / 3) + 3);
        scenario.next(Duration::ZERO, (left..seats).map(Step::Vanish).chain([Step::AwaitAbsences]));
        scenario.at(start, [Step::Phase("jobs")]);
        (0..SPAN * 10 / 23).for_each(|nth| scenario.at(start + dice.up_to(SECOND * SPAN), [newcomer(nth as usize)]));
        for node in left - 4..left {
            let mut time = dice.up_to(SECOND * 10);
            while time < SECOND * SPAN {
                scenario.at(start + time, [Step::Pause(node, true)]);
                time += SECOND + dice.up_to(SECOND * 2);
                scenario.at(start + time, [Step::Pause(node, false)]);
                time += SECOND * 2 + dice.up_to(SECOND * 12);
            }
        }
        (1..SPAN / 6).for_each(|nth| scenario.at(start + SECOND * 6 * nth, [Step::Ask(Query::Totals)]));
        scenario.at(start + SECOND * (SPAN + 3), [Step::Settle, Step::Phase("after")]);
        scenario
    }
}

fn newcomer(nth: usize) -> Step {
    Step::Contribute { driver: 1000 + nth, trips: 40, repeats: 0 }
}
