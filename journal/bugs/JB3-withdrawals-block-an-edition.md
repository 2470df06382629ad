# JB3. No edition was made once its first twenty contributors had withdrawn

**Status:** fixed

**Found by.** A test of jobs' lives in the log, at 49f3c0c.

**How it showed.** 120 drivers contributed after an edition, and the first 20 withdrew. The next job waited: "only 0 of the 10 drivers needed have contributed since the last".

**Cause.** The state remembered twice the gap of contributors, and nothing of the rest. The count since the last study was a copy of the same code.

**Fix.** One type does both counts. Under rules 3 each further driver sets one of 2,048 bits, and its exclusion clears that. Drivers who share a bit count as one, or as none, so the count is never too high.
Where barely ten are left, it can be too low, and the edition then waits for a few more uploads.

**Not chosen.** Four bytes for each of 2,048 drivers were written first, and failed `the_state_does_not_grow_with_drivers_or_with_a_fickle_member`. A flag for "there were more" could make an edition of one driver.

**Test.** `later_contributors_count_once_each_when_the_first_ones_withdraw` in the ledger's `exclusions.rs`.

**Cost.** Up to 512 bytes of state.
