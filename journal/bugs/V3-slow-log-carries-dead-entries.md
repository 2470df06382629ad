# V3. A slow log carried mostly dead entries

**Status:** partly fixed. An endorsement that comes three snapshots late still certifies none

**Found by.** A review of the design.

**How it showed.** It was not run.

**Cause.** Nothing in a pool expired, and endorsements waited behind the backlog.

**Fix.** An entry that nobody offers any more is dropped. Endorsements, chimes and draws go first.

**Test.** `an_entry_that_blocks_pass_over_is_dropped_unless_it_is_offered_again` and `what_the_log_itself_waits_for_goes_before_a_backlog` in `council/src/pool/tests.rs`.

**Cost.** See [the design](../blocks-on-home-lines.md), which has the options and the wrong guesses too.
