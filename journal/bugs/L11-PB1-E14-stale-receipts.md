# L11, PB1, E14. A receipt was given for trips that were withdrawn, or lost

**Status:** fixed

**Found by.** The review of keeping (L11), the check of the promises (PB1) and the review of gateways, importers and pages (E14), at db05a7c.

**How it showed.** A second device reached only a member that had missed a withdrawal. `load` gave the old receipt, and none of the 50 trips was counted.
With one holder left of four, it gave one too. Members testified to pages however old their state was.

**Cause.** A repeat puts nothing in the log, so nothing corrected its view, which could be an epoch old. Nor did it ask who still holds the batches.

**Fix.** One rule: a final word that put nothing in the log first puts a *mark* through it, a random value that no earlier block can hold. That needs no clock.
It covers repeats, withdrawals, "no such job", `review`, the log's refusals, and all testimony about uploads or held jobs. Members of the council gather any number
of marks into one hash each tenth of a second. A repeat also waits while the groups could give its batches up, and sends the trips again if they do.
A page wants 2t+1 members' testimony, and gives a revoked driver no receipt.

**Test.** `freshness::a_member_that_is_behind_bears_out_no_receipt_no_empty_withdrawal_and_no_missing_job` and
`exclusions::trips_that_too_few_members_hold_get_no_receipt_until_they_are_saved_anew`. For pages, `members that cannot hear the log` and `trips that too few members hold`, in `web/test/resending.test.ts`.

**Cost.** A repeat takes one more block, and waits while the log is stopped or its batches have under 2t+1 holders. So does a page's list of receipts.
Any stranger can keep the council making small blocks, up to ten a second for each member, and a checkpoint every four seconds. Blocks have a new kind of item, and the state one more hash.

**Second reader.** Tried forged and extended trails, floods of marks, callers who go away, and a jump over the mark's block, by reading. Nothing broke.
