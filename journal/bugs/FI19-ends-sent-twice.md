# FI19. Notes with an end and a length counted twice

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** Four trips were sent again with the clock and the wait both corrected, and the pool had eight. So it went with two trips whose year and `pay_has_tips` were corrected.

**Cause.** Saved trips were sought at the starts that other answers would give. Where the start is the end less the length, each answer about the length moves it.

**Fix.** Notes are also sought by their ends, which a tag's start and span give, and other answers are worked out from the time that is written. Listing the other lengths instead would take every unit of every set of columns.
The same day and time in another year needs only the length or the amounts to be equal.

**Test.** `web/test/corrections.test.ts`.

**Cost.** Two more passes over the saved tags. No tag changes.
