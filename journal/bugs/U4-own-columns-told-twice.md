# U4. One file counted twice if it was sent with two time zones

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A file in Ledgerline's own columns was sent with one `--timezone` and then, to correct that, with another. The pool had 10 trips of 5, and no row was listed.
The same went for times in UTC, sent with a zone and without.

**Cause.** Two trips from those columns are one only if they are equal, since the file states them as they are to be stored. That was also applied to
trips that the driver's options had changed. So another `--set` or `--rename` counted a file twice as well.

**Fix.** Each trip is compared with what its row gives when the driver says nothing. If it differs, it is tagged as [an export's](E4-K10-K11-trips-count-twice.md), and is known
by its time. That is decided trip by trip, so an option that changes nothing of a trip does not change its tag. The page does the same.

**Tests.** `a_file_in_our_own_columns_counts_once_whatever_its_driver_says_of_it`, and three cases of `web/test/overlaps.test.ts`, from "they have none" on.

**Cost.** Such a file is read twice. The second sending is left out and listed, so a wrong zone is corrected by withdrawing. A trip that was changed is also left out if it overlaps another that was saved from another file.

**Tried again.** A second tester sent one file with `--set platform=lyft` and then with `uber`, and the pool had 10 trips of 5. So it went with `--rename`, and for any table: rivals had to be of one platform.

A tag now says whether its platform is the driver's word, and 16 bits of its hash cover only the distance and the base pay. Trips of two platforms are rivals if one platform was told, and
they have the same start, distance and base pay. So a correction is caught even if the service, city or zone changes with it. A driver who works for two apps at once keeps both trips: always if
the files name their apps, and otherwise unless all three are equal, or the 16 bits are by chance. A trip that is left out is listed. The tests are four cases of `overlaps.test.ts`, from "the driver corrects the app" on.

That changed the format of tags, whose hash went from 56 bits to 48. A sending that corrects both the platform and the start, distance or pay is still taken for other work, since it looks the same as a second app's.
A third tester changed the app in the file's own column, and those trips counted again too. Each file then names its app, as with two apps at once, and that was left as it is.

**Later.** The driver is now asked if [only the file's app differs](FL1-FL25-PG4-N7-corrected-trips.md), and if the app is corrected [together with any other answers](FL36-two-answers-corrected.md). So they are if three trips or more keep their start and either their length or their amounts.
What is left is a file that was edited further than that. It then shares no more with the saved trips than a second app's file does, so no fix is possible short of questioning every driver who works for two. `open_bugs` in `sifting/tests.rs` has it.
