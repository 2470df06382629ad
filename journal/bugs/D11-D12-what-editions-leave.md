# D11, D12. A large upload's average pay, and the city of a city's tenth driver

**Status:** open

**How they show.** D11: a newcomer sends 4,000 trips among sixty other drivers, and two standard totals give its average pay within 1%. D12: a city with nine regulars is shown just when a tenth driver uploads,
and twelve editions place that pseudonym. Each takes one analyst and no accomplice.

**Cause.** Answers are exact and count every acknowledged trip, and the log shows who uploaded when, and about how much.

**What was considered, on paper only.**
- D11. Capping a driver's trips in the figures breaks the promise that a version counts them all. Refusing an edition in which one driver has most of a block only puts the upload off, into a larger block,
  and lets any one driver stop every sum. A block of B other trips still gives the average of n within about a trip's spread times √B / n, so hiding 4,000 trips would take 16 million.
- D12. Any exact threshold flips on some one driver. A secret random one would be found by averaging if it changed, and be an exact one again if it did not. Hiding who uploaded would do, but pseudonyms in the log
  are what receipts, quotas and withdrawals rest on.

**Tests.** `checks/tests/open_bugs/test_d11_d12.py`, which are expected to fail.
