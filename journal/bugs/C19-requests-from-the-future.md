# C19. After clocks that were ahead for over an hour, requests can be refused until that date

**Status:** open

**How it shows.** It was found by reading the fix of [C12](C12-clocks-ahead.md). A quorum's clocks are a day ahead for over an hour, in which more than 256 jobs end whose analysts' clocks are as far ahead.
The clocks are put right, and every request is refused as expired for a day.

**Cause.** A request that the state has forgotten must not count again, so it refuses all that are dated no later than the latest of those. That date is now tomorrow's.

**Fix.** None has been tried.

**Test.** In the ledger's `jobs.rs`: `open_bugs::a_question_is_taken_after_clocks_that_were_ahead_for_hours_of_many_jobs_are_put_back`.
