# K80. A repair that erased trips lost the summary

**Status:** partly fixed

**Found by.** Reading every way to lose a summary. A committee of 22 is repaired about as often as a summary takes to make, so it might never have a whole one.

| Cause | Fix |
| --- | --- |
| The update that subtracts erased trips paused whenever a job ran | it goes on beside jobs |
| That update also added rows, or finished a generation that was adding them, and so could outlast the handoff | it only subtracts |
| A generation whose first pages a handoff had left behind was finished all the same, and replaced the sound one | it is begun again |

The last two hold in the log from rules 3 on.

**What is left.** With no holder to spare, Seat does not wait for the subtraction. Nor does a Release wait for the summary, once the new committee has itself been drawn again.
Either wait would put off a repair or an erasure for the sake of speed, so neither was built.

**Test.** The simulator's `summary-churn`, with seven seats, and with four in `open_bugs`. Two tests are in the ledger's `derived/summaries.rs`.

**Cost.** Jobs share their links with the subtraction during such a handoff.
