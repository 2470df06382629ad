# K4. A re-sharing can leave only t+1 honest copies

**Status:** open. No fix has been tried yet.

**How it shows.** An honest holder is passed over while it restarts, on behalf of a liar who says that it lacks the batch. If another honest member loses its disk before
the first is topped up, the two who have kept their disks hold sharings that do not fit.

**Cause.** Members replace the old sharing as soon as the log takes the new. They cannot tell a slow member from one that is gone.

**The fix that is planned.** A signer keeps the replaced sharing until each of its holders has a later one or has lost its seat, and offers both in a rescue. The store must
then hold two sharings of a batch, and erase both. The log must remember who holds the older, so that leaders try such a rescue and the groups do not give the batch up.
Since L2 the liar has 15 seconds to post the re-sharing, and can no longer wait for the lost disk.

**Test.** `misleading::open_bugs::a_holder_that_was_passed_over_still_counts_towards_a_rescue`, which is expected to fail.
