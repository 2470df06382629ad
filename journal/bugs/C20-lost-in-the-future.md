# C20. A council that was lost while its clocks were ahead could not be replaced until that date

**Status:** fixed

**Found by.** Somebody who read the code. Who it was is not on record.

**How it showed.** It was found by reading. If the last block had tomorrow's date, `recover` said until then that the council made a block 0 s ago, and so was not lost.

**Cause.** A block's age was this machine's clock less its date, and never under zero. `recover` wants ten seconds of it, and a node three before it pledges.

**Fix.** A block whose date is still to come is as old as the time since it arrived, by a clock that cannot be set. `recover` watches such a log until it has stood still for ten seconds, or for a minute at most.
A node whose own clock is slow now also notices when the log stops.

**Test.** In `network/decrees.rs`: `a_council_that_is_lost_while_its_clocks_are_ahead_can_be_replaced`, which was an expected failure. It now also saves and counts trips afterwards.
A decree makes its block from the future, so no clock in it is wrong. No test has a live council with such dates.

**Cost.** Each step of such a recovery takes ten seconds more. A drafter whose clock is slow waits a minute to hear that a live council is not lost.

**Second reading.** It read for a live council that is taken for lost, by a slow clock, a restart or a block that is sent again. Every block that arrives starts the wait anew, and it found none.
