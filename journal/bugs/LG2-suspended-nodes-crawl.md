# LG2. A machine that had been suspended sent at a hundredth of its line

**Status:** fixed

**Found by.** A test of the links on 49f3c0c, which held a node's monotonic clock back as a suspend does. No real machine was suspended.

**How it showed.** After two of four nodes had slept for ten seconds each, a median that took 2 s had no answer in 180.

**Cause.** A receiver measured each chunk's delay against the quickest of the whole connection, and forgave one part in 2,000. After the sender's clock had stood for ten seconds, every chunk seemed that late, for hours.
All peers reported this queue, so the sender took the little that it sent for its line's rate. The same false lag lengthened timeouts.

**Fix.** A sender ignores a delay that is longer than the round trip that it measures itself, so its rate does not fall. A receiver goes by the quickest chunk of the last one to two minutes, as LEDBAT does, so the lag ends too.

Stamps from `CLOCK_BOOTTIME` were first left out, since they help neither a paused virtual machine nor a slewed clock. But in one of four later runs the median took 61 s, and ended about when the false lag did. How the lag held it up was not traced. Stamps now count a suspend, so there is no such lag.

**Test.** `delays_that_are_longer_than_their_round_trips_do_not_slow_the_sender` in `net/src/sender.rs`, and `a_clock_that_has_stood_still_is_forgotten_within_two_minutes_and_a_queue_then_shows_again` in `net/src/lag.rs`. `net/tests/suspend.rs` has the stamps.
In the first case the median now took 2.3 s before the suspends and 2.4 s after.

**Cost.** The part of a queue that never drains for two minutes is no longer seen. For that long after a virtual machine's pause, its links still seem to lag.
