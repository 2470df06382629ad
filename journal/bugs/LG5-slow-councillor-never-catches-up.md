# LG5, V5. One long block shut a slow councillor out

**Status:** fixed

**Found by.** A review of the design. A test on narrow lines bore it out.

**How it showed.** A minute after a block of 540 kB, a line of 2 Mbit/s was still full of copies of it.

**Cause.** The engine forgot a request after two seconds, dropped the late reply, and asked again.

**Fix.** A reply names its pieces, which are fetched once and kept for the next try. Only a few requests may be unanswered.

**Test.** `a_slow_member_fetches_a_long_block_once_and_then_makes_up_the_quorum` in `council/tests/council/lines.rs`. The case that showed it passes.

**Cost.** See [the design](../blocks-on-home-lines.md), which has the options and the wrong guesses too.
