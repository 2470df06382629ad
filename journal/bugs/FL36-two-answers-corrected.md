# FL36. A file counted twice if several answers about it were corrected at once

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** Four trips were sent with `clock=am` and `pay_has_tips=no`, and then with `pm` and `yes`: 8 trips, and $100 for $46. So it went with either of those and the order of the dates, or the app.

**Cause.** Every sign of a moved trip needed the same app, length, distance and base pay.

**Tried first.** Notes were matched by their lengths, their times on a clock of twelve hours and their dates' numbers in any order. That needs three trips, and fails once an answer changes the length too. It stays, for files that were edited.

**Fix.** The importer gives each trip every start that other answers about its row would give. Those are not stored, so tags keep their form, and earlier releases' trips are known too.
If most of the new trips have a saved one at such a start, the driver is asked, whatever the lengths and amounts, and under any app that was their word. Where the date is only their word, the times of day are held against each upload.

**Test.** `web/test/corrections.test.ts` sends one file with random answers, 1,000 times by the page and 18 by the command. `overlaps.test.ts` has edited files.

**Cost.** A question if most of a file's trips begin in the same minute as another app's, and either app is the driver's word. The test of two apps at once had just one trip, and is now among those that are asked about.
