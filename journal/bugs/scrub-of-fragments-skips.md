# The scrub of fragments could take two days, or never begin

**Status:** fixed

**Found by.** A reading of the archive.

**Cause.** Each round had a fresh order, so a fragment could be read first on one day and last on the next. And the first round began an hour after the start, so a node that restarted hourly read nothing.

**Fix.** The order is drawn once for each process, and the first round begins after a minute.

**Test.** `a_fragment_keeps_its_place_in_the_round_as_others_come_but_not_after_a_restart`, in `fragments/src/scrubbing.rs`. The earlier start has none.
