# The long checks of the first release

These are the long runs of the [checker](../docs/contributing/checker.md) on commits of the main branch, the failed ones too. All used real processes.
But for those on separate machines, they shared 32 cores with other work, so they show nothing about speed.

**Random faults find little.** No run lost an acknowledged contribution, gave a wrong answer or named an honest node, and one gave a version that was too early.
Yet readers who looked for narrow orders of events found some ninety bugs in db05a7c, lost data and wrong answers among them. Each is in
[journal/bugs](bugs), and those that are open are the [known issues](../docs/reference/known-issues.md).

## Every part of `make check`

The last run of each, newest first, with `make check-planted`, `check-narrow-storm` and `check-hour`. No one commit has passed them all (K66).
The fixes of [the testers' finds](#testers) came after e1b41d5, and the last few after 13d9c14.

| Parts | Commit | Result |
| --- | --- | --- |
| `ordeal`, `ordeal-decrees`, `aimed-decrees`, `strand`, `councils` | 13d9c14 | passed; the first two with seeds 14 and 5 |
| `liars-3`, `cases` | e1b41d5 | passed |
| `liars-2`, `rot-council`, `answers-4`, `soak-4`, `soak-13`, `epochs-4`, `epochs-13`, `prying` | 8b49eb9 | passed |
| `privacy` | 547aab9 | passed |
| `withdrawals`, `memory` | 0920337 | passed |
| `cities` | 3a9b8af | passed |
| `hour` | 8aac65f | **failed** progress on saturated cores, and was stopped after ten minutes |
| `queue` | 8aac65f | **failed:** Q1 |
| `plug`, `churn`, `new-disks`, `liars-crashes` | 8aac65f | passed |
| `ordeal-narrow` | 8aac65f | passed, with seed 54, for three minutes |
| `liars-1`, `liars-epochs`, `kings`, `large` | bc6bacb | passed |
| `answers-13`, `editions`, `history`, `cuts-4`, `narrow`, `power`, `power-epochs`, `web`, `planted` | bf7e9a6 | passed |
| `cuts-13` | b98913c | passed |
| `soak-22`, `clocks` | 75ca4d5 | passed |
| `narrow-storm` | e2c8119 | passed |
| `storm` | a draft of H3's fix | passed, with few trips |
| `slow` | aa8a7f1 | **failed:** R2, and Q3, which has since been fixed |
| `wide`, `old-disks`, `full-disks`, `two-lies` | aa8a7f1 | passed |
| `ordeal-mixed` | aa8a7f1 | passed, with seed 22 |

## The latest runs

All are here, in order. They had release builds, and the checker's parts had seed 1. Whoever ran them wrote none of the fixes. The load is the whole machine's, at a run's start and end.

| Commit | Run | Faults | Handoffs | Receipts | Answers | Cores | Load | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bf7e9a6 | ordeal `--seed 8 --minutes 5 --committee 13 --epoch 40 --pace 0.4 --drivers 80` | 16 | 8 | 1,780 | 53 | 6 | 25 to 80 | **failed** P17: Q1 (a) |
| bf7e9a6 | `editions` | 12 | 59 | 2,686 | 202 | 3 | 60 to 125 | passed |
| bf7e9a6 | `queue` | 1 | 38 | 2,046 | 310 | 3 | 60 to 120 | **failed** progress five times: Q1 (b) |
| bf7e9a6 | `power` | 2 | 0 | 1,080 | 168 | 3 | 80 to 120 | passed |
| bf7e9a6 | `cuts-4` | 12 | 0 | 2,121 | 278 | 3 | 70 to 125 | passed |
| bf7e9a6 | five planted bugs, in the simulator (dev build) | | | | | | | all caught |
| bf7e9a6 | `power-epochs` | 2 | 25 | 1,027 | 149 | 3 | 80 | passed |
| bf7e9a6 | `narrow` | 3 | 0 | 355 | 52 | 3 | 70 to 100 | passed |
| bf7e9a6 | `web` | | | | | | | **stopped** after 12 minutes: [Q5](bugs/Q5-pages-soak-cannot-end.md), a wrong test |
| bf7e9a6 | `history` | 36 | 79 | 2,118 | 548 | 3 | 80 to 135 | passed |
| bf7e9a6 | `answers-13` | | 0 | 60 | 154 | 3 | 100 to 135 | passed |
| bf7e9a6 | `web`, mended | | | | | | | passed |
| bf7e9a6 | the planted `unsynced-shares` (dev build) | | | | | 3 | 45 to 135 | caught |
| b98913c | ordeal `--seed 8 --minutes 5 --committee 13 --epoch 40 --pace 0.4 --drivers 80` | 19 | 9 | 3,385 | 86 | 6 | 45 to 65 | passed; the longest wait was 111 s |
| b98913c | `cuts-13` | 6 | 17 | 1,130 | 197 | 6 | 60 to 120 | passed |
| bf7e9a6 | two more planted bugs (dev build) | | | | | 6 | 85 to 110 | caught |
| 3453ff9 | `councils` | 6 | 8 | 1,282 | 176 | 3 | 35 to 175 | **failed** exhibits three times: [Q7](bugs/Q7-decree-before-the-first-checkpoint.md) |
| 3453ff9 | ordeal `--seed 5 --minutes 4 --pace 0.6 --faults decree,kill,pause,cut` | 7 | 39 | 6,652 | 119 | 3 | 35 to 140 | passed; the longest wait was 134 s |
| bf7e9a6 | the other three (dev build) | | | | | 6 | 80 to 125 | caught, and every control was clean |
| 3453ff9 | `cases` | | | | | 3 | 175 | passed |
| 3453ff9 | ordeal `--seed 51 --minutes 4 --pace 0.6 --faults ruin,decree,clock,lies,wipe,rollback,rot,cut,kill` | 12 | 22 | 3,671 | 95 | 3 | 140 to 160 | passed |
| 3453ff9 | ordeal `--seed 14 --minutes 4` | 13 | 27 | 5,970 | 110 | 3 | 105 to 160 | passed |
| 3453ff9 | `liars-3` | 5 | 8 | 1,000 | 97 | 3 | 115 to 175 | **failed** progress under a `stuffer`: R2 (c) |
| db05a7c | `queue` | | | | | 3 | 115 to 145 | void: stopped within a minute, to make room |
| 3453ff9 | ordeal `--seed 7 --minutes 5 --epoch 14400 --pace 0.4 --asking 10 --drivers 60` | 25 | 1 | 4,109 | 146 | 3 | 45 to 105 | passed |
| bc6bacb | `liars-1` | 11 | 9 | 1,917 | 263 | 3 | 65 to 145 | passed |
| bc6bacb | ordeal `--seed 52 --minutes 4 --committee 7 --nodes 10 --pace 0.4 --drivers 60 --faults lies,lie,ruin,kill,cut` | 7 | 10 | 3,605 | 71 | 3 | 45 to 125 | passed; the longest wait was 143 s |
| bc6bacb | `liars-epochs` | 10 | 59 | 1,832 | 273 | 3 | 65 to 105 | passed |
| bc6bacb | `kings` | 8 | 37 | 765 | 107 | 3 | 65 to 105 | passed |
| bc6bacb | `large` | 1 | 0 | 3,253 | 65 | 6 | 40 to 60 | passed, with 728,566 trips and at most 1 GB in a node |
| 8aac65f | `councils` | 6 | 8 | 1,142 | 176 | 3 | 70 to 150 | passed |
| 8aac65f | ordeal `--seed 5 --minutes 4 --pace 0.6 --faults decree,kill,pause,cut` | 9 | 27 | 4,548 | 126 | 3 | 65 to 165 | passed |
| 8aac65f | ordeal `--seed 8 --minutes 5 --committee 13 --epoch 40 --pace 0.4 --drivers 80` | 16 | 9 | 2,833 | 68 | 6 | 90 to 165 | passed; the longest wait was 93 s |
| 8aac65f | ordeal `--seed 14 --minutes 4` | 12 | 25 | 4,115 | 95 | 3 | 90 to 160 | passed |
| 8aac65f | ordeal `--seed 53 --minutes 4 --committee 7 --nodes 10 --pace 0.4 --drivers 60 --faults lies,ruin,wipe,rollback,kill,cut` | 9 | 12 | 2,666 | 70 | 3 | 90 to 110 | passed |
| 8aac65f | `queue` | 1 | 38 | 1,776 | 312 | 3 | 45 to 160 | **failed** progress six times: Q1, as in (b) |
| 8aac65f | ordeal `--seed 7 --minutes 5 --epoch 14400 --pace 0.4 --asking 10 --drivers 60` | 29 | 0 | 3,405 | 132 | 3 | 40 to 110 | passed |
| 8aac65f | ordeal `--seed 54 --minutes 3 --mbit 20 --epoch 120 --pace 0.4 --drivers 80` | 12 | 4 | 2,328 | 78 | 3 | 20 to 45 | passed |
| 8aac65f | `liars-2` | 12 | 9 | 1,941 | 225 | 3 | 30 to 40 | **failed** progress: [Q8](bugs/Q8-job-stalls-after-a-restart.md) |
| 8aac65f | `corrupt-stuffer` alone, on 14 nodes | 1 | 0 | 242 | 34 | 6 | 10 to 165 | passed, with twice the cores on which it failed |
| 8aac65f | `hour` | 8 | 52 | 432 | 8 | 18 | 20 to 610 | **failed** progress once, and was stopped after ten minutes: [below](#an-hour-on-200-nodes) |
| 8aac65f | `strand` (d) | 2 | 3 | 366 | 32 | 3 | 730 to 820 | passed |
| 8aac65f | `new-disks` (d) | 3 | 6 | 596 | 106 | 3 | 650 to 820 | passed |
| 8aac65f | `plug` (d) | 5 | 0 | 788 | 97 | 3 | 350 to 650 | passed |
| 8aac65f | `churn` (d) | 10 | 128 | 2,644 | 400 | 3 | 80 to 300 | passed |
| 8aac65f | `liars-crashes` | 10 | 122 | 4,226 | 521 | 9 | 45 to 65 | passed |
| 3a9b8af | ordeal `--seed 14 --minutes 4` | 13 | 25 | 7,152 | 141 | 10 | 65 to 105 | passed |
| 3a9b8af | ordeal `--seed 5 --minutes 4 --pace 0.6 --faults decree,kill,pause,cut` | 9 | 24 | 4,808 | 132 | 10 | 30 to 105 | passed |
| 3a9b8af | the reviewers' four scripts for C9, PB4, PB6 and PB7 | | | | | 5 | 30 to 85 | C9 passed. The other three need templates, or a question that now waits for review, and have no verdict; they are among the eight `cases` |
| 3a9b8af | `cities` | 3 | 14 | 1,078 | 183 | 5 | 40 to 75 | passed |
| 0920337 | `liars-3` | 12 | 14 | 2,149 | 248 | 5 | 45 to 60 | passed |
| 0920337 | `councils` | 6 | 8 | 1,247 | 194 | 5 | 55 to 80 | passed |
| 0920337 | `liars-2` | 12 | 10 | 2,029 | 270 | 5 | 45 to 80 | passed |
| 0920337 | `cases` | | | | | 5 | 50 to 80 | passed |
| 0920337 | `memory` | 1 | 0 | 454 | 15 | 5 | 50 to 65 | passed |
| 0920337 | `withdrawals` | 9 | 118 | 2,691 | 352 | 5 | 55 to 95 | passed |
| a1db701 | ordeal `--seed 14 --minutes 4` | 14 | 27 | 6,277 | 134 | 9 | 90 to 120 | passed |
| 547aab9 | `privacy` (dev build) | | | | | 2 | 70 to 100 | passed |
| a1db701 | ordeal `--seed 5 --minutes 4 --pace 0.6 --faults decree,kill,pause,cut` | 9 | 28 | 4,755 | 133 | 9 | 90 to 105 | passed |
| a1db701 | ordeal `--seed 8 --minutes 5 --committee 13 --epoch 40 --pace 0.4 --drivers 80` | 21 | 12 | 4,014 | 107 | 9 | 85 to 105 | passed; the longest wait was 62 s |
| a1db701 | `aimed-decrees` | 4 | 5 | 240 | 32 | 3 | 15 to 55 | passed |
| a1db701 | ordeal `--seed 7 --minutes 5 --epoch 14400 --pace 0.4 --asking 10 --drivers 60` | 29 | 0 | 4,797 | 187 | 15 | 25 to 85 | passed |
| a1db701, 8b49eb9 | the ordeal with seeds 55 and 5; `councils`, `aimed-decrees`, `liars-2`, `rot-council`, `answers-4`, `soak-4`, `soak-13`, `epochs-4`, `epochs-13`, `prying` | | | | | | | passed; the records were not kept |
| e1b41d5 | ordeal `--seed 14 --minutes 4` | 18 | 25 | 5,351 | 116 | 7 | (e) | passed, and four errors planted in its record were caught |
| e1b41d5 | ordeal `--seed 5 --minutes 4 --pace 0.6 --faults decree,kill,pause,cut` | 9 | 25 | 5,366 | 125 | 7 | (e) | passed |
| e1b41d5 | ordeal `--seed 8 --minutes 5 --committee 13 --epoch 40 --pace 0.4 --drivers 80` | 16 | 9 | 3,265 | 75 | 7 | (e) | passed; the longest wait was 127 s |
| e1b41d5 | the ordeal with seed 201 and a tester's own faults: full disks, moves, leaving, revoking, added cities, admitting and expelling | 20 | 34 | 4,127 | 135 | 7 | (e) | the tester's wrapper of the judge crashed; the same record then passed |
| e1b41d5 | the same with seed 202: full disks, limits and leaving | 8 | 24 | 2,444 | 84 | 7 | (e) | 342 reports of P17 (f) |
| e1b41d5 | `liars-3` | 12 | 12 | 2,309 | 247 | 7 | (e) | passed |
| e1b41d5 | `cases` | | | | | 7 | (e) | passed |
| e1b41d5 | the reviewers' scripts for E1, E2, E3, E7 and H1 | | | | | 7 | (e) | three passed; E2's writes an old format and has no verdict, and H1's was stopped for time |
| 13d9c14 | ordeal `--seed 5 --minutes 4 --pace 0.6 --faults decree,kill,pause,cut` | 9 | 24 | 4,993 | 125 | 10 | 45 to 120 | passed |
| 13d9c14 | ordeal `--seed 14 --minutes 4` | 17 | 23 | 6,193 | 119 | 10 | 45 to 120 | passed |
| 13d9c14 | ordeal `--seed 7031 --minutes 4 --pace 0.6 --faults ruin,decree,wipe,rollback,rot,cut,kill`, which drew no `ruin` or `rollback` | 7 | 25 | 4,249 | 103 | 10 | 40 to 70 | passed |
| 13d9c14 | `aimed-decrees` | 4 | 5 | 246 | 34 | 10 | 40 to 70 | passed |
| 13d9c14 | `strand` | 2 | 2 | 289 | 32 | 10 | 50 to 70 | passed |
| 13d9c14 | `councils` | 6 | 8 | 1,134 | 169 | 10 | 40 to 105 | passed |

(a) Handoffs took some 28 s of each epoch of 40 s, and a round of a job 2 to 4 s. The median that was demanded needed 6 s, and waited 80 s behind jobs that their clients had left.
Its own client gives up after 60 s and asks anew. The run also has a refusal, which came as it stopped its nodes.
(b) This is the part as it was first written: its crowd had been slowed after it failed. Medians of 2 to 10 s waited over 180 s for their turn. Every epoch had its handoffs, and every answer was exact.
(c) One councillor of four stuffed its blocks, and 14 nodes shared three cores. The log ran on, but nodes fell behind it and jumped to a snapshot 156 times. A census took 98 s, and the next over 180.
(d) These had a build of the dev profile, and were run by somebody who wrote fixes to keeping.
(e) From 18 to 97 over these runs.
(f) Each is `load` refusing with "the disk is full", as P52 promises, while 4, 8 or 9 of the 9 nodes had full disks. Nobody checked that over t of the refusing committee were among them each time.

On a1db701 the nodes' folders were in memory, but for seeds 14 and 5.

## The scheduler, paced links and derived batches

These had builds of the dev profile, on four shared cores. Whoever ran them wrote none of that code.

| Commit | Run | Handoffs | Receipts | Answers | Load | Result |
| --- | --- | --- | --- | --- | --- | --- |
| a draft | soak with epochs, 9 faults: kills, lost and old disks, three liars and a flood | 34 | 725 | 106 | 150 to 230 | passed |
| a draft | ordeal `--seed 42 --pace 0.4 --drivers 80 --epoch 40s --faults kill wipe rollback lie plug pause vanish` | 13 | 984 | 37 | 120 to 590 | **failed** P17 and P51 |
| f257746 | the same | 20 | 3,434 | 104 | 60 to 100 | passed |
| f257746 | soak with epochs and `--mbit 20`, 8 faults: outages, new and old disks, three liars and a withdrawal | 15 | 676 | 115 | 50 to 350 | passed |

In the failed run a census took over 180 s. The log fell from four blocks a second to one in two, while receipts, answers and handoffs went on. P51 is a known issue.

Five networks of 4 and 7 seats with `--partition-rows 8192` made all eight sets of [derived columns](../docs/design/derived.md). Their 260 answers equalled DuckDB's or least squares in fractions, to six digits with logarithms. They came before and after
restarts, wiped and old disks, handoffs, a split, erasures, three decrees, two losses and four kinds of liar. No part of `make check` repeats that.

## Testers

People who had written none of the code were each given a part, and about an hour to make the real programs lose data or answer wrongly. Others then had half an hour with each set of fixes.
**They were still finding bugs when they stopped,** and the random runs above had met none of them.

| Commit | Part | Found | Found nothing |
| --- | --- | --- | --- |
| e1b41d5 | the core | [X3](bugs/X3-decree-beyond-the-records.md), which lost a partition; [X2](bugs/X2-admitted-by-an-empty-block.md), a wrong answer | 352 answers under kills, disk errors, wipes, splits and lost councils. One caught panic of the council's voter, at about the time of an injected disk error, was not repeated or traced. |
| e1b41d5 | clients and importers | U1 to U9; three of them put wrong trips in the pool | 1,341 receipts and 93 censuses from the page's code and the command at once, under 39 faults |
| e1b41d5 | the operator's tools | O1 to O5; two of them wrong answers after a decree | 660 receipts and 19 answers amid moved, swapped and doubled folders |
| e1b41d5 | every promise | nothing | the runs above. None judged P9, P14, P54 or P56. |
| 93b6ed5 | the fixes to clients | three regressions, and what U1, U2, U4 and U6 had missed; U10 | 120 flipped bits in Parquet files, of which 111 were refused and 9 changed nothing |
| 93b6ed5 | X2 and X3 | two more ways to X3 | X2 held; 63 answers while nodes jumped to snapshots beside a `forger` |
| 93b6ed5 | O1 to O4, and R2 | a regression and three gaps in O1 | O2, O3 and O4 held. R2's dropping of claims was only read. |
| acd5e8f | O5, U5, U6, U9 and C26 | a regression from U6; U11 | the others held, in one run each |
| 13d9c14 | the second fixes of U1, U4, U6, U10 and O1 | four regressions in the importers; a corrected app that counts again | O1 and U6 held; nothing counted twice in 203 random pairs of exports |
| 13d9c14 | X3b | a way to keep a decree from its pledges, which is open | its two first cases lost nothing |

## The ordeal

`checker ordeal` strikes with overlapping faults under the default rules, and judges by the [numbered promises](../docs/reference/promises.md). Unless the options say otherwise, it has 12 nodes,
committees of 4 and epochs of 24 s. On db05a7c its 15 runs had 499 faults, 31,267 receipts and 3,088 answers. They broke P16 40 times (PB4) and P51 once (PB7).

Its runs up to 8b04a45 are below, each on a build of the dev profile and, unless it says otherwise, three cores, by somebody who wrote none of the fixes to nodes or ledger. Before editions, the census was an approved template.

| Commit | Options | Faults | Handoffs | Receipts | Answers | Load | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6f4010c | `--seed 14 --minutes 4` | 16 | 23 | 3,100 | 171 | 60 to 110 | **1** of P3: PB3, which editions have since fixed |
| 0f6a6f7 | `--seed 5 --minutes 4 --pace 0.6 --faults decree,kill,pause,cut` | 13 | 21 | 2,033 | 147 | 55 to 100 | **12** of P42: K16's fix, a known issue |
| a draft of editions | `--seed 100 --minutes 1.5 --pace 0.6 --faults kill,pause` | 5 | 10 | 1,783 | 44 | 65 to 95 | 14 of P42 (a) |
| a draft of editions | `--seed 101 --minutes 4 --pace 0.6 --analysts 10` | 10 | 24 | 3,992 | 132 | 90 to 110 | 7 of P34 (b), 2 of P40 (c) |
| 92d91c9 | `--seed 7 --minutes 5 --epoch 14400 --pace 0.4 --asking 10 --drivers 60 --analysts 10` | 17 | 0 | 4,311 | 189 | 55 to 220 | 0 |
| d47faa9 | `--seed 8 --minutes 5 --committee 13 --epoch 40 --pace 0.4 --drivers 80 --analysts 10` | 15 | 5 | 1,715 | 22 | 75 to 230 | **1** of P17: Q1, and (d). **2** of P51: PB7, since fixed |
| c054dc3 | `--seed 16 --minutes 4 --pace 0.6 --analysts 10` | 19 | 27 | 3,440 | 130 | 70 to 100 | 0 |
| c054dc3 | seed 5 as above, with `--analysts 10` | 2 | 18 | 1,852 | 103 | 95 to 135 | **1** of P17: Q1 |
| 388676e | seed 8 as above | 2 | 4 | 799 | 7 | 70 to 130 | **2** of P17: Q1, and a refusal as the failed run stopped its nodes |
| 388676e | seed 8, with five analysts | 15 | 4 | 1,367 | 37 | 70 to 80 | **1** of P17: Q1 |
| 388676e | seed 5, with five analysts | 7 | 24 | 4,756 | 114 | 80 to 120 | **12** of P42: K16's fix |
| 388676e | seed 14 as above | | | | | | void: it was killed from outside after a minute |
| 388676e | seed 14 again | 13 | 24 | 5,074 | 126 | 60 to 100 | 0 |
| aa8a7f1 | seed 8, on six cores | 20 | 9 | 3,286 | 101 | 20 to 55 | 0 |
| aa8a7f1 | `--seed 21 --minutes 4 --pace 0.6 --faults ruin,kill,pause,cut` | 16 | 23 | 4,009 | 90 | 45 to 55 | **12** of P42: K16, since fixed |
| aa8a7f1 | `--seed 22 --minutes 4 --committee 7 --pace 0.4 --drivers 80 --faults lies,clock,kill,cut,rollback`, which drew no liar | 7 | 25 | 3,092 | 88 | 60 to 110 | 0 |
| a draft of H3's fix | `--seed 23 --minutes 3 --mbit 20 --epoch 120 --pace 0.4 --drivers 80` | 2 | 5 | 2,406 | 60 | 55 to 95 | 0 |
| e2c8119 | seed 5 | 9 | 19 | 4,729 | 121 | 40 to 55 | 0 |
| 12eb654 | seed 14 | 12 | 32 | 6,459 | 107 | 35 to 100 | 0 |
| 12eb654 | seed 7 | 29 | 1 | 5,791 | 174 | 35 to 100 | 0 |
| 12eb654 | `--seed 31 --minutes 4 --pace 0.6 --faults ruin,clock,lies,wipe,rollback,rot,cut,kill` | 14 | 23 | 3,341 | 80 | 60 to 100 | 0 |
| 12eb654 | seed 5 | 9 | 26 | 4,410 | 110 | 55 to 100 | **7** of P51: Q4, since fixed |
| 43d077e | `--seed 3 --minutes 5 --pace 0.6 --faults wipe,rollback,rot,cut,kill,pause --council 4 --nodes 10` | 15 | 20 | 4,386 | 93 | 60 to 145 | 0 |
| 75ca4d5 | `--seed 12 --minutes 4 --faults lies --epoch 14 --pace 0.4 --drivers 60 --committee 7 --nodes 10` | 3 | 26 | 3,072 | 62 | 130 to 190 | 0 |
| 40426f8 | seed 14 | 11 | 29 | 4,192 | 84 | 85 to 250 | 0 |
| 40426f8 | seed 5 | 7 | 23 | 4,012 | 92 | 85 to 225 | 0 |
| 40426f8 | seed 7 | 29 | 1 | 3,451 | 135 | 120 to 240 | 0 |
| 40426f8 | `--seed 41 --minutes 4 --committee 7 --nodes 10 --pace 0.4 --drivers 60 --faults lies,lie,ruin,kill,cut` | 6 | 11 | 2,354 | 62 | 110 to 250 | 0 |
| 40426f8 | seed 8, on six cores | 17 | 7 | 1,858 | 39 | 80 to 120 | **1** of P17: Q1 |
| 8b04a45 | seed 5, on four cores | 7 | 25 | 3,988 | 97 | 55 to 210 | 0 |
| 8b04a45 | seed 14, on four cores | 15 | 28 | 5,883 | 118 | 55 | 0 |
| 8b04a45 | seed 31, on four cores | 16 | 24 | 3,625 | 86 | 40 to 55 | 0 |

A run ends at its first failure of P17, without its last checks. With committees of 13 that came three times on three cores. On six, which were 85% busy, the same run ended clean on aa8a7f1, and its longest wait was 52 s.
**On 40426f8 it failed on six too.** Jobs kept ending, but the queue grew to 18, and a handoff took 16 to 44 s where two had taken 8 and 12. The machine was busier, so it is not known how much of that the fixes cost.
The analysts were doubled as the ordeal was carried over to editions, and are five again. Its drivers still send two to three times as many trips as they did, to fill the editions.

(d) After a crash loop of 13 s every job stood still for a minute. The first fix of E2 counted a kill against a job even while the node stayed out of it. That is mended, and on 388676e jobs went on at once.

On c054dc3 the narrow cases of PB1, PB2, PB4, PB5 and PB7 passed, and so did one of lost batches, without a version gap. That of PB3 needs a held sums job, which no longer exists; the ordeal checks
the same of every job that it sees waiting. That of PB6 ran out of time, and has no verdict. A second reader carried those two over as well, and on 388676e both passed.

Three errors were the judge's own, as it was carried over to editions. Each mend had a second reader, and both records were then clean.
(a) It wanted `verify` to print `since`. (b) It wanted an answer from a regression with a thin level, which the log has as done. (c) It took an upload that an edition leaves out for one that it has.
The judge catches each of the four errors that `--plant` makes. Editions withhold much, so only about two answers in three have figures to check.

## The checker's newer faults, and parts that had not run

All had seed 1, a build of the dev profile and three cores, at loads of 40 to 210. The storms had eight cores. Some had fewer rounds than `make check` gives them.

| Commit | Part or faults | Faults | Receipts | Jobs checked | Violations |
| --- | --- | --- | --- | --- | --- |
| aa8a7f1 | `full-disks`, `wide`, `old-disks`, `two-lies`; `old-council`, `slow-clock` and `wild-clocks` | 20 | 4,416 | 852 | 0 |
| aa8a7f1 | `decree` | 2 | 414 | 45 | **3** of exhibits: K16, since fixed |
| aa8a7f1 | `decree-unseen` | 2 | 565 | 56 | **14**: 3 of K16, and 11 of [Q2](bugs/Q2-decree-drops-admitted-jobs.md), since fixed |
| aa8a7f1 | `queue`, beside the usual crowd | 1 | 1,982 | 359 | **2** of progress: with eight heavy jobs open, two took over 180 s (K21). Every epoch had its handoffs. The part now has a slow crowd. |
| a draft of H3's fix | `narrow` | 3 | 358 | 33 | **1** of progress: a large question, [below](#open) |
| a draft of H3's fix | `storm` and `narrow-storm`, with only 700 trips or so | 2 | 224 | 30 | 0 |
| e2c8119 | `narrow-storm`: 100 nodes and 40,699 trips | 1 | 274 | 17 | 0 |
| e2c8119 | `councils` | 3 | 526 | 74 | 0 |
| 43d077e | `councils` | 3 | 581 | 101 | 0 |
| 75ca4d5 | `clocks` | 3 | 961 | 173 | 0 |
| 75ca4d5 | `soak-22`, on six cores | 12 | 574 | 33 | 0 |
| 40426f8 | `liars-2` | 12 | 1,765 | 272 | 0 |
| 40426f8 | `history` | | | | void: stopped after 22 s, to make room |
| 8b04a45 | `councils` | 3 | 565 | 81 | 0 |

The eight cases of `make check-cases` passed on aa8a7f1 and on 75ca4d5. On aa8a7f1 so did 33 of the 35 tests of `make check-slow`. With `stuffer` the nodes fell over an epoch behind the council ([R2](bugs/R2-stuffed-blocks.md)), and
with `mute` a handoff took 86 s ([Q3](bugs/Q3-mute-members-slow-a-handoff.md)).

Of the reviewers' own scripts, 7 of the 9 for the log passed on e2c8119. C1's needs a receipt that is no longer given, and C13's a decree without a committee, so they have no verdict.
On 75ca4d5, 23 of 27 for lost data, wrong answers and C9 passed. Three need templates, and are among the eight cases. W9's was started in the wrong folder, and passed on 40426f8.
Those for stops and disclosure were not run. **Nor were** `answers-13`, `history`, `cuts-4`, `cuts-13`, `web`, the hour, the planted bugs or the other older parts.

**They can fail.** Each of these ran on db05a7c:

| Fault | There |
| --- | --- |
| the eight cases | Seven fail. `lost_batches` passes, as it always did. |
| `old-council` | The log forked in one run of two (C5). |
| `decree-unseen` | Three runs of four ended with clients that could follow no log, and two of those were stopped for that. In the last, a census lacked 34 acknowledged trips (C1). |
| `slow-clock` | No partition was handed over (C11). |
| `bulk` at 20 Mbit/s | The median was not answered (H3). |
| `wide-question` | All four nodes passed 4 GB (H1). In a first run the question had only 180 s, and they reached 3 GB. |

`decree`, `ruin`, `wild-clocks`, `clocks-jump`, `two-lies`, `queue` and `exodus` were not run there, so none has been seen to catch a bug of that commit.

## Attacks on the fixes to keeping and decrees

These ran on 388676e, by hand, with real processes on three cores at loads of 50 to 120, by somebody who wrote none of those fixes.

| Attack | Result |
| --- | --- |
| The 22 first cases of lost data and forked logs | 16 pass, though C3 only since its decree is now refused. 6 could not be set up. |
| Four of those six with no reviewers or version gap, since templates are gone; C13 and C3 with `--unpledged` | All pass. The sixth, C1, needs a receipt that is no longer given. |
| 7 seats, 2 `misleader`s, epochs of 40 s: 20 times, 2 other members came back with empty, new, old or rotten disks | Every census was exact, and nobody was named. |
| The same with 13 seats, 4 and 4, epochs of 60 s, 13 times | The same. |
| Members' clocks off by -1 h, -40 s, +40 s and +55 s, a councillor's by +20 s, and each member wiped in turn | Every census was exact. |
| The same with +1 h for +55 s | **Failed** to get back to four holders in 120 s, as a node over a minute fast never takes itself to be up to date. The census was exact. |
| A decree that drops a top-up which one holder has committed | **A trip was lost:** [C18](bugs/C18-decree-drops-a-top-up.md), which has since been fixed. |

## Attacks on salvages, pledges and ballots

These were made on 40426f8 by somebody who wrote none of it, with real processes on four cores at loads of 90 to 230. Each ran once.

| Attack | Result |
| --- | --- |
| With 4, 7 and 13 seats, a lying leader asks for a salvage of two batches of one shape: with their sharings' names swapped, with one batch's for both, with zeros, and with too few | Too few members send. |
| The same leader has them salvaged from sharings of their own, and takes that to the log | The answer is as before. |
| With 4 and 7 seats and sponsors, t holders are passed over and another loses its disk. The t liars then run as `wrong-transfer` while the batch is salvaged | Both censuses were exact, after about a minute. Nobody was named, so it is not sure that the liars had a chance to lie. Six runs on 40426f8, with 13 seats and `deserter` too, passed but do not count: their liars were of an older build. |
| Nodes pledge themselves to a decree, and then to a later one | **They vouched for blocks that the first would drop:** [C21](bugs/C21-second-pledge.md), which has since been fixed. |
| In the ledger's rules alone: an analyst asks and cancels, after the council's clocks have been a day ahead | **The state grew without bound** again ([C6](bugs/C6-H5-state-without-bound.md)). Since fixed. |

These were only read for, and nothing was found: a salvage from a sharing of dropped blocks that has other trips; withdrawn trips in a replaced sharing, which are sent as zeros like any others
and erased with the store at the Release; an honest councillor named for its ballots after a crash or on an old disk; an honest member named for a note or a handover; and a fork through the rules for rejoining.

## Attacks on sponsors, and a siege

Somebody who wrote none of the earlier fixes to keeping made these, and then mended what they found. The simulator's `siege` has t liars, and three times gives t honest members new, old or rotten disks at once while others restart.

| Attack | Result |
| --- | --- |
| A siege with `misleader`s: 10 seeds at 4 seats, 6 at 7 and 2 at 13 | Every census was exact, and every honest member was topped up. In the one seed whose log was read, the log took two of the liars' re-sharings. |
| With `wrong-transfer`, 10 seeds at 4 seats | **In 8 a job never ended:** [L18](bugs/L18-no-repair-beside-a-named-node.md). Nothing was lost. Since that fix all 10 pass, and so do 2 at 7 seats and 1 at 13. Liars were named in each, so they did lie. |
| On processes, 7 seats: liars use up the common room, and give a top-up's leader one small batch ahead of each convoy | Nothing was lost. By reading, that could void convoys, and liars could spend an honest sponsor's room. [Both are mended](bugs/K4-passed-over-holder.md). |
| The 13 first cases of lost data, again | 9 pass. The other 4 cannot be set up without templates. They are `stale_receipt`, `withdrawal_missed`, `empty_disk` and `lost_batches` of `make check-cases`, and pass there. |

## Attacks on decrees, restarts and relays

These were made on be7cd0e by somebody who wrote none of it. What they found was then fixed, and the runs are of 3453ff9, with real processes on three cores at loads of 80 to 160. Each ran once.
The same person wrote those fixes and ran these, but for the row that says otherwise.

| Attack | Result |
| --- | --- |
| By reading: a committee that is incoming at a decree, a top-up from a later committee, two rival decrees, a state longer than a frame | **Two more ways to [lose or miscount trips](bugs/C1-C2-C3-K1-decree-drops-trips.md),** [C23](bugs/C23-rival-decrees-share-positions.md) and [C24](bugs/C24-decree-in-one-frame.md). All are fixed. |
| The nine first cases of decrees, old disks and clocks | Seven pass, though C3 only since its decree is refused. C1 needs a receipt that is no longer given, and C13 drafts with a committee silent. |
| C1 with the driver left waiting through the decree, and C3 and C13 with `--unpledged` | All pass. That form of C1 loses three trips on db05a7c. |
| A decree with `--unpledged` from before a split and several handoffs, with 4 seats: in the middle of the halves' handoffs, and then four nodes killed | The census was exact, and all old shares were erased. |
| The same after those handoffs, and within 14 s a rival decree from the same block; or a second decree, and a `misleader` | The same. |
| The same with 7 seats, a `misleader` and a `wrong-transfer` | The same. Nobody was named, so it is not sure that they had a chance to lie. |
| By the fix's second reader: a withdrawal too, a wiped heir, a `wrong-transfer` that was named, and three kills amid the salvage | The answer was exact, and listed the withdrawal. |
| The council is lost at a network's first receipt | **No exhibit verified with the charter alone:** [Q7](bugs/Q7-decree-before-the-first-checkpoint.md), which the checker found. It is fixed. |
| Two pledged decrees, each followed by twelve kills in a few seconds. One node then runs as a `forger`, or a `stale-gateway`, and new clients have only it and one other for hints | Every census was exact. |

Somebody else then attacked those fixes, on 4511207 and just after it, and wrote the last of them. A decree from long ago loses what was acknowledged in the dropped blocks, and says so. *Exact* means all the rest.

| Attack | Result |
| --- | --- |
| By reading: a rival decree from an earlier block, and a split in both dropped logs | **A batch could get another's seal key:** [C25](bugs/C25-empty-half-gives-a-wrong-key.md). It is fixed. |
| The nine first cases and the three adapted ones, also on a1db701 | As above: seven pass, two have no verdict, and the adapted ones pass. |
| Every leader of a salvage from two heirs lies five times: it leaves out, repeats or swaps a half, names only one heir, or goes on with another batch, sharing or method | Of 55 such errands, one was signed for, in which both halves had rightly come. Many were refused merely for coming too soon. Three of four runs were exact. |
| The fourth, with 40 errands of one batch each, and a holder that had missed the split | The analyst gave up at its 180 s, with 4 batches to come. The salvage was going on, at 3.5 s an errand. Its error called them lost: [C26](bugs/C26-lost-too-soon.md), since fixed. |
| Those 40 errands with honest leaders | Exact in 54 s. |
| A decree with `--unpledged` from before several handoffs and terms, with 7 or 11 nodes. Then random kills, a second decree with or without pledges, or a rival from the same block | Six runs were exact, and so were newcomers with one hint each. In three, one node then ran as a `forger`, a `stale-gateway` or a `stuffer`, and two members were wiped. Only the `stuffer` was named. |

## Attempts to frame an honest node

These were made by somebody who wrote none of this evidence but the last kind, which a second reader attacked. No honest node was named.

| Evidence | What was tried |
| --- | --- |
| Every kind that a committee makes, `bad-note` and bad handovers among them | One liar with its own keys saw every message of 28 simulated tasks, and forged verdicts in 10,000 rounds, each tried against every place. That catches [five planted holes](bugs/K76-trials-miss-planted-bugs.md). |
| The same, as it arises | The random trials, with t liars of every kind in storms, at 4 to 31 seats. On processes, two `scribbler`s of seven through a handoff, and only they were named. |
| Two ballots | An `equivocator` among 7 councillors, while honest ones were killed eight times: four came back on a copy of their live folder, and one with none. Only the liar was named. |
| A jury's word, and its exhibits | `network/verdicts.rs` was run again: a verdict turned on another node, a forgotten committee's notes, and other evidence in a juror's file. By reading, a juror signs only what it has checked, so a false finding takes t+1 keys. |
| A false account | Each honest sender's true and altered pieces, under every batch and receiver and under altered terms. |

The checker demands a name for every liar of the lab that leaves evidence, but for the `equivocator`, whose two faces may never both propose. That one must be named once any node says that it has caught it.

The [arguments that some lies cannot be named](../docs/design/protocol.md#lies-that-nobody-can-be-named-for) were read again, gateways' among them. They hold for liars who take care, and now say so. One has gone: a piece that
neither end shows is no longer needed.

## Trying again to stop the network

The first cases of E1, E3, E7, H1, H2, W2a, W2b, H3, H4 and H6 all passed, with at most 873 MB a node. Those that ask a question needed `--reviewers 0`, since theirs now wait for review.
That of E2 writes a request's bytes itself, and passed once those were brought up to date. Somebody who had written none of those fixes then tried the following, on four to six nodes.

| As | What | What came of it |
| --- | --- | --- |
| a stranger | 2,378 sockets held open on all ports, idle or with rubbish; then the lab's flood | A count was answered in a second. |
| a driver | 100,000 trips at once, to nodes of 0.6 GB | No node died. A draft of [E2's mend](bugs/E2-W1-poison-job.md) refused a count for it. |
| an analyst | six questions at or over the planner's limits, and medians far apart in 12,288 cells | Each ran or was refused with the reason, one of them after eleven rounds. No node passed 1.1 GB. |
| a group | many analysts, in the log's rules alone | They took nearly all the turns: [Q6](bugs/Q6-one-group-takes-all-turns.md), since fixed. |
| t members | attempts without end, wrong values and wrong transfers, amid handoffs and kills, with every sum on disk | Every answer was DuckDB's, and only liars were named. |

The planner's fuzz target draws deep shapes on a node's stack, and a test runs 600 of them. It was not run under libFuzzer this time.

## Open

- **`make check-queue` fails** on three cores ([Q1](bugs/Q1-queues-outlast-the-bound.md)).
- **A large question can outlast the checker's 180 s,** so `make check-history` can fail (421527f). Two medians in each of 768 cells, over
  17,000 trips, waited 57 s behind another job, and then got through seven rounds in 122 s, with a handoff every 20 s. It was slow, not stuck.
  The same run passed on 2246afc, but nothing had been done about it. `make check-narrow` failed so too: at 20 Mbit/s, a quantile in each of 128 cells
  of 30,000 trips got through eleven rounds in 180 s. Both parts passed on bf7e9a6, on release builds, but nothing bounds a question's time.
- **No run has had a flood by many colluding nodes** against the council's [ration](bugs/R2-stuffed-blocks.md).
- **Nothing since fc702d5 has been checked on separate machines.** Power has been cut only under file systems of one machine.
- **A queue of jobs put handoffs off.** On separate machines (fc702d5), partitions were handed over 3 and 4 times in 23 epochs. The rule for
  giving way to jobs has changed since, and that run has not been repeated.
- **A backlog of jobs starved 200 nodes on one machine** (fc702d5): with 52 open, the log fell 10 s behind and restarts took two minutes.
  Jobs now give way to the log, and the hour's run has that load again. On 18 cores it [failed, and was stopped](#an-hour-on-200-nodes).

## After kings, exclusions and held jobs

These runs were before the fixes, all with seed 1, on builds of the dev profile, three at a time on 6 to 12 shared cores. The first row is the newest.

| Commit | Parts | Faults | Handoffs | Receipts | Jobs checked | Verdicts | Load | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **f8d623d** | `answers-4`, `churn`, `epochs-13`, `epochs-4`, `kings`, `liars-1`, `liars-2`, `liars-epochs`, `plug`, `soak-13`, `soak-4`, `strand`, `withdrawals` | 151 | 283 | 18,678 | 3,705 | 28 | 30 to 218 | **0** |
| 81e1ec6, since rebased | `kings`, as it is and then with liars that lie in kings' steps alone | 12 | 58 | 1,669 | 213 | 13 | 31 to 70 | 0 |
| 2ffca3c, since rebased | `answers-4`, `churn`, `epochs-13`, `kings`, `liars-2`, `liars-3`, `liars-crashes`, `liars-epochs`, `plug` | 76 | 234 | 12,645 | 2,645 | 44 | 32 to 359 | **8**, in `kings` |
| not recorded, shortly before 4136184 | `epochs-4`, `liars-1`, `strand`, `withdrawals` | 48 | 139 | 5,471 | 870 | 7 | 40 to 202 | 0 |

The 8 were of innocence. Two liars were truly named, for an offence that their kind was not meant to commit. [The lab's liar was mended](checking-after-kings.md), and the check is as it was.

Four more parts were then run on f8d623d, once each. `liars-3`, `liars-crashes` and `rot-council` had no violation. **`cities` had two, from a bug that is [now fixed](bugs/H7-K19-later-city.md).**
A question about an old version that names a city added since should match nothing. If that name is near an older city's, the planner refused it as
a slip, since it knew only that version's cities. No answer was wrong.

**Not run on f8d623d,** for want of time: `answers-13`, `wide`, `history`, `full-disks`, `cuts-4`, `cuts-13`, `web`, the hour and the planted bugs.
All that follows is of earlier code.

## The parts of `make check`

Newest first, all with seed 1. No part was run twice on one commit, and none was stopped or void.
No one commit had all 22, but each has passed on 1ce0840 or later. The code of b1a2b0b differs from 5bb9f3e only
in the pace of repairs. Its short soak had epochs of 20 s, `kill-t`, `kill-all`, `pull-the-plug`, `wipe`, `replace` and one liar.

| Commit | Parts | Faults | Handoffs | Receipts | Jobs checked | Verdicts | Load | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b1a2b0b | `answers-4`, and a short soak | 6 | 7 | 1,032 | 863 | 1 | 67 to 158 | 0 |
| 5bb9f3e | `answers-13`, `answers-4`, `churn`, `cities`, `epochs-4`, `liars-1`, `liars-2`, `liars-3`, `liars-epochs`, `plug`, `soak-13`, `strand`, `web`, `wide` | 101 | 147 | 18,435 | 4,196 | 29 | 25 to 500 | 0 |
| 2246afc | `cuts-13`, `history`, `liars-2` | 57 | 97 | 4,979 | 1,602 | 13 | 95 to 355 | **4**, in `liars-2` |
| 1ce0840 | all 22 but `history`, `cuts-13` and `web` | 177 | 208 | 26,348 | 5,429 | 42 | 57 to 414 | **1**, in `liars-2` |
| 26296a5 | 6 parts | 58 | 70 | 9,008 | 1,459 | 28 | 23 to 199 | 0 |
| 272f758 | 3 parts | 11 | 9 | 2,266 | 1,048 | 8 | 51 to 109 | 0 |
| 421527f | 8 parts | 138 | 188 | 12,422 | 2,679 | 21 | 16 to 167 | **1**, in `history` |
| af4ba0b | 3 parts | 0 | 0 | 120 | 727 | 0 | 40 to 51 | **1**, in `wide` |
| 1cee84a | 6 parts | 24 | 10 | 2,806 | 1,235 | 0 | 79 to 308 | 0 |
| 2c3ad8b | 13 parts | 150 | 216 | 20,449 | 3,745 | 37 | 63 to 227 | **31**, in `epochs-4`, `liars-crashes`, `epochs-13`, `wide`, `strand`, `plug`, `soak-4` |

| Commit | Violations | Cause | Since |
| --- | --- | --- | --- |
| 2246afc | 4 of innocence: a node that was lying as `bad-parcel` was named for a wrong transfer | The check was wrong. That liar also deals made-up values, so the verdict was true. | check replaced |
| 1ce0840 | 1 of progress: uploads waited 180 s | The check was wrong. A repair seated two `withholder`s in a committee of four. | check replaced |
| 421527f | 1 of progress | The large question, above. | **open** |
| af4ba0b, 2c3ad8b | 1 of progress each: a regression with clustered errors was admitted, and then refused | Its columns were too long for the arithmetic. | fixed |
| 2c3ad8b | 2 of commands: one panic, which the node outlived | A flipped bit in the council's archive was found only when that block was read. | fixed |
| 2c3ad8b | 28 of publicity | A cancelled job was listed without its version. | fixed |

## An hour on 200 nodes

**On 8aac65f, with its first load, `make check-hour` did not fit 18 cores, and broke P17.** They were full from the second minute on, at a load of 500 to 830, so it was stopped after ten.
Its nodes had 12,000 threads and 16 GB, and their folders were in memory.

- As 65 nodes restarted and an epoch turned, no round of any job ended for 140 s. All 13 partitions were being handed over, and jobs, which give way, had a quarter of the cores.
  A census waited behind seven of them, and gave up after 183 s. The next was answered in 141 s, behind 35. This is [Q1](bugs/Q1-queues-outlast-the-bound.md) on a saturated machine.
- The checker then recorded a loss, since `status` gave three partitions no holders. A committee that has just sat has none until it has the batches saved since its draw, which the outgoing one keeps. Two minutes later all 13 partitions had 13.
- The run ended without learning every upload's fate, so only its first eight answers were checked exactly. The eleven censuses that were demanded had at least the acknowledged number of trips, and at most the number sent.
- Each partition was handed over four times, and the council of 31 was changed five times.

The last whole run was `make check-hour` on 1ce0840, with a lighter load and seed 1: committees of 13, a council of 31, epochs of 2 minutes, and the nodes' folders in memory. It took
63 minutes, and grew from 13 partitions to 16. Parts of `make check` ran beside it, and the load at its faults was 55 to 460.

| Faults | Kinds | Epochs | Handoffs | Receipts | Trips | Clients killed | Jobs checked | Verdicts | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 70 | 28 | 30 | 508 | 8,955 | 72,015 | 569 | 499 | 41 | **0** |

Every verdict passed `recheck`, and the 20 that could be timed came within 2 s of detection. About a third of the hour went in waiting
for the three splits, with clients at work and no other fault. **It was not repeated on the last code,** which changes how members that were
left out of an attempt catch up, and the pace of repairs.

## Separate machines, with real power loss

Commit fc702d5 ran on 30 virtual machines of two cores, at three sites. Each had a node of each of two networks, with n = 13 and two
partitions. `checker drive` ran on another machine for 19.5 minutes, and then collected what was left waiting. A power loss kills
the programs and drops the writes that were not synced.

Both networks met the same 24 faults: **9 power losses of all 30 machines at once**, 4 of a site and 1 of a machine; 2 partitions into
three sides, 2 that were one way, 1 that cut off a site for 45 s, and 1 that cut off t+1 of each of the first network's committees; a
paused site; 5 minutes of slow disks; and 2 machines destroyed. In the second half, links between sites took 40 to 60 ms, and one lost packets.

| Epochs | Seed | Handoffs | Receipts | Trips | Clients killed | Jobs checked | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 201 | 2 | 5,267 | 35,843 | 364 | 543 | 0 |
| of 60 s | 202 | 5 | 5,256 | 38,028 | 389 | 649 | 0 |

Every contribution's fate was learnt, and a last census was exact. But the machines had to go back before the runs' last steps: some 30
queued jobs were never collected, and the return to n holders was not demanded. One partition of the first network stayed at 12, as a
single vacancy may. Lines of the nodes' logs that were not synced were lost too, so a panic just before a power loss would be missed.

## Planted bugs

On de9c18f four of the [five](../docs/contributing/checker.md#the-checker-can-fail) were caught under the right name. The early receipt failed its run too, but
under **holders**, before the plug was pulled. That strike now goes ahead regardless, and on 2246afc it was caught as **quorum**. The
short version was caught again there, after its patch had moved. Every control was clean.

## Earlier runs

Each row adds up several runs, at loads of 100 to over 1,000.

| Commits | Runs | Faults | Receipts | Jobs checked | Violations |
| --- | --- | --- | --- | --- | --- |
| 0328f53 to 584c563 | 4 of questions | | | 1,516 | 0 |
| 859cc7a | 3 soaks | 38 | 3,610 | 497 | 14: `load` gave no reason, and a node with damaged council files would not start |
| 3743469 to 584c563 | 7 soaks | 90 | 8,994 | 1,425 | 10: that node again, panics on full disks, and a partition that stayed at 12 holders for 180 s |
| e5c7d93 to 0c3a8de | liars, n = 13 | | | | in 8 runs a job took over 180 s ([stallers](stallers.md)); 3 ended as nodes hung in `syncfs` |
| 0c3a8de, with e76dea0 | all 22 liars, n = 13 | 22 | 4,124 | 809 | 0 |
| 3a249b1 | 10 of all kinds | 92 | 9,550 | 1,672 | 85, all lines about panics in the BFT library: on damaged files, full disks and a taken port |
| abb72e2, dbcaa11 | 7 of those again | 99 | 7,769 | 1,563 | 0 |
| 27426d3 to 1bfb9a6 | 8 of all kinds | 35 | 7,321 | 1,381 | 1: a job was refused though all were up (fixed in 8971196) |
| 5980561 | the hour on 200 nodes | 41 | 4,929 | 251 | 6: two from a wrong check, and four while other work had exhausted the machine. A last census was exact. |
| a48e166 | `liars-3` | 4 | 1,123 | 149 | 1: two `shirker`s in a committee of four held a job up (fixed, though that is one too many) |
| e2b7620 | 3 short ones | 6 | 872 | 256 | 0 |

Seventeen more runs, on 2b99b25, 37eb066 and a48e166, are void: too many ran side by side, and used up the machine's process ids or its
memory. A first try at the hour, on fc702d5, was stopped after 22 minutes for taking 19 cores, and its pace was then lightened.

## Fault tests that were changed

Each has had a second reading, [in the journal](bugs-found-by-faults.md#tests-that-were-changed-after-a-failure). One check that is
no fault test stays looser than it was: clustered errors are held to their stated bound and to five digits, as promised, in place of six. The forecast has [its first bounds](bugs/K72-forecast-tests-loosened.md) again.
The changes that came with the fixes are in each bug's file, and [their second readings](bugs/K75-rules-without-a-test.md#tests-that-changed-with-the-fixes) found three that had to be made strict again.
