# K56, K59. Exclusions narrow the first two promises

**Status:** no fix is possible while withdrawals and exclusions stay, as they are meant to. Every answer lists them, and `ledger/tests/rules/exclusions.rs` holds the rules.

**K56. One driver's withdrawal ends all older versions since its first upload, for everybody.** Such a version holds that driver's trips, and P5 wants any new question on it answered exactly. If that could still be done,
the nodes would still hold the trips: the sum of each column over that driver's trips at one second is such a question. P28 wants them erased. Answering without them would change the version, against P25 and P33,
and its difference from an earlier answer would be that one driver's, against P9. So it can only be refused. No other version is, and answers that were published stay. A driver who withdraws again ends only versions that hold its later uploads.

**K59. A majority of groups can exclude acknowledged trips.** That is the exclusion itself. The shares are kept, and the earlier versions still count them.

**A withdrawal counts on, and a corrected file is left out, for up to a month.** Until the old trips stop counting, the new ones cannot count without a trip counting twice (P31), since the nodes cannot tell which are the same.
P26 has the old ones stop only with nine other drivers' or after a month, since two versions that differ by one driver's withdrawal give away that driver's sums. An edition does not hide a long history either:
it stands out as [a large upload](D11-D12-what-editions-leave.md) does. The one other course is to withhold the receipt for that month, which P27 forbids, and which would count no trip sooner.

**An open job puts the erasure off.** Its version holds the trips, and P13 wants it finished. The job's deadline bounds that.
