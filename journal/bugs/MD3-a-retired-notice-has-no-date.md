# MD3. A withdrawal's notice loses its date in the archive

**Status:** open

**Found by.** A test of the mend for [RC1](../withdrawals-in-order.md).

**How it showed.** `withdraw` is paused after its notice, and a file of the 20 old trips and 5 more is sent. If that is before the notice is retired, the sender finishes the withdrawal, and 25 trips count (8 of 8).
If it is after, the resumed command takes the new file too (8 of 8). That is still one valid order of the two, but not the one that the design gives.

**Cause.** `repair/src/archiving/contents.rs` gives an upload without trips a zero nonce, and the notice's date is in its nonce. It takes an `--archive-after` of under an hour. The default is two.

**Not shown.** A withdrawer that remembers its notice might sign while a sender ignores it, and leave 5 of the 25, as in RC1. Three tries at that race did not do so.

It has no test in the project yet.
