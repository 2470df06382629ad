# U4. One file counted twice if it was sent with two time zones

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A file in Ledgerline's own columns was sent with one `--timezone` and then, to correct that, with another. The pool had 10 trips of 5, and no row was listed.
The same went for times in UTC, sent with a zone and without.

**Cause.** Two trips from those columns are one only if they are equal, since the file states them as they are to be stored. That was also applied to
trips that the driver's options had changed. So another `--set` or `--rename` counted a file twice as well.

**Fix.** Each trip is compared with what its row gives when the driver says nothing. If it differs, it is tagged as [an export's](E4-K10-K11-trips-count-twice.md), and is known
by its time. That is decided trip by trip, so an option that changes nothing of a trip does not change its tag. The page does the same.

**Tests.** `a_file_in_our_own_columns_counts_once_whatever_its_driver_says_of_it`, and the last three cases of `web/test/overlaps.test.ts`.

**Cost.** Such a file is read twice. The second sending is left out and listed, so a wrong zone is corrected by withdrawing. A trip that was changed is also left out if it overlaps another that was saved from another file.
