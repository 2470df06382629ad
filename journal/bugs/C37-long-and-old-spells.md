# C37. Trips kept a wrong day if rules 2 had noted it, or if the clocks were wrong for long

**Status:** partly fixed. The rest is part of [C29](C29-wrong-clocks-last.md).

**Found by.** The fix of C29, which left both out. They were shown in the ledger's tests, and not on real nodes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An upload under clocks 40 days ahead kept that day after the upgrade | rules 2 noted no jumps | the switch gives a lone day that is still to come the day before it in the table, in later versions |
| Clocks were a day ahead for three days, and put right. Those trips stayed a day late | the step back did not land in the time that the first jump had skipped | two jumps of 15 hours or more that are otherwise unpaired make a spell, if their lengths cancel to within ten minutes |

**Not chosen.** Making jumps of the old table's steps. A few days without uploads would look like an outage, and in 0, 10, 5, 12 either of the middle days may be the wrong one.

**What failed.** At first any lone day that was out of order was mended. A test of this fix, on real nodes, had slow clocks pass midnight: in 0, 3, 1, 2, 4 the right day 3 became 0.

**Left.** Of rules 2: every wrong day that has come by the switch, and a spell that passed midnight. A mended day is early if days without uploads came before it. A long spell under a wrong time zone stays, since only its first day is known to the quarter.

**Tests.** In the ledger's `dating.rs`: `the_switch_mends_a_lone_day_of_rules_2_that_is_still_to_come_and_none_that_may_be_right`, and the two after it.

**Cost.** Twenty bytes of state for each mended day. Both rules take the likelier of two histories with the same blocks, and misdate right trips in the other:
if an outage happens to be within ten minutes of a step back that nothing else explains, or if the clocks are days slow at the very switch, and fall between the last two days with uploads. That became [C38](C38-wrong-clocks-at-the-switch.md).
