# E5, L13. After a withdrawal and a loss, the page saved every trip several times

**Status:** fixed

**Found by.** The review of gateways, importers and pages (E5) and the review of keeping (L13), at db05a7c.

**How it showed.** A driver withdrew three uploads on the page. Their partition later lost every batch, and the groups gave those up.
The driver sent 5 trips from the same phone, and the pool counted 20.

**Cause.** The wallet kept a withdrawal as a number of first uploads. A partition that has lost everything numbers uploads from 0 again,
so the page took its three next uploads for withdrawn, and sent their trips again each time.

**Fix.** The wallet keeps nothing of a withdrawal. It did so only because members might be a moment behind, and their testimony is now [always fresh](L11-PB1-E14-stale-receipts.md).

**Test.** `a driver who once withdrew sends lost trips again, and they count once`, in `web/test/resending.test.ts`.

**Cost.** None. The old field of a wallet is ignored.
