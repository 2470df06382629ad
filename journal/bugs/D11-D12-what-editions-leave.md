# D7, D11, D12. An odd trip among regular ones, a large upload's average pay, and the city of a city's tenth driver

**Status:** open. A fix for each was tried, and failed.

**How they show.** Each takes one analyst and no accomplice.
- D7. Among durations in whole minutes, two sums give the one that is not. Where pay follows a rate card on all trips but one, the sums of products give that trip's distance, duration and pay. Nothing says whose it is.
- D11. A newcomer sends 4,000 trips among sixty other drivers, and two standard totals give its average pay within 1%.
- D12. A city with nine regulars is shown just when a tenth driver uploads, and twelve editions place that pseudonym.

**Cause.** Answers are exact and count every acknowledged trip, and the log shows who uploaded when, and about how much.

**What was tried.** Each rule was put as a gate, which knew the trips, before a real network with the default rules. The attack was then mounted through it. None was worth building into the committees.

| | The rule | What came of it |
| --- | --- | --- |
| D7 | no sums unless ten drivers or none have a duration that is no multiple of m, for each of eight divisors of 60 | It stopped the attack on whole minutes. The trip off the rate card passed it, and was read exactly. On shares, one such test takes 186 products a trip, where the sum takes 4. |
| D11 | no sums until no driver has over a tenth of the trips since the last that were shown | After 36,000 other trips, the newcomer's $8.06 was found as $8.16, where the others had $10.04. Any one driver could then hold up every sum, too. |
| D12 | a secret threshold from 10 to 14, drawn afresh for each edition | The pseudonym was placed after 76 editions instead of 12, and the city was withheld four times in five when it had ten drivers. |

**Why no rule of the kind can work.**
- D7. An analyst who knows a rule that all other trips of a block keep learns the last trip's departure from it, from any exact sum. The nodes cannot test for every rule. Only never summing, or noise, would do.
- D11. Any two exact totals around an upload differ by it and by B other trips, which blur the average of n by about a trip's spread times √B / n. Hiding 4,000 trips would take 16 million, and capping a driver's trips breaks P5.
- D12. A city must be withheld with nine new drivers, and shown with some number N. So at some count one more driver raises the chance of its being shown by 1 / (N − 9) or more, and repeated editions measure that.
  Hiding who uploaded would do, but pseudonyms in the log are what receipts, quotas and withdrawals rest on.

**Tests.** `checks/tests/open_bugs/test_d11_d12.py`, which are expected to fail.
