# PG33. Saved rows were asked about again, and then dropped from the pay

**Status:** fixed

**Found by.** A test of the driver's page. Two stacked orders were ticked as trips, and saved. In next week's file they were unticked, and the main button gave $51.25 for $66.25.

**Cause.** The answer was a list of row numbers, which mean nothing in another file, and so was thrown away.

| Option | Outcome |
| --- | --- |
| Keep the row numbers | Wrong once a row is put above them |
| Ask the pool: a saved row is a trip | Works on a new phone. Forgets each row that was *no* trip, such as a day's total, and must wait for the network |
| Keep each verdict under a digest of its row's cells and of the doubt | Works at once, and for both answers, but on one device |

The last two are both used. Leave to drop an unreadable row is kept in the same way: as a count it would have let another row go unasked.
Rows that are settled are folded away, where they can still be changed. With nothing ticked, the button that leaves all out is no longer the main one.

**What failed.** On a new phone the trips vanished as they were saved. The page forgets what is saved for a moment after each sending, and the verdicts went with that. The browser test caught it.

**Test.** `web/test/verdicts.test.ts`, and `web/test/browser/notes.ts` on two phones.
