# The long checks of the third release

The aim was one commit that passes all of `make check` ([K66](bugs/K66-unrun-checks.md)). **It was missed.** Five parts failed, and ten cores for 70 minutes were too few for the rest.
[docs/reliability.md](../docs/contributing/reliability.md) lists those that were not run. The table that it had before is in [earlier-checks.md](earlier-checks.md#every-part-of-make-check).

Each ran once, on 3c62f0e6 with seed 1, and with the nodes' folders in memory. `planted` and `privacy` had the dev profile, and the rest a release build. The checker needed no change.
Up to eight parts ran at once, beside builds, and the cores were saturated until the last few minutes. The load is the highest of the whole machine, which has 32 cores.

| Part | Seconds | Load | Result |
| --- | --- | --- | --- |
| `plug` | 182 | 540 | passed |
| `power` | 285 | 649 | passed |
| `power-epochs` | 388 | 649 | passed |
| `aimed-decrees` | 304 | 649 | passed |
| `ordeal-decrees` | 464 | 649 | passed |
| `history` | 734 | 649 | passed |
| `cases` | 758 | 649 | passed |
| `new-disks` | 103 | 316 | passed |
| `councils` | 565 | 616 | passed |
| `full-disks` | 162 | 385 | passed |
| `ordeal-disks` | 476 | 385 | passed |
| `editions` | 581 | 385 | passed |
| `clocks` | 176 | 318 | **failed** |
| `old-disks` | 205 | 308 | passed |
| `rot-council` | 127 | 308 | passed |
| `strand` | 182 | 371 | passed |
| `ordeal` | 581 | 389 | passed |
| `withdrawals` | 1526 | 616 | **failed** |
| `wide` | 266 | 406 | passed |
| `exports` | 525 | 406 | passed |
| `web` | 216 | 310 | passed |
| `failing-disks` | 2396 | 649 | passed |
| `answers-4` | 669 | 345 | passed |
| `ordeal-mixed` | 497 | 255 | **failed** |
| `ordeal-narrow` | 577 | 295 | passed |
| `liars-1` | 750 | 345 | **failed** |
| `liars-2` | 615 | 376 | passed |
| `narrow` | 344 | 449 | passed |
| `soak-4` | 789 | 449 | passed |
| `cities` | 979 | 449 | **failed** |
| `privacy` | 260 | 329 | passed |
| `liars-3` | 1052 | 449 | passed |
| `memory` | 109 | 177 | passed |
| `prying` | 2553 | 449 | passed |
| `planted`, in the simulator | 302 | 234 | passed |
| `planted`, on real nodes | 1236 | 449 | passed |
| `epochs-4` | 449 | 234 | passed |
| `cuts-4` | 463 | 234 | passed |
| `churn` | 452 | 234 | passed |

## The failures

All five broke progress alone. That `cities`, `withdrawals` and `ordeal-mixed` would pass on idle cores is a guess: none was run again.

- **`clocks`.** A running job was refused when the council's clocks went a day ahead: [C36](bugs/C36-jobs-ended-by-a-jump.md). The part passed on a dev build of the fix, 074f2aaa.
- **`cities`.** A median by city did seven rounds in 18 s, and needed 188 s for the next five. After each handoff the new home concludes all earlier rounds again, one by one, and by the tenth that filled most of a tenure.
  It ended later, with the right answer. This is K20, though each round alone fits an epoch. Handing over the home's last conclusion might end it, and was not tried.
- **`withdrawals`.** The same, for three quantiles that had got through eleven rounds in eleven minutes. The 31 jobs that were then open were not judged.
- **`ordeal-mixed`.** Beside a `tyrant`, open jobs rose from 18 to 30. One census timed out after 60 s, the next took 52 s, and the median had 33 s left. Rounds ended in every minute. This is [Q1](bugs/Q1-queues-outlast-the-bound.md).
- **`liars-1`.** Eight of the ten nodes had been named, so each committee had two, and repeats got no receipt. This is the known issue P17, [as before](long-checks.md), and no matter of load.
  One upload's fate stayed unknown, so no answer after the first 38 s was judged. More nodes would avoid it, but that changes a fault test's workload, and was not done.

## What went wrong in the running

At first the queue counted niced threads as idle. Nodes do their jobs on such threads, so it started eight parts on cores that were already full.
A part takes one or two cores. A soak's crowd does not wait for slow nodes, so on starved ones it builds a backlog, which the run must then collect.

## A second try

These ran once each on 78276ff1, with seed 1, a release build and the nodes' folders on disk. Two or three shared twelve cores, at times with builds and other tests, and those were over 90% busy on average in every run.
`slow` had the dev profile, and ran its networks three at a time. There was no room for `storm`, `cities` or `withdrawals`. No run lost a trip, gave a wrong answer or named an honest node.

| Part | Seconds | Result |
| --- | --- | --- |
| `answers-13` | 440 | passed |
| `large` | 985 | passed |
| `liars-epochs` | 345 | passed |
| `kings` | 420 | passed |
| `two-lies` | 355 | passed |
| `queue` | 240 | passed |
| `epochs-13` | 630 | passed |
| `slow` | 1485 | passed |
| `liars-1` | 345 | passed, though nothing had been mended. It also passed on 71add554, whose checker adds nodes |
| `soak-13` | 1020 | **failed** |
| `cuts-13` | 1160 | **failed** |
| `liars-crashes` | 2470 | **failed** |
| `soak-22` | 1070 | **failed** |
| `ordeal-mixed` | 490 | **failed** |

- **`soak-13` and `cuts-13`.** A census was queued for 184 s and then took 9. In the other a quantile never began, while 39 rounds of other jobs ended. Both are [Q1](bugs/Q1-queues-outlast-the-bound.md).
- **`liars-crashes`.** 19 and then 14 of 30 nodes restarted while five jobs ran, two of them beyond their ninth round. A home orders the totals of all logged rounds without waiting, so one node began 51 rounds in a second.
  No round ended for five minutes, and the long jobs got their next after ten. Nearly every errand of the handoffs failed meanwhile. That the rounds starved those is inferred from the timing.
- **`soak-22`.** Seven members were away, and seven had their disks rotted just after. Twenty leaders' rescues ran out of time within 24 s, and the first succeeded after 128 s. A later look found all 22 holders. Why so many led at once was not traced.
- **`ordeal-mixed`.** Progress held. A question timed out after 1 s, unadmitted, and `result` then exited with 2. That fits the known issue P51.

A wrong guess: that three parts would leave twelve cores some room. One with 26 nodes or more took four cores, and all that it could get.

The table had named a61927c9 for `narrow-storm`. [That run's record](blocks-on-home-lines.md) names no commit, and was written in 2de27cf5, with 40 files of the crates changed since. So the row now names none.
