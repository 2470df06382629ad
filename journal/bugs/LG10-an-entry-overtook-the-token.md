# LG10: a restarted councillor's entry overtook its token

**Found by** CI: `a_member_with_an_old_disk_does_not_make_up_a_quorum_while_another_is_unheard` stalled. It never was in a release.

**How it showed.** 11 of 150 copies of that test, run side by side, ended with "the council has stalled".

**Cause.** A member that restarts votes only after a block has its token. The token is its first entry, so any later entry of its own in a block shows that it can vote.
The fix of LG1 made repeats seldom. A leader whose link came up late missed the token, got the next entry at once, and ordered that alone. If another member then stopped, the one with the old disk could never join.

**Fix.** While the token waits, it opens every message about the pool. That costs 38 bytes a message, until the first block after a restart.

**Tests.** `a_member_that_missed_the_token_gets_it_before_a_later_entry` in `council/src/pool/tests.rs`. The test above is unchanged, and passed 300 of 300.

**Wrong guess.** The machine's load was suspected, since the test had passed twice on the same code.
