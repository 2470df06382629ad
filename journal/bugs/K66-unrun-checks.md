# K66. No one commit has passed every long check

**Status:** open

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** By reading the record. Many parts of `make check`, the hour and the planted bugs had not run on recent code.

**Cause.** Together they take many hours, and the code changed meanwhile. Some parts also fail, for bugs that are open.

**What was tried.** Parts were run after each set of fixes. [docs/reliability.md](../../docs/contributing/reliability.md#every-part-of-make-check) has each one's last run.
The hour was started on 8aac65f, on 18 cores of a shared machine. It filled them, broke P17 once, and [was stopped after ten minutes](../earlier-checks.md#an-hour-on-200-nodes). It needs a larger machine, and one to itself.
[The next try](../third-checks.md), on 3c62f0e6, had ten cores for 70 minutes. That was too little for all the parts, and five failed.
[Another](../third-checks.md#a-second-try), on 78276ff1, ran fourteen parts on twelve cores. Nine passed.

**Test.** `checks/tests/open_bugs/test_k66.py` reads that table, and is expected to fail. A test beside it demands a row for every part, since three had none.

**Cost.** None to the system.
