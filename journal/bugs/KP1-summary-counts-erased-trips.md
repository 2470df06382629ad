# KP1. A summary went on counting an upload that was erased

**Status:** fixed

**Found by.** A test of saving and keeping, at 49f3c0c.

**How it showed.** A driver's sixteenth withdrawal took effect while the committee was saving another upload of theirs. After the next handoff, a version that had counted 3,200 trips counted 4,224.

**Cause.** That withdrawal covers all positions to come. `excludes` cut its range off at the position that it was asked about, which does for a version. But a summary asks as of the last
exclusion, and about later batches too, so it counted the upload. `is_erased` had no such cut, so the next committee got zeros. `confine` took the two to agree, and let the summary be handed over. Jobs then subtracted zeros.

**Fix.** One function, `Removal::leaves_out`, says what an exclusion covers. Versions, summaries, erasure and deeds all go by it, and only the list in an answer is cut off at its version.
So whatever is erased is left out as of the position that `confine` compares.

That changes what a stored summary means, and the state cannot say which ones took in such an upload. So the switch to rules 3 drops every summary that is as of, or later than, an exclusion for good in its partition.

**Not chosen.** The log could refuse a batch with a revoked driver's upload. One driver could then void other drivers' batch, and the three rules would still differ. Members could abstain from subtracting erased rows, which is a fourth rule.

**Test.** `a_summary_that_is_handed_over_leaves_out_an_erased_upload_that_was_saved_after_its_withdrawal` and the one after it, in the ledger's `derived/summaries.rs`.

**Cost.** A partition with a revoked driver makes its summary again after the upgrade, and jobs scan meanwhile. An answer that was published wrong stays in the log. Asking again on its version gives the right one.
