# E16. One liar could make a long-standing driver's `contribute` time out

**Status:** fixed

**Found by.** The review of gateways, importers and pages at db05a7c.

**How it showed.** By reading. A member that gave one upload every two seconds was never left.

**Cause.** The patience was for each call, and not for the member.

**Fix.** A member has that long in all. The next goes on from where it stopped.

**Test.** `freshness::a_member_that_drips_a_drivers_uploads_is_left`. The lab's `dawdler` now recalls uploads one at a time.

**Cost.** None.
