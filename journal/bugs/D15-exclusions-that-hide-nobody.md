# D15. Exclusions that changed nothing counted towards the ten

**Status:** fixed for revoked and withdrawn drivers; open for those whose trips were lost, or who saved none

**Found by.** A test of withdrawals beside revocations, without editions.

**How it showed.** The groups revoked ten drivers, and nine of those withdrew, to have their shares erased. The next driver's withdrawal took effect at once, and two totals differed by that driver's five trips.

**Cause.** `settle` counted every driver with an exclusion that waited, whether or not it would leave anything out.

**Fix.** Under rules 3 an exclusion counts only if it meets none of its driver's that is in effect. `withdraw` says how many more are needed by the same count.

**Not chosen.** Asking whether one in effect covers it wholly misses the other order: a revocation covers all positions, and the state does not know whether a driver who withdrew has uploaded since.
Giving such an exclusion effect at once would then publish those later uploads alone.

**What is left.** The state has the numbers of lost batches, but not their drivers, and a withdrawal names only its first batch. Not counting any withdrawal that spans a loss would make every older driver wait a month, so that was not built.
A revocation of a pseudonym that saved nothing counts too. With editions, the next version still waits for ten contributors.

**Tests.** `drivers_who_are_left_out_already_are_no_cover_for_a_withdrawal` in the ledger's `exclusions.rs`, and one in its `open_bugs`.

**Cost.** Such an exclusion may wait longer, up to the month. That includes the revocation of a driver who withdrew and then uploaded again.
