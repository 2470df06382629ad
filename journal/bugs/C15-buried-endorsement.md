# C15. A liar could bury a snapshot's endorsement

**Status:** fixed

**Found by.** The review of the council at db05a7c.

**How it showed.** Behind as many forged endorsements as the council has seats, the true one was passed over, and nobody offers one twice.

**Cause.** `Candidates::endorse` read only so many of a block's endorsements.

**Fix.** It reads them all. Their weights hold a block to 64.

**Test.** `an_endorsement_counts_behind_any_number_that_are_forged`, in `node/src/log/snapshots.rs`.

**Cost.** Up to 64 pairings for a liar's block, as for one full of verdicts.

**Second reading.** It found nothing to mend.
