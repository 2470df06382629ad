# RP2, FS3, FS4. Repairs crawl beside pauses, or a broken link between holders

**Status:** open. The fixes are written, and have not been through the whole suite of tests.

**Found by.** The run at full size, and a test of repairs.

**How it showed.** Three of ten lose their shares, and amid the top-up two holders lose their link. It took 72 s for 33, and after a pause it had not ended in 140 s.
In the simulator, a handoff among ten whose bytes need 19 s took 76 beside two members who pause.

**Cause.** The window of parts closes when pauses make parts slow, though the lines are idle. A member that misses one call has whole loads carried again. Across a broken link each note is asked for only after a timeout.

**Fix.** [These 22 commits](../mending-a-storm.patch) apply with `git am`. They bring their tests, and their own entries with every figure, which replace this one.
The first three are of the home's stock. They and the other 19 were each tested without the rest, and only in part.
