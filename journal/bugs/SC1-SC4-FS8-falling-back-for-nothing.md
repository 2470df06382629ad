# SC1, SC4, FS8. A committee fell back though nobody had lied

**Status:** fixed. It has not been run again at full size, so that these were all of FS8's causes is inferred.

**Found by** the second run at full size (FS8), and by tests of jobs beside slow members on real nodes (SC1, SC4).

**How it showed.** 30 or 31 of 32 partitions fell back to ordinary attempts in a scan's first round. Among ten, one line of 10 Mbit/s had eight or nine members fall back in every try (SC4), and one pause of 4 s did in three tries of fifteen (SC1).
Twice it came with no fault at all, when two members planned one chunk at once.

**Cause.** A member fell back, for all of the job, on joining any second plan for any chunk. Its one excuse was that it took one of the first crew for gone at that instant.
A laggard is not gone. Members' detectors give a paused one up at different times. And a second plan does not show that the first has failed.

**Fix.** Only a wrong share in an opening, or a result kept from a follower, has a chunk fall back, and only that chunk. Other failures get another crew. See [the decision](../falling-back.md).

**Tests.** `scans::no_chunk_falls_back_for_a_slow_line` in `lab/tests/world.rs`: its scenario had 27 crew-only attempts and 44 ordinary ones before, and has 64 and 7.
In `lab/tests/attacks/crew_only.rs` are those for stallers, a second plan, a wrong share for one member, and the bound on crew-only attempts.

**Cost.** None in calm. Liars who are never named can waste every chunk once, and not only those under way. In the jobs that we ran that cost between 4% less and 6% more bytes.
