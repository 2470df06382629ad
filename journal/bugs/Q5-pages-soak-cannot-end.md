# Q5. The pages' soak could not end

**Status:** fixed; the test was wrong

**Found by.** A run of the long checks, in `make check-web`.

**How it showed.** `make check-web` had not been run for a long time. On bf7e9a6 it waited in vain for "5,000 trips saved", and the pool had 4,996.

**Cause.** Four of its made-up trips fall on nights when clocks change. The importer now leaves those out and says so, since their length is not known. The other trips' count, pay and time were all exact.

**Fix.** `uberExport` moves those four to later in the night. The soak's assertions and limits are as they were.

**Test.** `make check-web`, which then passed on the same programs.

**Cost.** None.
