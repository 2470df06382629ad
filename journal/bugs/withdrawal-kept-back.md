# A withdrawal that was kept back took trips that were saved later

**Status:** fixed

**Found by.** The review of keeping at db05a7c, by reading.

**How it showed.** By reading. If `withdraw` timed out, a node that had kept the entry could post it within the hour, after the driver had saved more.

**Cause.** It took all uploads up to its own position.

**Fix.** The driver signs the position of the last upload that it takes back. A driver's sixteenth still takes all, since it ends the enrolment.

**Test.** `a_withdrawal_that_is_held_back_takes_no_upload_that_was_saved_since`, in the ledger's `exclusions.rs`.

**Cost.** A withdrawal has a new field. In `excluded`, `through` is now that position.
