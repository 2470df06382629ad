# AW2. An unused sum stalls the median driver for three minutes

**Status:** fixed

**Found by.** A test of jobs' answers against an exact oracle, on real nodes.

**How it showed.** The subquery had a column that nothing read, such as `count(*) FILTER (WHERE tip_cents > 0)`. With running figures and one returning driver, the job took 182 to 204 s where it should take 3 to 9.
Every member logged that it could not read a chunk, and scrubbed its store.

**Cause.** For a logbook without stored figures, a job carries its driver's earlier sums forward. It carried every sum that looked linear in stored columns. A derived column looks like one, and the saved batches do not have it.

**Fix.** Such a chunk now sums only the count of trips and what the ranked rate is made of, and carries just those (`engine/src/figures/recent.rs`). The other sums are replaced by zero before the circuit is built.
So an unused sum that needs masks no longer weighs on those chunks either, which are never cut within a logbook.

**Wrong turn.** The smallest mend was to tell a trip's own columns from derived ones. That would have left the unused sum's circuit in the chunk.

**Test.** `world::drawn_questions_take_every_shortcut_and_are_answered_exactly_and_promptly_whatever_comes_between`.

**Cost.** None.
