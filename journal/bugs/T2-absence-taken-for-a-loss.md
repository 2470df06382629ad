# T2. Tests took an absence for the report of a loss

**Status:** fixed

**Found by.** CI, on a saturated machine.

**How it showed.** `the_petition_of_an_earlier_loss_is_refused_in_a_later_one` wiped three members and waited until `status` listed one holder. `group exclude --lost` then said that the log did not show the batches to be lost.

**Cause.** By the nodes' logs, a muster was called while the three were down, and one missed it. `status` lists no absent holder, so the wait ended with two losses reported.
The third member came back, and only then reported its loss. In between the log showed two holders, which is enough for a rescue, so the refusal was right. The order was not reproduced.

**Fix.** The Rust tests wait until the log has each wiped member's own report, and still demand that the others hold everything. The same wait in `checks/prying` and `resending.test.ts` ends only while nobody is absent. No assertion changed.

**A wrong guess.** That a Seat between two looks at the state had made the petition stale. A new committee has lacked its batches from the start, so it does not.

**Test.** That test passed 30 runs of 30.
