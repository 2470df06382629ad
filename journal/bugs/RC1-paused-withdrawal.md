# RC1. A paused `withdraw` left 5 trips of a file whose receipt said 25

**Status:** fixed

**Found by.** A test of the core under faults.

**How it showed.** One device was paused after its empty upload. Another sent the 20 saved trips and 5 more, waited a minute, and uploaded the 5. The first then withdrew the 20.
It took no pause if a file of only new trips came first, or if the sender won the empty upload's number and sent again. The page waited ten seconds.

**Cause.** The sender's wait was a timer, and the log took the withdrawal for an hour. The sender looked only at the last upload, and a withdrawer that lost its number left no sign at all.

**Fix.** A withdrawal always follows a dated notice, and a sender that finds one finishes the withdrawal first. [The decision](../withdrawals-in-order.md) has the other ways.

**Test.** `a_file_that_is_sent_amid_a_withdrawal_is_saved_whole_after_it` and `so_is_one_that_follows_a_file_of_only_new_trips` in `network/racing.rs`, and three tests of `web/test/resending.test.ts`, from "no part of a file". All failed first.

**Cost.** A `withdraw` that is stopped after its notice is finished by the next upload within the hour.
