# D7, D11, D12. An odd trip among regular ones, a large upload's average pay, and the city of a city's tenth driver

**Status:** no fix is possible, while answers are exact and go on being given. A fix for each was also tried, and failed.

**Found by.** The review of disclosure at db05a7c. D11 and D12 came from its attack on the design of editions.

**How they show.** Each takes one analyst and no accomplice.
- D7. Among durations in whole minutes, two sums give the one that is not. Where pay follows a rate card on all trips but one, the sums of products give that trip's distance, duration and pay. Nothing says whose it is.
- D11. A newcomer sends 4,000 trips among sixty other drivers, and two standard totals give its average pay within 1%.
- D12. A city with nine regulars is shown just when a tenth driver uploads, and twelve editions place that pseudonym.

**Cause.** Answers are exact and count every acknowledged trip, and the log shows who uploaded when, and about how much.

**Why no fix is possible.** The proofs are items 3 to 5 of [what no exact system can hide](../../docs/design/privacy.md#what-no-exact-system-can-hide), and a second reader found them sound. In short:
- D7. Trips that keep a rule add nothing to the sums that give the odd one away, so no wait hides it. Only refusing for good does, and one driver's one trip could then end a platform's regressions (P48).
- D11. Every later total holds the upload, and hiding n trips takes about n² others. Leaving some of them out breaks P3.
- D12. Between nine drivers and enough, some one pseudonym makes the difference, whatever the rule. Only hiding who uploads would do.

**What was built for D7.** Two more checks in the committees' sums test, on shares. One took the duration modulo 60 for one more column, which ten new drivers or none must have. The other refused a cell whose trips keep no linear rule
if its new trips keep one once any bucket of drivers is left out, by the determinants of their sums of products. That covers every exact rate card at once. On four nodes with the default rules:

| The trips | What came of it |
| --- | --- |
| ordinary ones, and ones that all keep a rate card | answered |
| one odd duration among whole minutes; one trip off an exact rate card | refused |
| one trip off a card that rounds to the cent, as real ones do | **read,** its duration to within two seconds |
| one odd distance among multiples of 100 m | **read** exactly |
| one trip off the card in the second edition, and none after | the regression was refused in that edition **and in both later ones** |

So it stopped just the two attacks that it was made for, and gave any driver a veto. It also takes a mask for every trip of the pool, in each test. It was not kept.

**What was tried for the others.** Each rule was put as a gate, which knew the trips, before a real network with the default rules.

| | The rule | What came of it |
| --- | --- | --- |
| D11 | no sums until no driver has over a tenth of the trips since the last that were shown | After 36,000 other trips, the newcomer's $8.06 was found as $8.16, where the others had $10.04. Any one driver could then hold up every sum, too. |
| D12 | a secret threshold from 10 to 14, drawn afresh for each edition | The pseudonym was placed after 76 editions instead of 12, and the city was withheld four times in five when it had ten drivers. |

**Tests.** `checks/tests/open_bugs/test_d11_d12.py`, which are expected to fail.

**Cost.** None, since nothing was changed.
