# FL39. A trip was saved though its driver had said that it was a saved one

**Status:** fixed

**Found by.** Reading the client, while fixing FL36.

**How it showed.** Two trips were asked about, and the driver gave `--other-trips` for the first. Both were saved.

**Cause.** Both clients sift the file again after each upload. Some signs take several trips, and the one that was now saved no longer counted.

**Fix.** A trip that the driver vouches for stays among the signs.

**Test.** "a trip that is said to be a saved one stays out", in `web/test/overlaps.test.ts`.

**Cost.** None.
