# TS5. A test took an earlier top-up for the repair that it waited for

**Status:** fixed

**Found by** CI, once.

**How it showed.** `the_data_is_rescued_from_t_plus_one_disks` found no rescue in the logs, 2 s after two disks were wiped.

**Cause.** Four tests waited for any line that told of new sharings, and then for the log to list every member as a holder. One member had missed a batch of the load, and its top-up had left such a line. The log had not yet heard of the loss.
So both waits ended at once. The other three tests could pass in that way without meeting their case.

**Fix.** The line must be later than the member's word of its loss. No limit or workload changed.
