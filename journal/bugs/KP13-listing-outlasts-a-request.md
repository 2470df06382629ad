# KP13. With very many small batches, listing the store outlasted a request for Seat or Release

**Status:** fixed

**Found by.** Reading, in a test of keeping on 49f3c0c.

**How it showed.** Only on a store by itself: no network of that size was run. It had 524,288 batches, as a partition of four million rows would if each batch had eight. A request has 5 s, and each lists afresh.

| Batches in a segment | Processor time, 256 batches at a time | 16,384 at a time |
| --- | --- | --- |
| 1,024 | 1.7 s | 0.7 s |
| 8,192 | 5.2 s | 0.6 s |

That was a development build on a crowded machine, where the 5.2 s took 14.

**Cause.** The listing shared the scrub's windows, and so parsed a segment's directory once for every 256 batches in it.

**Fix.** It goes segment by segment. A wider window would still parse one again for each range that is asked for. The time still grows with the batches, and the fix itself was not timed.

**Test.** `all_that_is_held_is_listed_with_one_look_at_each_segment` in the store's `folders.rs`. It tests the new call, so it has no failing run.

**Cost.** Eight bytes of memory for each batch, during the listing.
