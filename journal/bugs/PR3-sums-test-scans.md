# PR3. The sums test never read the summary

**Status:** fixed

**Found by.** A check of clients' requests against the promises, at 49f3c0c.

**How it showed.** With 96% of the trips summarised, a standard sum still read three quarters as much.

**Cause.** The test is a copy of a job that has not begun, so its start was 0, and the three minutes in which a job reads the summary were over at once. Stock and packing went by the same zero.

**Fix.** Under rules 3 the test has its own start. One that is running at the switch still scans.

**Test.** `the_sums_test_is_timed_from_its_own_start` in the ledger's `derived/summaries.rs`.

**Cost.** A change of the rules.
