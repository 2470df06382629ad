# A reading of the late rules

The rules that came out of [the run at full size](full-size-on-home-links.md), and the mends to slots and to the summary, were read by somebody who wrote none of them. Nothing was run for it.

| Finding | How sure | What became of it |
| --- | --- | --- |
| A lone approved job kept its turn while it waited for drivers who are not reserved. If those never came, no common edition was made for 30 days | certain | It gives way six hours after an edition's length. The first try was six editions, which is nothing where an edition lasts a second, and failed the test that the job is not starved |
| The test of lying slots among 100 nodes had lost the liars who claim every object | certain | Restored, and it passes |
| A forced retirement under a running job had been mended twice. The second mend cut again from the same stale rows | certain | Deleted |
| A relay could put a cut from the old boundary back in the cache after it was cleared | suspected | The boundary is in the cache's key. No test has that race |
| Eight repairs of fragments pass the check of their allowance before any is charged, and the overdraft is forgiven. So each alarm buys eight | certain | Open |
| Liars with 129 slots who miss a registration end honest absentees' hour too. Those slots may pass to other liars, and the returning owners then hand their fragments over | suspected | Open. The groups' caps bound each round, and the simulation of lying slots does not have this rule |
| A slow log gives an honest sealer 20 marks on the list that jobs share, so liars need about 40 each to stand out, where three did | suspected | [Mended](keeping-crews.md#a-sealers-marks), with no test |
| The test of withdrawals of archived uploads now has only a keyed table, where it had a finished draft | certain | Open. Its assertions are the same |

Nothing was found in a job's waiting out a pause, which lasts at most 3 s and only in first attempts; in refills of masks, whose seeds are fresh; or in the size of kept answers, at most 197 kB.
Errors clustered by city had only a glance.
