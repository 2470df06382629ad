# C26. After a decree, an analyst whose time ran out was told that trips could be given up

**Status:** fixed

**Found by.** Somebody who attacked the later fixes to decrees, with lying leaders.

**How it showed.** Lying leaders slowed a salvage from two heirs, and a question's 180 s ran out with 4 of 40 batches to come. The command refused the job, and spoke of the groups excluding those trips as lost.
They were on their way. Groups that took the hint would have given up acknowledged trips.

**Cause.** At `--timeout` the client counted the holders that the log knows. After a decree the log may not know them yet. The refusal that comes before a timeout allowed for that, and this one did not.

**Fix.** Both ask first whether the log knows a partition's holders. If it may not, a timeout is only a timeout, with exit code 4, and the job is refused once no part has arrived for two minutes.

**Test.** `heirs::trips_whose_deeds_cannot_show_their_descent_…` now asks while the heirs wait. Without the fix it is told that none of them is left. The run with the lying leaders was not repeated.

**Cost.** Trips that are really lost before their partition's first handoff after a decree take two minutes to be called so, whatever the timeout.
That later refusal has the same words, also while heirs wait for [`accept-term`](K46-old-councils-forge.md), which only their nodes' logs ask for.

**Second reading.** By reading, it found no test or promise that needs the old refusal. A client that has not yet heard of the decree can still give it.
