# FT4. The check of a sums job's version crashed

**Status:** fixed, in the check.

**Found by** a run of `make check-cases`, where `stale_sums_version` ended in an exception three times in four.

**Cause,** by reading. It paused two members of four to hold a job up, and read the first line of `jobs --open` six seconds later. A committee without a quorum has since come to be replaced and rescued in seconds.
So the job had often ended, and there was no line. That line could also have been a routine job's.

**Fix.** It pauses three, which leaves too few for a rescue. It follows the job by its name, and gives no verdict unless the job is unanswered, and on one side of its admission throughout the upload.

**Test.** The case itself, which passed twice. It counted none of the 38 and 45 trips that came after the admission.

**Cost.** None.
