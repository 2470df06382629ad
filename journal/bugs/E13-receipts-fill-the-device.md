# E13. The device's store of receipts filled up

**Status:** fixed

**Found by.** The review of gateways, importers and pages at db05a7c.

**How it showed.** By reading. Each receipt kept the tags of its whole file, so some 30 weekly exports passed a browser's 5 MB. The page then said that a receipt was kept when it was not.

**Cause.** A receipt held the testimony from which the page had learnt the tags.

**Fix.** It holds one last account, which lists the uploads' positions and no tag. If the device still has no room, the page says so.

**Test.** `a receipt is short, however many trips it is for`, in `web/test/resending.test.ts`. The warning has no test.

**Cost.** None. Receipts that are already stored keep their size.
