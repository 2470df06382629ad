# LG1. One wide question stopped the log for good

**Status:** fixed

**Found by.** A test with a line of its own for each node.

**How it showed.** With 13 councillors at 20 Mbit/s, an answer of 540 kB stopped the log, and again after each restart.

**Cause.** Every leader proposed the entry, and none could send twelve copies within a view.

**Fix.** A long entry is fetched in pieces, and proposed by name once a quorum holds it.

**Test.** `the_longest_entry_crosses_narrow_lines_once_and_short_ones_overtake_it` in `council/tests/council/lines.rs`. The case that showed it passes.

**Cost.** See [the design](../blocks-on-home-lines.md), which has the options and the wrong guesses too.
