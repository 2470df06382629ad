# AR12. A liar kept a lost object from being given up

**Status:** fixed for claims. For owners that are silent no fix is possible

**Found by.** [A check](../fourth-checks.md), for silent owners, and a reading of [the fix for AV4](../fragments-wherever-they-are.md), for the rest.

**How it showed.** Any node could say that it had all 1,024 fragments, or that its disk gave errors for all. No group then signed, and jobs that read the object waited.

**Cause.** A node that was not revoked was believed whatever it claimed.

**Fix.** It is believed, in claims and errors together, for its own slots and as many more as have passed from it. Of any others only what it really sends counts, with proofs, as it did for a revoked node. So a liar has no more say than by silence.

**What is left.** Owners who are silent, or claim their own slots, and with the honest fragments make up 256. Every answer that they give is one that honest owners behind a broken line, or with a slow disk, give too.
A rule that gave the object up in the one case would do so in the other, and lose trips that still exist, which is [AR4](AR4-former-owner-comes-back.md). Only their group knows which it is, and it says so with `group revoke`. A group that will not is expelled by the rest.

**Test.** `a_liar_that_claims_a_lost_object_or_a_failing_disk_is_believed_only_for_the_slots_that_have_passed_from_it`, in `archive/strays.rs`. Its former self asserted the veto.

**Cost.** None: two searches became one.
