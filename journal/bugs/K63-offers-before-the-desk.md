# K63. The test of sixteen uploads failed now and then

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** Once, under load, no member took any of the sixteen.

**Cause.** The test was wrong. A member opens its desk some time after the log has seated it, and until then answers `Unknown`, which means "offer it again".
The test offered each upload once. With every sync of a seat's folder slowed by 1.5 s it failed in just that way.

**Fix.** Every test of `network/hostile.rs` now waits until each desk refuses a forgery. The offers and the assertions are as they were, and it passes with the slow syncs.

**Test.** `of_sixteen_uploads_that_reach_each_member_in_another_order_a_quorum_takes_the_same_one`.

**Cost.** None.

**Second reader.** Found the test as strict: only a wait is added.
