# Where a job's time goes on one committee

## How it is measured

Each role of each node logs a line when a phase of a round ends (`jobs/src/stopwatch.rs`), and `ledgerline-lab bench phases` sums those up. A node is *computing* while any step of a job runs or waits for a core,
*on disk* for those steps' calls to it, *sending* while no step runs and some job's frame has yet to leave, and else *waiting*. What it waits for follows from the phase.

| Option | Why not |
| --- | --- |
| the kernel's counters alone | CPU time and bytes overlap, so they do not add up to a wait, and say nothing of the rest. They are logged beside the four parts |
| sampling each node's state | a timer in every node, and another course for every simulated run |
| an account for each job | jobs share the core and the line, so a job that waits for either would seem to wait for its peers |

It takes two short locks for each frame and each step, and some 15 lines of log a round. Bytes that the kernel has taken count as waiting, so a line that TCP holds back looks idle.
For single steps, `LEDGERLINE_LOG=ledgerline_tasks=trace` logs every message with its step and its size.

## The hops

That trace, of a median from the last answer among seven members with 150,000 trips in 512 cities:

| Part | Hops | Seconds | Of which bytes and CPU, about |
| --- | --- | --- | --- |
| the client connects, and asks; later it fetches the answer | 11 | 0.35 | |
| the log begins the job, and members plan it | 5 | 0.45 | 0.3 |
| the rows outside the summary: roll call, four layers, proof | 14 | 1.35 | 0.9 |
| the transfer, with the log's opening beside it | 8 | 0.65 | 0.4 |
| the home: roll call, and the test for ten drivers beside the first go | 22 | 2.1 | 1.4 |
| two more goes | 18 | 0.7 | 0.1 |
| the vote, and the log | 7 | 0.2 | |
| all | 85 | 5.8 | 3.1 |

So half of the wait is hops, and the steps that send much took two to three times as long as their bytes need.

## What each change gained

These are single runs of that committee, on four cores of a busy machine.

| Change | By itself |
| --- | --- |
| [Windows that heed only a standing queue](standing-queues.md), and a job's that starts larger | that median: 5.7 to 5.9 s became 5.1. Bare endpoints among 22 fill 61% of a link in single steps of 30 kB, for 57, and 82% in bulk, for 78. The p99 of urgent frames beside that bulk rose from 80 ms to 95 |
| A round's chunks hurry if they are few: a layer of up to 3,072 products takes one step, for two | the median driver's first round: 6.1 s became 4.5, and the job 13.9 became 12.1. A median and a regression gained nothing |
| The home's shelves are refilled before the chunks' bays | not timed alone. With the windows, a median 13 s after another took 5.1 s, for 9.4 |
| A refill goes on when a job is asked for, and one that is given up stops at once | not timed alone |

The last was found when the first three still left a shelf empty after 15 s. A refill was named after the count of the log's records, so it began anew when a job was asked for, and again when that ended.
Those that had been given up lingered for as long as their links lagged, which they themselves saw to. The trace showed three at once. Bays lingered so beside the next job,
which probably explains [the regressions that sent 9 to 16 MB](reference-runs.md#rules-4-against-rules-3-at-a-fifth-of-the-reference).

Two more came of [the run at full size](full-size-on-home-links.md), and were measured only there, together.

- **The last answer is kept up to 24 kB, for 8.** A median under churn took 10.6 and 11.5 s, for 15 to 26.
- **A job waits out a member's silence for half its own age, up to 3 s.** A pause of a second used to end every chunk with that member in its crew. The coordinator's probe expired first, so the others took the retry
  for a liar's work, and fell back to ordinary attempts. Now a silent member is no reason to. Of 32 partitions 15 to 17 still fell back, for 17 to 29, and the windowed median took 191 s for 300, once each.
  A member that is really gone, with its link still open, costs an older job up to 2 s more.

## What stands in the way

- **Standard questions: hops.** The 85 above are 2.6 s, and the tree adds 8. All that we found to cut is below, and comes to about a dozen.
- **Restocking masks.** [Among 22](reference-runs.md#the-same-at-200000-trips-with-windows) it still takes over 12 s, and a median that comes sooner takes 7.8 s. The gain among seven did not carry over.
- **Scans at full size: the fall-back.** Partitions that kept to crew-only attempts summed the windowed median in 52 s, and the job took 191. What still sets it off was not traced. By the code, any member that misses
  a chunk's result does, and a later round's ordinary attempt cannot use what only a crew has kept, so it works the earlier rounds out again. Falling back for one round only, or keeping those columns for all, is the next thing to try.
- **The median driver: reading its figures,** which takes 11 to 15 s a round at full size, over half of that on the core and the disk.
- Packed sharing in flight was not tried. It would lower the limit, and at full size scans are seven times that.

## Tried, and dropped

| Trial | Result |
| --- | --- |
| no windows for jobs at all, with the next line | 5.07 s. The first steps were 0.5 s quicker, and then one member lost 0.7 s, as after a loss at its downlink |
| `tcp_slow_start_after_idle=0` | 5.71 s for 5.87, which is within the noise. It takes root too |

## Weighed, and not built

All of these are calculated.

| Idea | Gain | Why not |
| --- | --- | --- |
| the last two goes in one | 9 hops, less 0.25 s of bytes | it more than doubles the masks |
| a masked opening before its proof | 2 hops, three times in a division, and none at the home | "nothing is opened before its proof" would have an exception |
| no transfer where the home is the only partition | 0.2 to 0.5 s a round | it helps the benchmark, and no pool that has split |
| the determinant by a three-term recurrence | half its products | it has twice the layers |
| a shared round of folding before the home's longest proof | 35 ms of CPU among 22 | that is just its hop |
