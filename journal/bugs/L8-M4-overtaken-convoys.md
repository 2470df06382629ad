# L8. One liar stopped every top-up and handoff with small re-sharings (also M4)

**Status:** fixed

**Found by.** The review of keeping (L8) and the review of the committee's protocols (M4), at db05a7c.

**How it showed.** A liar put a re-sharing of one batch in the log whenever it was asked to sign another's, and no handoff ended. Or it led one convoy of one
batch every 15 seconds, and the member that lacked the rest never had a turn.

**Cause.** The log took one successor of each re-sharing, so the smallest voided all others. A member forgot its wait whenever a convoy ended.

**Fix.** Re-sharings do not void each other (see L2), and one needs to gain a holder for only some of its batches. A convoy that the log refuses as old, or for a
holder that appeared at the last moment, is signed again and not carried again. A leader owes each fellow the time that it has waited, less what it gained, and
the t who owe most are waited for no more. One whose convoy fails says so. A member stands in for leaders by turns, and only with what its own allowance can spare.

**Tests.** In `network/misleading.rs`: `one_liar_stops_no_handoff`, `one_liar_keeps_no_empty_disk_from_being_topped_up` and
`a_leader_of_tiny_convoys_keeps_nobody_from_being_topped_up`. Unit tests in `keeping/floor/tests.rs` and `keeping/allowance.rs`.
All three fail without the fix. The first used to pass, so it now has handoffs go on until the log has taken a convoy that the liar came before. No test on processes repeats a plea, or claims
a batch at the last moment.

**Cost.** Each liar can still waste about 35 seconds of a top-up. A rescue takes other batches along, at twice the price of a transfer.

**Second reader.** It tried overlapping re-sharings in either order, by reading. It did not read the waits for rivals closely.
