# LG4. A council of 31 stopped at its first change of term

**Status:** fixed

**Found by.** A test with a line of its own for each node.

**How it showed.** At 20 Mbit/s the height stood from when the term was due, with full lines.

**Cause.** All 31 dealers' records went into one block, which no leader could send in time.

**Fix.** Records go by name, in proposals of 17 kB. The resharing's own time is unchanged: it doubles when it runs out, and is counted by f+1 leaders' blocks.

**Test.** `a_backlog_that_no_view_could_carry_is_ordered_though_a_member_is_dead` in `council/tests/council/lines.rs`. A network of 31 at 10 Mbit/s turned two terms.

**Cost.** See [the design](../blocks-on-home-lines.md), which has the options and the wrong guesses too.
