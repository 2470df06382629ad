# RS8. A decree dropped an edition that had been answered

- **Status.** Fixed, under rules 3. Dropped uploads that are sent again are [D13](D13-lost-trips-count-as-new.md).
- **Found by.** A test of the researcher's clients.
- **How it showed.** After a decree with `--unpledged`, one driver saved one trip, and a standard total was answered at once. Less the total from before the decree, it was that trip.
- **Cause.** The decreed state had the uploads and not their edition, so their drivers were still new.
- **Fix.** Such a decree takes all that it keeps to have been answered, by a job of every kind (`Jobs::assume_answered`). It counts as an edition that nobody can name, uses up the uploads as a study does,
  and has small cities count from there.
- **What else was looked at,** by reading. A job that was admitted before the cut runs again on the same version, and gives the same answer. The sums test's buckets go by the edition before, so they change too.
  A dropped list of small cities does no harm, since every city counts from the decree. An approved job that was not yet admitted could run a second time, on ten new drivers, until [RS13](RS13-RS14-false-reasons.md) was fixed.
- **Test.** `crates/ledger/tests/rules/forgetting.rs` has the edition, the study and the small city, and each failed without the fix. `checks/prying/decrees.py` has the attack.
- **Cost.** After such a decree, a fresh answer waits for ten drivers, unless nothing was saved since the last common edition. Earlier editions can still be named.
