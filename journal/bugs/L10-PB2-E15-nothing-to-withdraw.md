# L10, PB2, E15. `withdraw` said that there were no trips, and the trips stayed

**Status:** fixed

**Found by.** The review of keeping (L10), the check of the promises (PB2) and the review of gateways, importers and pages (E15), at db05a7c.

**How it showed.** With two members behind, 9 of 12 drivers got `"unchanged"` and exit code 0.

**Cause.** The client took the middle of 2t+1 counts. That lies between two honest counts, but an honest member answered before it had read the log.
A page withdrew only what it had seen when its tab was opened.

**Fix.** The client first puts a [mark](L11-PB1-E14-stale-receipts.md) through the log, and names the position that it has then. A member counts only once it has read every batch
up to there. A page asks afresh when the driver confirms.

**Test.** `freshness::a_member_that_is_behind_bears_out_no_receipt_no_empty_withdrawal_and_no_missing_job`, and `a withdrawal takes what another device has saved` in `web/test/resending.test.ts`.

**Cost.** One more block, and a wait while under 2t+1 members have caught up. `Recall` has a new field.
