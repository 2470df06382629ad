# K56, K59. Exclusions narrow the first two promises

**Status:** no fix is possible while withdrawals and exclusions stay, as they are meant to. Every answer lists them, and `ledger/tests/rules/exclusions.rs` holds the rules.

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How they show.** By reading: each is in the rules, and is set out below.

**Cause.** P26 to P28 let trips be taken back and erased, and P2, P3 and P33 were written as if none ever were.

**K56. One driver's withdrawal ends all older versions since its first upload, for everybody.** Such a version holds that driver's trips, and P5 wants any new question on it answered exactly. If that could still be done,
the nodes would still hold the trips: a column's sum over all trips, less that over all but those of one second, is one trip's, and both are such questions. P28 wants them erased. Answering without them would change the version, against P25 and P33,
and its difference from an earlier answer would be that one driver's, against P9. So it can only be refused. No other version is, and answers that were published stay. A driver who withdraws again ends only versions that hold its later uploads.

**K59. A majority of groups can exclude acknowledged trips.** That is the exclusion itself. The shares are kept, and the earlier versions still count them.

**A withdrawal counts on, and a corrected file is left out, for up to a month.** Until the old trips stop counting, the new ones cannot count without a trip counting twice (P31), since the nodes cannot tell which are the same.
P26 has the old ones stop only with nine other drivers' or after a month, since two versions that differ by one driver's withdrawal give away that driver's sums. An edition does not hide a long history either:
it stands out as [a large upload](D11-D12-what-editions-leave.md) does. The one other course is to withhold the receipt for that month, which P27 forbids, and which would count no trip sooner.

**An open job puts the erasure off.** Its version holds the trips, and P13 wants it finished. The job's deadline bounds that.

**The second reader** mended K56's proof, whose question about one driver would have been withheld. It is for a charter under which any question may name a version. With editions only standard ones may, and their figures are finitely many,
so the nodes could work all of them out for every edition before each erasure, and keep those. That is 120 quantiles a city for each hour of the pool's life, and would go on publishing figures of withdrawn trips, which P28 says are refused.
K59's proofs hold. They rest on P26 and P27, and not on what a system could do without those.

**Tests.** `open_bugs` in `ledger/tests/rules/exclusions.rs`, which are expected to fail.

**Cost.** None, since nothing was changed.
