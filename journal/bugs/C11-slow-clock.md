# C11. One clock that was six seconds slow, with f members down, stopped epochs and rotation

**Status:** fixed

**Found by.** The review of the council at db05a7c.

**How it showed.** On a council of four with one member dead, no epoch ended in 180 s, and the dead member kept its seat.

**Cause.** The slow member waited for the others' blocks to be timely, which outlasted the round. Only its own passed, and every wait needs f+1 leaders.

**Fix.** A voter goes by the latest time that f+1 leaders' proposals have shown, up to ten seconds ahead of its own clock.

**Test.** `a_slow_clock_is_put_right_by_more_leaders_than_may_lie_and_by_no_fewer`, in `council/src/clocks.rs`. The checker's `slow-clock` runs a node on one.

**Cost.** None.

**Second reading.** It found nothing to mend.
