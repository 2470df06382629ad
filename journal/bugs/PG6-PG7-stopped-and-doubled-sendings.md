# PG6, PG7. The page hid unsaved parts, and kept the wrong tab's receipt

**Status:** fixed

**Found by.** A test of the pages.

**How it showed.** After a reload during a sending in parts it said only how many trips were saved. With two tabs, the receipt could say "No new trips".

**Cause.** An upload's note said nothing of the rest of its file. Of two receipts for one position, the first was kept.

**Fix.** The note has the number of later trips, and the driver's answers are kept with it. The receipt with more new trips is kept. The page also shows the sum of the hours. A receipt that is fetched on a new phone is still not kept, and can be fetched again.

**Test.** `web/test/interrupted.test.ts` and `store.test.ts`, which failed first.

**Cost.** None.
