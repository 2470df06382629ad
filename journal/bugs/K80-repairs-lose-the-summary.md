# K80. A repair that erased trips lost the summary

**Status:** fixed

**Found by.** Reading every way to lose a summary. A committee of 22 is repaired about as often as a summary takes to make, so it might never have a whole one.

| Cause | Fix |
| --- | --- |
| The update that subtracts erased trips paused whenever a job ran | it goes on beside jobs |
| That update also added rows, or finished a generation that was adding them, and so could outlast the handoff | it only subtracts |
| A generation whose first pages a handoff had left behind was finished all the same, and replaced the sound one | it is begun again |

The last two hold in the log from rules 3 on.

**What was left.** With no holder to spare, Seat did not wait for the subtraction. Nor did a Release wait for the summary, once the new committee had itself been drawn again.
Both came of subtracting during the handoff. From rules 4 on [a draw erases only what has been subtracted](../standing-summaries.md), so there is no race, and the summary travels first.

**Test.** The simulator's `summary-churn`, with seven seats and with four. More are in the ledger's `derived/summaries.rs`.

**Cost.** A withdrawal that takes effect just before a draw is erased by the next.
