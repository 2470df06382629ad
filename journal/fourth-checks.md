# The checks of the fourth release

Somebody who wrote none of the product ran these, and read the tests that others had changed. [Reliability](../docs/contributing/reliability.md) has the table of results, and [the third release's](third-checks.md) are apart.

## After the last mend

These ran on a release build of f774a1e0, with seed 1, once each. Up to eight networks shared 32 cores, at a load of 45 to 80, and took two to five cores each.
Eleven were begun together, which took the load to 270. So `ordeal-decrees`, `ordeal-mixed` and `liars-crashes` were stopped in their third minute, and have no result. There was no time for the other parts.

| Result | Parts, and their seconds |
| --- | --- |
| passed | `answers-archive` 300, `editions` 331, `ordeal` 430, `soak-archive` 440, `plug` 115, `cities` 90, `ordeal-archive` 582, `aimed-decrees` 208, `new-disks` 95, `ordeal-archive-decrees` 607, `clocks` 161, `old-disks` 110, `rot-council` 52, `strand` 126, `memory` 53, `full-disks` 118, `power` 192, `wide` 91, `power-epochs` 186, `queue` 208, `two-lies` 175 |
| **failed** | `ordeal-disks` 454 |

- **All four parts with the archive passed,** for the first time on one commit. They checked 313 answers, and the slowest demand of an ordeal took 53 s. Pages no longer wait for jobs, but the machine was also less crowded, so that mend's own gain is not shown.
- **`ordeal-disks`.** Every sync failed on 11 nodes of 12, and four `load`s that were under way exited with 3 after the disks were mended: "the disk cannot be written". Nothing was lost, and its 162 answers were exact.
  The simulator accepts that refusal, but P92 says that a failed sync costs only time. The judge was left as it is.
- **The upgrade** from 5bdaa8b with packs passed again, with 2,192 receipts and 32 answers.
- **`check-slow`** ran only in part, on 08c48623. `world --scenario history --seed 5` has two of nine median drivers read no archived row, and its test demands three. Every answer is exact. f774a1e0 gives the same counts, and the cause was not traced.
  The test's later seeds and liars were not reached. Sixteen other tests passed. The one that mounts file systems passed on a build between those commits.
- On c236dca5, before the last changes to crews and top-ups: `kings` 415, `liars-epochs` 736, `liars-1` 464 and `epochs-4` 300 all passed.

## Before the last mends

The checker had seed 1. Two to six networks shared eight cores with compilers, at a load of 100 to 230 on a machine with 32, so a failed bound on time says little. A network of ten nodes took two to four cores.
78afa717 was an optimised build with debug assertions, and has the code of 08c48623, which was a release build. Every run that was started is here.

| Part | Commit | Seconds | Result |
| --- | --- | --- | --- |
| `answers-archive` | 78afa717 | 434 | passed: 124 answers |
| `ordeal-archive` | 78afa717 | 701 | passed: 44 answers, 15,012 retired rows, and 145 s for the slowest demand |
| `ordeal` | 78afa717 | 458 | **failed** by [the judge's error](#the-judge-was-wrong-about-ten-drivers): 142 answers |
| `ordeal-mixed` | 08c48623 | 508 | **failed** likewise |
| `soak-archive` | 78afa717 | 1,506 | **failed:** one job waited over 180 s in a queue. Its 51 answers were exact |
| `ordeal-archive-decrees` | 78afa717 | 982 | **failed:** the median driver took over 180 s, a node was found dead, and the judge erred as above. Its 29 answers were exact |
| `cases` | 08c48623 | 1,132 | passed |
| `clocks` | 08c48623 | 192 | passed |
| `cities` | 08c48623 | 119 | passed. A first try was stopped after 58 s, to lower the load |
| `withdrawals` | 08c48623 | 513 | passed |

- **The summary stood still.** In `soak-archive` one partition made no page for twenty minutes, while it made packs and key tables, and went on within seconds of the last job. In the ordeal it was 367 batches behind, so each median driver added 17,000 rows. Pages have since ceased to wait for jobs.
- **Each committee fetches again.** With epochs of 20 and 40 s, a job spent 6 to 13 s of each on fetching a few hundred archived rows from 30 or 40 tiny objects. It did so even where a partial sum already stood for all its chunks. That is K20.
- **The dead node** was reported 0.1 s after `local recover` had restarted it, and had logged no error. The checker put the old process's id back just then, and its watcher kills a node whose id is dead. That race is closed. It fits the time, but not the exit code in the record, so the cause is not proven.

### Upgrades under load

Three drivers' devices and three analysts never stopped, and one node slept through each switch. Every receipt, answer and exhibit was right on 08c48623.

| From | Way | Receipts | Answers | Longest pause in saving |
| --- | --- | --- | --- | --- |
| bc11aa1 | `at_a_time` | 2,840 | 150 | 8 s |
| 49f3c0c | `at_a_time` | 2,288 | 147 | 11 s |
| 5bdaa8b | `when_ready --packs`, and again once the packs were archived | 1,664 | 27 | 14 s |

`--packs` is new, and took four tries. In the first it asked for too few packs, and the old release rightly made none in one partition.
The next two passed the check after the switch, and then gave up on the archive: first after 180 s, and then after 180 s with no step of the summary. Neither had stalled.
**A partition that turns the archive on retires nothing until its whole backlog is in objects,** since the generation of the summary that a retirement needs waits behind every pack and key table. The third run had 65 objects and no retired row after 13 handoffs.
It was then restarted by hand. It retired 44,128 rows in three minutes, and its totals were exactly those of the 86,242 trips that had been sent. The check now counts objects as steps, and has larger row groups.

## The judge was wrong about ten drivers

`ordeal` and `ordeal-mixed` both failed at once, with 27 and 16 versions that "wrongly counted" withdrawn uploads. That looked like a wrong answer.
In each, the groups had revoked a driver whose withdrawal was already in effect. The log does not count that towards the ten who are excluded together, since it may hide nobody.
The manual says so, and the third release did the same. The judge counted every driver, so from then on it expected each ten a driver early.

The judge now has the manual's rule, and still demands one exact set of uploads for each version. Both records, judged again and not run again, have no violation.

## Second reading of changed tests

| Test | Verdict |
| --- | --- |
| Restored: K20 at 140 kbit/s; vacancies among 19 under rules 3; the bound on a re-sharing's signatures | As strict as they were. The first holds the gain with two seeds |
| Restored: one test of the keys an attempt | As strict: any other short opening fails it |
| Restored: no keystream is repeated | As strict where the keys are checked. It sees only ciphertext that is on some disk at that moment |
| The store's test of unwanted fragments | Not restored. It was the sixth that was found looser |
| A window beside a receiver that pauses | The test is new, and was first committed with 0.4 for background work, after 0.45 had failed. So that is a measured figure, and no requirement. It still catches the twentieth of a line that it was written for |
| The long read of the archive | **Looser, twice.** Its lines went from 300 to 2,500 kbit/s, and no test has the slow case, which never ends (K20). Then three of five jobs had to meet a handoff, where all five had. Each must still end, and be exact |
| The median driver reads no archive | **Looser.** It demanded that no job without a fresh withdrawal fetch anything, and now that three jobs fetch nothing |
| The archive's long checks | **Lighter,** after they had failed: epochs of 40 s for 24 and then 30, and seven minutes for ten. No bound changed |
| A study that answers nothing, with ten uploads for one | As strict: the client now refuses the smaller one, and the assertions are the same. The refusal has a test of its own |
| A lone job's turn, six hours for six minutes | It follows the rule. Nothing shows that the turn lasts until just before then |
| Liars on the roster of 100 | As strict: the case that was dropped is back |
| Two handoffs that demand a pack or a key table | As strict: they lose more batches, since a committee that lacks only a few now keeps its seat |
| Chunks that have left different members out | As strict: it counts the further attempts, where it took half as many bytes again for a sign of them |
| H10's expected failure, among twelve seeds for three | **Looser,** a little. Three no longer showed the bug. It stops at the first violation, so a worse one in a later seed goes unseen |
| An archived withdrawal | Stricter: it has its finished draft again |
| `hold_back`, and the life of a re-sharing that passes a member over | The same 15 s, under a new name |

## Second reading of new rules

These were read, and not attacked by running.

| Rule | Finding |
| --- | --- |
| A committee that has only to catch up keeps its seat | None. Liars who claim to hold batches can hold a handoff up until it is drawn again, and the rule then lapses |
| A chunk keeps its crew after the job has fallen back | Liars can spoil each chunk once, where they could spoil one |
| Pages do not wait for jobs, and need less room | None |
| `exclude --unreadable` counts silent owners as holders | Owners who register and answer no census can keep a lost object from being given up, until they are expelled. Beside 200 fragments, 56 slots suffice |
| The groups with most absent slots lose theirs first | Liars who are spread over many groups can still push out an honest group with more absent slots than each of theirs |

## What the checker does not check

It judges 47 of the 147 numbered promises by name. They include the five of the brief. Most others have ordinary tests, which the list names.

- It holds a node to 4 GB (P53), where 1 GB is promised (P135). It reports the peak, which was 882 MB in the runs above, in `ordeal-archive-decrees`.
- No part has the brief's size, so P14 rests on [the runs at full size](full-size-on-home-links.md).
- P7 is checked on real nodes only by a search of files and logs.

## Promises that are weaker than they were

[The list](../docs/reference/promises.md) states each as it holds now.

| Promise | Now |
| --- | --- |
| P19 | A committee of 22 or more does without one member until a second goes or the epoch ends. Once, only a very large partition did. |
| P88 | Repairs give way to jobs, down to a tenth of a line for 90 s and a third after that. |
| P28, P59 | An erasure waits for the summary: an epoch at most, or a week if trips are archived. |
| P2 | Archived trips are lost with over three quarters of the slots, even if their committee is whole. A third that withhold can destroy them. "At a time" lasts until their fragments are repaired. |
| P7, P28 | Archived ciphertext is public for good. Its secrecy, withdrawn or not, rests on a cipher. |
| P35, P43, P137 | Beyond 1.5 million retired rows a partition, a question that must read them all is refused, and a quantile over $100.50 is withheld. |
| P33 | By default, jobs run on [editions](../docs/reference/jobs.md#editions). A standard question gets its old answer on any common one. Nothing else runs on an approved job's. |
| P35 | With editions only *new* drivers count. A reviewed question is [audited](../docs/reference/queries.md#the-audit), which withholds and refuses more. |
| P37, P39 | Rates wait for an edition, unless they say `--version last`, and a reviewed job for one of its own. Sums are tested once, and refused if they fail. |
| P42 | After a decree that did without half of the committees, `verify` needs the new key too. |
| P141 | With under 60 owners of slots, a partition retires no more than 180 million rows. |
