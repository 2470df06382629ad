# FL26. A fraction of a second made another trip

**Status:** partly fixed

**Found by.** It was on the list of known issues.

**How it showed.** `load` saved four rows that differed only in the fraction of their start as four trips.

**Cause.** The tag hashed the start as it was written, and the pool stores whole seconds.

**Fix.** Starts are cut to the second before they are tagged. A trip is also looked for under the tag that earlier releases gave it, so their files can be sent again. If it comes with another fraction, every millisecond is tried, and every microsecond of its own millisecond. That makes a false match 2,000 times likelier, so it is done only against trips that were saved before rules 3, with the same second, distance and base pay, and no more than four. A first attempt knew those by [a byte of the tag](FL27-equal-tags.md), and was undone. The upload's position says the same.

**What is left.** A trip that was saved with microseconds, and comes without its milliseconds, counts again in `load`. Its hash differs just as a late tip's would, and `load` must count that. A million fractions against 32 bits would drop one such row in 4,300, and nanoseconds one in five. The tag has no more bits, and nobody can read the shares, so no fix is possible that loses no trips. `contribute` and the page leave it out.

**Test.** `checks/tests/test_tags.py` counted 4 before, and 1 now. `sifting/tests.rs` has the earlier tags, and what is left.

**Cost.** Up to 2,000 hashes for such a trip, and one chance in two million for each pair that a row which differs only in its tip is taken for it. The page reports a trip that an earlier release saved with a fraction as left out, and not as sent before.
