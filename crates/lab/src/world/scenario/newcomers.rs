//! Nodes that are there, and might be taken for absent.

use std::time::Duration;

use super::{HOME_LINE, SECOND, Scenario, Step};

const FOUNDERS: usize = 6;

impl Scenario {
    /// One contact gets to the log within a grace period, and two in a row do not.
    pub(super) fn late_newcomer() -> Self {
        let calm = Self::calm(4, vec![HOME_LINE; FOUNDERS + 1], SECOND * 3600);
        let mut scenario = Self { founding_nodes: FOUNDERS, ..calm };
        scenario.load(2, 5);
        scenario.at(SECOND * 10, [Step::DelayContacts(SECOND * 17), Step::Decimate(1), Step::Start(FOUNDERS)]);
        scenario.at(SECOND * 10, [Step::AwaitAbsences, Step::CheckAttendance, Step::DelayContacts(Duration::ZERO)]);
        scenario
    }

    /// The registration opens at once, when every node's proof of its reach has just expired.
    pub(super) fn leaping_clocks() -> Self {
        let mut scenario = Self::calm(4, vec![HOME_LINE; FOUNDERS], SECOND * 3600);
        let leap = [Step::Decimate(1), Step::SetAllClocksAhead(SECOND * 7200)];
        scenario.at(SECOND, leap.into_iter().chain([Step::AwaitAbsences, Step::CheckAttendance]));
        scenario
    }
}
