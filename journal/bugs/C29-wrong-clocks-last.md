# C29. Clocks that were wrong for a moment misdated trips, and ended month-long waits, for good

**Status:** fixed for clocks that are put right in time. The rest is open.

**Found by.** Tests that shifted the whole council's clocks, at 49f3c0c.

**How it showed.** An upload under clocks 40 days ahead kept that day in `saved_at`. Clocks 31 days ahead for 40 s gave effect to a lone withdrawal, and refused a job that had been held for a minute.

**Cause.** Each went by the time of one block. Counting f+1 leaders, as musters do, is no help when all their clocks are wrong.

**Fix.** The state notes each jump of the date. What was saved between a jump and the one that undoes it is [dated again](../saved-at.md#correcting-a-day), in later versions.
For a day after a leap of two days or more, no withdrawal's, held job's or postponed job's month ends. A step back that undoes a jump gives those waits their time back.

| Other ways | Why not |
| --- | --- |
| Never count a leap | A real outage would put withdrawals off by its whole length |
| Doubt a leap for one epoch | This was written first. An epoch can be seconds, which is no time to mend a clock in |
| Move each wait's start at the leap | Also written first. The true start was then gone, so twenty days of waiting began again |
| Give time back at every step back | Clocks that fell behind for a moment would put a withdrawal off by a month |

The first draft noted a block's date before an edition that the same block made. A later jump could then have changed that edition's days.

**Left.** Clocks that stay a month ahead for over a day still end those waits. A version that is made under wrong clocks keeps its days, and so do clocks that were slow from the founding. [C37](C37-long-and-old-spells.md) has long spells, and what rules 2 misdated.
A job's charge goes by the days as first noted.

**Read again for rules 4.** Clocks that were ahead from the founding had been given up, since their correction has the same blocks as right clocks that fall behind. But that is so only at first: wrong clocks get noticed.
So a step back of 15 hours or more, to before every noted day, is now [believed](C38-wrong-clocks-at-the-switch.md) once a trip has been saved two dates later. If the clocks were slow after all, the jump that puts them right undoes it.
Nothing untried was found for the rest. A month's leap that stands for a day has the blocks of an outage, and waiting longer for one only moves the limit, at every real outage's cost. The draws' beacon is the council's own, so it has no time to offer.

**Tried again for rules 5.** Answers on a version that was made under wrong clocks are now [marked](C38-wrong-clocks-at-the-switch.md) once those are put right.
Never counting a leap was tried. Clocks that stay a month ahead then ended no wait too soon. But five tests of waits that must end failed, among them that of a month's outage.
No rule can serve both, since their blocks are the same until the wait must end or not. So one of two promises gives way: that a lone withdrawal waits a month, or that it waits no longer.
It stays as it was, since volunteers who leave a quorum's clocks a month wrong for a day seem rarer than outages.

**Tests.** The ledger's `dating.rs`, which also has expected failures for what is left, and the case `clocks_put_right` on real nodes.

**Cost.** 24 bytes of state for each jump or long outage. After an outage of two days, a wait that has run out lasts one more day.
