# A withdrawal from a full batch hung if its committee restarted

**Status:** fixed

**Found by.** A reading of the client.

**How it showed.** With 850 uploads in the driver's first batch, and every member restarted just before the entry was posted, the withdrawal never reached the log.

**Cause.** A withdrawal carries that batch's record, and nodes take only 64 kB from a stranger. A member that restarts forgets whose enrolment it has seen. The client showed it again after a failed call, but a post is no call.

**Fix.** The client shows its enrolment to each member every two seconds until the log has the entry. It also no longer waits for a withdrawal that the log calls repeated, and does not have.

**Test.** `a_withdrawal_from_a_full_batch_outlives_a_restart_of_every_member` in `network/hostile.rs`. Its first form passed without the fix when the uploads fell into two batches.

**Cost.** A short call to each member every two seconds, while a withdrawal waits.
