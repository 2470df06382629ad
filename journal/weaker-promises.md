# Promises that had become weaker, and pages that disagreed

## The problem

A review set the fourth release's documents against the third's. Sixteen rows of promises said less than they had, and only six were [admitted](fourth-checks.md#promises-that-are-weaker-than-they-were).
It also found 24 places where two pages disagreed, and 12 where the manual said less than the project set out to do. 51 flaws that the journal admits were missing from the known issues.

The pattern was the same throughout: a run failed, and its result was written into the promise as a limit. Each page was then true by itself, and no reader could see what had been given up.

| Option | Verdict |
| --- | --- |
| Put every old wording back, and list each difference as a bug | Some differences are the price of a fix for a loss or a leak. To call those bugs invites undoing the fix |
| Keep the new wordings, which are true | A weaker promise would then pass for a fix |
| **Say of each which it is: the cost of a fix, or an open bug** | Taken. A cost is in the promise, with a †. A bug is in the known issues, beside the number of the promise that it breaks |

All of this was done by reading the documents, the journal and the constants in the code. Nothing was run for it.

## The weaker promises

| Promise | What it lost | It is |
| --- | --- | --- |
| P2 | Archived trips also need a quarter of the slots, and a third that withhold can destroy them | an open bug of the archive (AR6) |
| P7, P28 | Archived ciphertext is public for good, and rests on a cipher | the cost of the archive. The driver's guide did not say so, and now does |
| P19 | A committee of 22 does without one member | an open bug again, with its expected failure. It was [traded for traffic](lazy-repair.md), and no fault called for that |
| P28, P59 | An erasure waits an epoch for the summary, or a week with the archive | the cost of not making the summary again for each withdrawal |
| P35, P43, P137 | Beyond 1.5 million retired rows, some questions are refused and some cells withheld | an open bug of the archive |
| P88 | Repairs got a tenth of a line for 90 s | gone: a repair now has a third of a full line from the start |
| P16, P105 | `result` and `verify` refuse some old fits | the cost of [not giving a term that means something else](bugs/TC1-thin-cell-changes-a-term.md). `verify` still prints what was given |
| P11, P50, P94 | A node waits for a person if a part of `data` is missing | partly restored, since [an empty one now runs](second-folder.md). The rest is an open bug (P50) |
| P70 | Derived batches leave 48 MB, where they left room for three seats | the cost of [making summaries on cramped disks](summaries-on-time.md) |
| P71 | Only a round that could scan waits at most three minutes | the cost of the archive, which is too large to scan |
| P63 | With reserved drivers an approved job can keep its turn for six hours | an open bug. The promise had kept its words, and was false |
| P35, P38 | A quarter of the drivers count only for rates and samples | the cost of [samples](samples.md) that cannot be subtracted from other answers |
| P68 | Clustered errors beside a subquery need the same `WHERE` | the cost of closing a leak: the two counts could differ by one driver |
| P77 | `--thin drop` refuses a fit whose terms could change meaning | the cost of that same fix for old fits. That an empty cell does so too is an open bug (TC1) |
| P80 | A guess opens what follows from both answers | no loss, since anybody can work that out from what is published |
| P140 | The forecast loss is 0.011% a year for 0.0041%, and 0.083% with an archive, or 0.2% in its fifth year | the price of P19's trade and of the archive. The promise now says which risks it means, and that its time is a target |

P64 and P142 had changed without a mark, and have one now.

## Where pages disagreed

| What | Mend |
| --- | --- |
| 1 GB "whatever is queued" (P135); all work ends on home lines (P88); wrong clocks cost only time (P91); any changed byte is refused (P42); 12,288 cells (P138); one fate for good (P16, P41); a trip counts once (P31); a node starts from any folder (P50) | The promises stand. The known issues now open with the promises that each bug breaks |
| Exclusions and decrees were "the only exceptions" to P1 to P4 | They are the only ones by design, and the rest are bugs |
| A failed sync "costs only time", and refused uploads | [Mended in the code](bugs/P92-uploads-refused-for-a-failed-sync.md) |
| With an archive, standard questions "take no longer", answers are "the same", and drivers "notice nothing" | Each page now names its limit |
| The driver's guide had shares erased "at their next handoff" | It has P28's week |
| A batch's signature counts for 30 s or for 55; seven jobs run or eight | The code has 55 and eight |
| P39 sent held jobs "to review after 60 s" | No such rule is left. P37 has what replaced it |
| A gateway can "forge nothing" (P47, P125); the desk gets "only the pseudonym" (P124); a node can go "once `leave` returns" (P20) | Those were never true as worded. They now say what the design's pages always did |
| "Only Release destroys anything" | Only Release destroys the last sharing |
| Two bugs were called H11 | The one in the known issues is H11b |
| `churn` and `cuts-4` were said to have passed on f774a1e0, which the journal does not show | The claim is dropped |

The twelve differences from the project's aims are in the known issues, as a paragraph of their own. None could be mended by words.
