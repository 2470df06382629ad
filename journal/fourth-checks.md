# The checks of the fourth release

Somebody who wrote none of the product ran these, and read the tests that others had changed. [Reliability](../docs/contributing/reliability.md) has the table of results, and [the third release's](third-checks.md) are apart.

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
| A study that answers nothing, with ten uploads for one | As strict: the client now refuses the smaller one, and the assertions are the same. That commit added no test of the refusal |
| A lone job's turn, six hours for six minutes | It follows the rule. Nothing shows that the turn lasts until just before then |
| Liars on the roster of 100 | As strict: the case that was dropped is back |
| `hold_back`, and the life of a re-sharing that passes a member over | The same 15 s, under a new name |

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
