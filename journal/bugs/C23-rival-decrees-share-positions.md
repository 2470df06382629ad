# C23. Two rival decrees from one block gave out the same positions

**Status:** fixed

**Found by.** Somebody who attacked the fixes to decrees and had written none of them, by reading.

**How it showed.** By reading, from the question whether a page could go stale after two such decrees. It cannot, since it has one council's key. But both logs went on from the same billion.
A version that was named in the first was then taken for the second's at that position, with other trips.

**Cause.** Where a log went on depended on the block alone.

**Fix.** It goes on from a thousand times the decree's date in milliseconds, if that is more. The later decree then begins beyond all that the earlier can have given out, unless that
has made a thousand entries for each millisecond between their drafts.

**Test.** The ledger's `heirs::two_rival_decrees_from_one_block_give_out_different_positions`. `web/test/bulletins.test.ts` now tests which bulletin a page goes by.

**Cost.** After a decree, positions have sixteen digits.

**Second reading.** It read the fix, and found that the first handoff after a decree now carries on with up to t vacancies, as one that was begun anew does. That is harmless.
