# C19. After clocks that were ahead for over an hour, requests could be refused until that date

**Status:** fixed

**Found by.** A reader of C12's fix.

**How it showed.** It was found by reading the fix of [C12](C12-clocks-ahead.md). A quorum's clocks are a day ahead for over an hour, in which more than 256 jobs end whose analysts' clocks are as far ahead.
The clocks are put right, and every request is refused as expired for a day. One such job also kept all later ones in the state until its date.

**Cause.** A request that the state has forgotten must not count again, so it refused all that were dated no later than the latest of those. That date was tomorrow's. And it forgot jobs only in order.

**Fix.** A request also names a position that the log had reached, and positions never go back. It is taken for a forgotten one only if neither its date nor its position is later than all of theirs.
That is kept for each analyst. Otherwise one could have its jobs forgotten within seconds, by dating them an hour back, and so overtake others' requests on their way. Any job that is old enough is now forgotten, whatever comes before it.

**Tests.** In the ledger's `jobs.rs`: `a_question_is_taken_after_clocks_that_were_ahead_for_hours_of_many_jobs_are_put_back`, which was an expected failure, and the three after it.
Each fails with its rule taken out, and the first also if forgotten requests count again.

**Cost.** Requests and the state have a new format, with 8 bytes more for each job and 48 for each analyst. A page needs a bulletin before it asks.

**Second reading.** It tried replays at both dates, positions from dropped blocks and from the future, and ran the pages' and the package's tests. The first fix had one mark for all analysts, which it mended.
