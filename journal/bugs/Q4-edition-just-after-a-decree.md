# Q4. An edition that was made just after a decree could not be named

**Status:** fixed

**Found by.** The check of the promises, in the ordeal.

**How it showed.** In the ordeal, jobs were answered at version 1000000000, and `--version 1000000000` was then refused as no version (P33). No answer was wrong.

**Cause.** It came with the [jump of positions](C1-C2-C3-K1-decree-drops-trips.md) at a decree. An edition whose time has come takes the log's last position, which is then the one that it resumes from. That was counted among the dropped ones.

**Fix.** Only positions below it are.

**Test.** `holds::an_edition_that_is_made_before_any_entry_after_a_decree_can_be_named`, in the ledger's rules.

**Cost.** None.
