//! Uploads beside members that pause or restart.

use std::time::Duration;

use super::{Dice, HOME_LINE, SECOND, Scenario, Step, WIDE_LINE};

/// The mean time between uploads to one partition at full size, and their trips.
const UPLOAD_GAP: Duration = Duration::from_millis(2300);
const TRIPS_EACH: usize = 20;

impl Scenario {
    /// With t members down, t+1 restart amid the test. So t remember how far it had got, and the rest are no quorum.
    pub(super) fn restarts_amid_upload(seats: usize, trips: usize) -> Self {
        let mut scenario = Self::calm(seats, vec![(HOME_LINE.0, WIDE_LINE.1); seats], SECOND * 3600);
        let t = seats / 3;
        let (restarted, down) = (t..seats - t, seats - t..seats);
        scenario.at(SECOND, down.map(Step::Kill));
        scenario.at(SECOND * 2, [Step::Contribute { driver: 0, trips, repeats: 0 }, Step::AwaitTasks(4)]);
        scenario.at(SECOND * 2, restarted.flat_map(|node| [Step::Kill(node), Step::Start(node)]));
        scenario.at(SECOND * 2, [Step::Settle]);
        scenario
    }

    /// The pauses last up to 6 s, and take a third of each such member's time. In the end t members are silent for good.
    pub(super) fn receipts_beside_pauses(seats: usize, dice: &mut Dice) -> Self {
        const SPAN: Duration = Duration::from_secs(240);
        const LONGEST: Duration = Duration::from_secs(6);
        let (mut scenario, mut drivers) = (Self::calm(seats, vec![HOME_LINE; seats], SECOND * 3600), 0..);
        let (calm, pauses, silence) = (SECOND..SPAN / 4, SPAN / 4..SPAN * 5 / 4, SPAN * 6 / 4..SPAN * 7 / 4);
        scenario.at(silence.start - SPAN / 8, (seats - seats / 3..seats).map(|member| Step::Pause(member, true)));
        for member in dice.some(2.min(seats / 3), seats) {
            let mut time = pauses.start;
            while time < pauses.end {
                let pause = dice.up_to(LONGEST);
                scenario.at(time, [Step::Pause(member, true)]);
                scenario.at(time + pause, [Step::Pause(member, false)]);
                time += pause + dice.up_to(LONGEST * 2);
            }
        }
        for (phase, span) in [("calm", calm), ("pauses", pauses), ("silence", silence)] {
            scenario.at(span.start, [Step::Phase(phase)]);
            for driver in drivers.by_ref().take((span.end - span.start).div_duration_f64(UPLOAD_GAP) as usize) {
                let upload = Step::Contribute { driver, trips: TRIPS_EACH, repeats: 0 };
                scenario.at(span.start + dice.up_to(span.end - span.start), [upload]);
            }
        }
        scenario
    }
}
