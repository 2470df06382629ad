# K6. A committee that vanished whole raised no alarm

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** With all of a committee killed, nobody was absent until the next muster, which could be an epoch away. `status` went on
showing its holders, no other committee took its contributions, and the groups could not give its batches up.

**Cause.** Only a member could raise the alarm, and only for its own fellows.

**Fix.** Each councillor probes one partition's committees in each grace period. If at most t answer, twice, it raises the alarm, which is
rationed like any member's. Jobs still wait for batches that cannot be rescued until the groups give them up, since answers must be exact.

**Test.** `disks::a_committee_that_vanishes_whole_is_missed_by_the_council`.

**Cost.** A committee's worth of probes for each councillor in each grace period.

**Second reader.** Read it against councillors who cry wolf, and found nothing.
