# MD3. A withdrawal's notice lost its date in the archive

**Status:** fixed

**Found by.** A test of the mend for [RC1](../withdrawals-in-order.md).

**How it showed.** `withdraw` was paused after its notice, and a file of the 20 old trips and 5 more was sent. If that was before the notice was retired, the sender finished the withdrawal, and 25 trips counted (8 of 8).
If it was after, the resumed command took the new file too (8 of 8). It took an `--archive-after` of under an hour.

**Cause.** `repair/src/archiving/contents.rs` gave an upload without trips a zero nonce, and the notice's date is in its nonce.

**Fix.** An object keeps that nonce. But a driver's running hash covers it. An object that was keyed under rules 4, and is encrypted or made again under rules 5, must therefore still have zeros, or its drivers could never recall again.
The directory now says how many objects [came from rules 4](../finding-a-drivers-objects.md), and those stay as they were.

Keeping a notice out of the archive for its hour would have needed no such care, but any driver could then have held retirement up for an hour at a time.

**Test.** `so_is_one_that_comes_once_the_withdrawals_notice_has_been_retired`, in `network/racing.rs`.

**Cost.** None. The field was there.
