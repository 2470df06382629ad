# K18. After a split, `status` gives each half an even share of the earlier rows

**Status:** open

**How it shows.** If all earlier drivers fall in one half, each half is still said to have half of the uploads and rows. The sum is right.
Answers do not rest on these figures, and nor does the bound on a partition's size, for which members count their own rows.

**Cause.** The state lists no drivers, so it cannot tell how they fall.

**Fix.** None was tried. The first committee of each half could sign for its true size when it takes its seat.

**Test.** `splits::open_bugs::each_half_counts_its_own_drivers_uploads` is expected to fail.
