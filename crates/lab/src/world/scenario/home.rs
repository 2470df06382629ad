//! One committee whose members all have home lines.

use std::time::Duration;

use super::{HOME_LINE, Query, SECOND, Scenario, Step, WIDE_LINE};
use crate::corrupt::Kind;

impl Scenario {
    pub(super) fn uneven_jobs(seats: usize, trips: usize, kbit_s: u64, liar: Option<Kind>) -> Self {
        let mut lines = vec![HOME_LINE; seats];
        lines[1].1 = kbit_s.div_ceil(1000);
        let mut scenario = Self::calm(seats, lines, SECOND * 3600);
        scenario.liars.extend((2..seats).step_by(3).filter_map(|node| Some((node, liar?))));
        scenario.load(trips.div_ceil(250), 250);
        scenario.at(SECOND, [Step::AwaitHonestHolders, Step::Phase("jobs")]);
        (0..4).for_each(|_| scenario.at(SECOND, [Step::Ask(Query::Medians), Step::Settle]));
        scenario
    }

    /// Its lines are narrowed only once the trips are saved.
    fn at_home(committee: usize, trips: usize) -> Self {
        let mut scenario = Self::calm(committee, vec![(HOME_LINE.0, WIDE_LINE.1); committee], SECOND * 3600);
        scenario.load(100, trips / 100);
        scenario.at(SECOND * 10, [Step::NarrowNodes(HOME_LINE.1 * 1000)]);
        scenario
    }

    pub(super) fn large_job(committee: usize, trips: usize) -> Self {
        let mut scenario = Self::at_home(committee, trips);
        scenario.at(SECOND * 10, [Step::Phase("receipts")]);
        (0..5).for_each(|nth| scenario.at(SECOND * (10 + nth), [newcomer(nth), Step::Settle]));
        scenario.at(SECOND * 15, [Step::Phase("job"), Step::Ask(Query::Quartiles), Step::Settle]);
        scenario
    }

    pub(super) fn job_amid_loss(committee: usize, trips: usize) -> Self {
        let (mut scenario, job) = (Self::at_home(committee, trips), || Step::Ask(Query::Quartiles));
        scenario.lines.push(HOME_LINE);
        scenario.at(SECOND * 10, [Step::Start(committee), Step::Phase("calm"), job(), Step::Settle]);
        scenario.at(SECOND * 10, [Step::Phase("loss"), job()]);
        scenario.at(
            SECOND * 12,
            [Step::Decimate(1), Step::AwaitDraw, Step::Settle, Step::Phase("repair"), job(), Step::Settle],
        );
        scenario
    }

    pub(super) fn burst(committee: usize, trips: usize) -> Self {
        const START: Duration = Duration::from_secs(10);
        let mut scenario = Self::at_home(committee, trips);
        scenario.at(START, [Step::Phase("burst"), Step::Ask(Query::Quartiles)]);
        scenario.at(START + SECOND, Query::ALL.into_iter().cycle().take(60).map(Step::Ask));
        (0..30).for_each(|nth| scenario.at(START + SECOND * 2 * nth, [newcomer(nth)]));
        scenario.at(START + SECOND * 60, [Step::Settle]);
        scenario
    }
}

fn newcomer(nth: u32) -> Step {
    Step::Contribute { driver: 1000 + nth as usize, trips: 12, repeats: 0 }
}
