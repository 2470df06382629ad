# Q3. Two mute members of seven make a handoff outlast two epochs

**Status:** open

**How it showed.** `liars::through_handoffs::mute`, which was in no make target, failed: with epochs of 40 s and 21,000 rows there was one handoff in 180 s (P12). It took 86 s.

**Cause.** Not traced to the end. The mute members led errands that came to nothing, and honest ones took 20 to 25 s each, though one of 194 batches took under 3 s.

**Fix.** None has been tried.

**Test.** That one, in `make check-slow`.
