//! Repairs of large batches that ordinary faults disturb. Nobody lies, unless that is asked for.

use std::ops::Range;
use std::time::Duration;

use super::{HOME_LINE, SECOND, Scenario, Step, WIDE_LINE};
use crate::corrupt::Kind;

/// The trips of one batch, which takes two parts.
const TRIPS_EACH: usize = 2000;
/// The holder that is paused or restarted. The nodes after it are those that lose their shares.
const HOLDER: usize = 3;
const PAUSE: Duration = Duration::from_secs(15);

/// What a repair meets.
#[derive(Clone, Copy)]
enum Fault {
    /// A holder is paused until the first parts have set out.
    EarlyPause,
    /// It is paused once they have.
    Pause,
    Restart,
    /// After an early pause, three members vanish, 7 s apart.
    Deaths,
    /// The repair is a rescue, and a holder restarts.
    RestartInRescue,
    /// Members are paused by turns, each for 2 to 10 s.
    Pauses,
    /// The member that lacks the batches cannot reach one holder, though all the others can.
    BrokenLink,
    /// A holder answers, and can write nothing. That looks like a liar who takes no part.
    FullDisk,
    /// Just 2t+1 hold the batches, and two of them lose their link once the first parts have set out.
    HoldersApart,
    /// A holder is paused for longer than any wait for it.
    LongPause,
    /// Two members lack the batches, and three others vanish as for [`Deaths`](Self::Deaths).
    DeathsWithRivals,
}

const FAULTS: [Fault; 11] = {
    use Fault::*;
    [
        EarlyPause,
        Pause,
        Restart,
        Deaths,
        RestartInRescue,
        Pauses,
        BrokenLink,
        FullDisk,
        HoldersApart,
        LongPause,
        DeathsWithRivals,
    ]
};

impl Scenario {
    /// The seed picks the fault. Each phase lasts until all who are left hold everything.
    pub(super) fn disturbed_repair(liar: Option<Kind>, seats: usize, trips: usize, kbit_s: u64, seed: u64) -> Self {
        let (mut scenario, fault) =
            (Self::with_large_batches(seats, trips, 0..0), FAULTS[seed as usize % FAULTS.len()]);
        scenario.liars.extend(liar.map(|kind| (seats - 1, kind)));
        let honest = seats - scenario.liars.len();
        let lacking = match fault {
            Fault::RestartInRescue => seats / 3 + 1,
            Fault::HoldersApart => seats / 3,
            Fault::DeathsWithRivals => 2,
            _ => 1,
        };
        let lose = || lose_shares(HOLDER + 1..HOLDER + 1 + lacking);
        let (under_way, topped_up) = (Step::AwaitTasks(2), Step::AwaitHolders(0..honest));
        scenario.next(Duration::ZERO, [Step::AwaitHonestHolders].into_iter().chain(home_lines(kbit_s)));
        scenario.next(SECOND * 5, [Step::Phase("calm")].into_iter().chain(lose()));
        scenario.next(Duration::ZERO, [under_way.clone(), topped_up.clone(), Step::Phase("between")]);

        let is_early = matches!(fault, Fault::EarlyPause | Fault::Deaths | Fault::DeathsWithRivals);
        scenario.next(SECOND * 10, [Step::Phase("disturbed"), Step::Pause(HOLDER, is_early)]);
        let lasting = match fault {
            Fault::BrokenLink => Some(Step::Sever(HOLDER, HOLDER + 1)),
            Fault::FullDisk => Some(Step::Fill(vec![HOLDER])),
            _ => None,
        };
        scenario.next(Duration::ZERO, lasting.into_iter().chain(lose()).chain([under_way]));
        scenario.next(SECOND, [Step::Pause(HOLDER, matches!(fault, Fault::Pause | Fault::LongPause))]);
        match fault {
            Fault::EarlyPause | Fault::BrokenLink | Fault::FullDisk => {}
            Fault::Pause => scenario.next(PAUSE, [Step::Pause(HOLDER, false)]),
            Fault::LongPause => scenario.next(PAUSE * 3, [Step::Pause(HOLDER, false)]),
            Fault::HoldersApart => scenario.next(Duration::ZERO, [Step::Sever(HOLDER, seats - 1)]),
            Fault::Restart | Fault::RestartInRescue => {
                scenario.next(Duration::ZERO, [Step::Kill(HOLDER)]);
                scenario.next(SECOND, [Step::Start(HOLDER)]);
            }
            Fault::Deaths | Fault::DeathsWithRivals => {
                for (node, wait) in (seats - 3..seats).zip([2, 7, 7]) {
                    scenario.next(SECOND * wait, [Step::Vanish(node)]);
                }
            }
            Fault::Pauses => {
                for (node, seconds) in (HOLDER + 2..seats).zip([2, 10, 4, 8, 6]) {
                    scenario.next(Duration::ZERO, [Step::Pause(node, true)]);
                    scenario.next(SECOND * seconds, [Step::Pause(node, false)]);
                }
            }
        }
        let left = match fault {
            Fault::Deaths | Fault::DeathsWithRivals => 0..seats - 3,
            Fault::FullDisk => HOLDER + 1..honest,
            _ => 0..honest,
        };
        scenario.next(Duration::ZERO, [Step::AwaitHolders(left), Step::Phase("after")]);
        scenario.next(Duration::ZERO, [Step::Fill(Vec::new()), Step::NarrowNodes(1_000_000)]);
        scenario
    }

    /// No more than t are away at once, or lose their shares within a minute.
    pub(super) fn loss_behind_top_up(seats: usize, trips: usize, kbit_s: u64) -> Self {
        let t = seats / 3;
        let (late, half) = (seats - t..seats, (t + 1).div_ceil(2));
        let [first, second] = [1, 1 + half].map(|after| HOLDER + after..HOLDER + after + half);
        let mut scenario = Self::with_large_batches(seats, trips, late.clone());
        scenario.next(SECOND * 5, home_lines(kbit_s));
        scenario.next(SECOND * 5, late.map(Step::Start).chain([Step::Phase("top-up"), Step::Pause(HOLDER, true)]));
        scenario.next(Duration::ZERO, lose_shares(first));
        scenario.next(PAUSE, [Step::Pause(HOLDER, false)]);
        scenario.next(SECOND * 70 - PAUSE, lose_shares(second));
        scenario.next(SECOND * 10, [Step::NarrowNodes(1_000_000)]);
        scenario
    }

    /// One committee of all the nodes, on wide lines. Some are down while it saves the trips.
    fn with_large_batches(seats: usize, trips: usize, down: Range<usize>) -> Self {
        let mut scenario = Self::calm(seats, vec![(HOME_LINE.0, WIDE_LINE.1); seats], SECOND * 3600);
        let contribute = |driver| [Step::Contribute { driver, trips: TRIPS_EACH, repeats: 0 }, Step::Settle];
        scenario.at(SECOND, down.map(Step::Kill).chain((0..trips.div_ceil(TRIPS_EACH)).flat_map(contribute)));
        scenario
    }

    /// Takes some steps so long after the last.
    pub(super) fn next(&mut self, wait: Duration, steps: impl IntoIterator<Item = Step>) {
        self.at(self.steps.last().map_or(wait, |last| last.0 + wait), steps);
    }
}

fn lose_shares(nodes: Range<usize>) -> impl Iterator<Item = Step> {
    nodes.flat_map(|node| [Step::LoseSaved(node), Step::Start(node)])
}

/// Two members have a third of what the others have.
fn home_lines(kbit_s: u64) -> [Step; 2] {
    [Step::NarrowNodes(kbit_s), Step::Narrow(1..HOLDER, kbit_s / 3)]
}
