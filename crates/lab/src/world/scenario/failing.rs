//! Scenarios in which reads, writes and syncs fail. They harm no file, so nothing may be lost even if they strike every node.

use std::time::Duration;

use ledgerline_disk::faults::Call;

use super::{Dice, HOME_LINE, SECOND, Scenario, Step, WIDE_LINE};
use crate::world::failures::Failure;
use crate::world::query::Query;

/// What the paths of the failing calls have in them. The first is in all.
const PARTS: [&str; 8] = ["", "/data", "/log", "history-", "/seats", "shares/", "key", ".staged"];

impl Scenario {
    /// Three spells, each amid contributions and a job, and perhaps at a restart or a top-up. Short epochs add handoffs.
    pub(super) fn failing_disks(dice: &mut Dice) -> Self {
        let nodes = dice.pick(&[4, 4, 6]);
        let lines = vec![dice.pick(&[WIDE_LINE, HOME_LINE]); nodes];
        let mut scenario = Self::calm(4, lines, SECOND * dice.pick(&[20, 45, 3600]));
        scenario.load(4, 5);
        let mut start = Duration::ZERO;
        for _ in 0..3 {
            start += dice.up_to(SECOND * 10);
            let at_stake = match dice.below(3) {
                0 => {
                    scenario.at(start, (0..nodes).map(Step::Kill));
                    "shares/key"
                }
                1 => {
                    scenario.at(start, [Step::AwaitHonestHolders, Step::Restore(nodes - 1)]);
                    ".staged"
                }
                _ => "history-",
            };
            start = scenario.spell(start, at_stake, dice);
        }
        scenario
    }

    /// One spell, which begins at the very block that splits a partition.
    pub(super) fn failing_split(dice: &mut Dice) -> Self {
        const NODES: usize = 10;
        let mut scenario = Self { founding_nodes: 6, ..Self::calm(4, vec![HOME_LINE; NODES], SECOND * 20) };
        scenario.load(8, 5);
        scenario.at(Duration::ZERO, (0..NODES).map(Step::Start).chain([Step::AwaitSplittingBlock]));
        scenario.spell(Duration::ZERO, "shares/", dice);
        scenario
    }

    /// Calls fail at one node or at all, once or for a while. Then every node loses power, and with it whatever it had only in
    /// memory. Returns when that is.
    fn spell(&mut self, start: Duration, at_stake: &'static str, dice: &mut Dice) -> Duration {
        let nodes = self.lines.len();
        let (count, failure) = (dice.pick(&[1, nodes, nodes, nodes]), failure(at_stake, dice));
        self.at(start, dice.some(count, nodes).into_iter().map(|node| Step::Fail(node, failure)));
        self.at(start, (0..nodes).map(Step::Start));
        let length = SECOND * dice.pick(&[2, 8, 40]);
        for _ in 0..3 {
            self.at(start + dice.up_to(length), [Step::Contribute { driver: dice.below(8), trips: 3, repeats: 0 }]);
        }
        self.at(start + dice.up_to(length), [Step::Ask(Query::Totals)]);
        self.at(start + length, [Step::EndFailures]);
        let end = start + length + SECOND * dice.pick(&[0, 2, 15]);
        self.at(end, (0..nodes).map(Step::CutPower).chain((0..nodes).map(Step::Start)));
        self.at(end, [Step::Ask(Query::Totals), Step::Settle]);
        end
    }
}

/// One in three is of the reads of the files `at_stake`, which chance alone would seldom hit at the right moment.
fn failure(at_stake: &'static str, dice: &mut Dice) -> Failure {
    use Call::{Open, Read, Remove, Rename, Sync, Write};
    let times = dice.pick(&[1, 3, usize::MAX, usize::MAX]);
    if dice.below(3) == 0 {
        return Failure { call: Some(Read), part: at_stake, errno: libc::EIO, after: dice.below(3), times };
    }
    let call = [Open, Read, Read, Read, Write, Sync, Sync, Rename, Remove].get(dice.below(10)).copied();
    let other = match call {
        Some(Open) => dice.pick(&[libc::EMFILE, libc::EACCES]),
        Some(Read) | None => libc::ENOMEM,
        Some(Write | Sync | Rename) => libc::ENOSPC,
        Some(Remove) => libc::EROFS,
    };
    Failure {
        call,
        part: dice.pick(&PARTS),
        errno: dice.pick(&[libc::EIO, libc::EIO, other]),
        after: dice.pick(&[0, 1]) * dice.below(20),
        times,
    }
}
