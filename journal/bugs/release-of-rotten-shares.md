# Release. Members signed for shares that they had only listed

**Status:** fixed

**Found by.** The review of keeping at db05a7c, by reading.

**How it showed.** It was found by reading. A member whose new shares had rotted since its last scrub signed for the erasure of the old ones.

**Cause.** It looked only at what its files say that they hold.

**Fix.** It reads its whole store back first, and relies on that for 15 seconds and four times as long as it took.

**Test.** `misleading::a_member_whose_shares_have_rotted_signs_no_release`.

**Cost.** One more reading of the partition at each member in each handoff, for which Release waits.

**Second reader.** It checked by reading that the readings of 2t+1 members can overlap, and noted that a store which takes over four minutes to read can cost one needless draw.
