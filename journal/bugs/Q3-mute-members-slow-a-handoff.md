# Q3. Two mute members of seven make a handoff outlast two epochs

**Status:** fixed

**Found by.** A run of the slow tests, which had been in no make target.

**How it showed.** `liars::through_handoffs::mute`, which was in no make target, failed: with epochs of 40 s and 21,000 rows there was one handoff in 180 s (P12). It took 86 s.

**Cause.** By reading: a mute member joins an errand and answers no roll call. Each leader then waited for it as for a receiver that a dealer holds up ([M3](M3-late-parcels.md)), which is 20 to 25 s. And a
handoff that crossed an epoch's draw cost the partition that draw ([K58](K58-handoffs-put-off.md)).

**Fix.** A leader does not wait for a receiver that is not in its plan, and K58 is fixed. A mute leader still costs its fellows up to 35 s before they stop waiting for it.

**Test.** That one, in `make check-slow`. It passed in both runs since, in 110 s. The two fixes were not tried apart.

**Cost.** None that is known.
