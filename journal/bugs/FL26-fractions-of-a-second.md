# FL26. A fraction of a second made another trip

**Status:** partly fixed

**Found by.** It was on the list of known issues.

**How it showed.** `load` saved four rows that differed only in the fraction of their start as four trips.

**Cause.** The tag hashed the start as it was written, and the pool stores whole seconds.

**Fix.** Starts are cut to the second before they are tagged. A trip is also looked for under the tag that earlier releases gave it, so their files can be sent again. If it comes with another fraction, every millisecond is tried, and every microsecond of its own millisecond. That was first rejected, since it makes a false match 2,000 times likelier. So it is done only against a lone saved trip with the same second, length, distance and pay, and only if an earlier release tagged it, which [new tags](FL27-equal-tags.md) now show. A trip that was saved with microseconds and comes without its milliseconds still counts again in `load`: trying a million fractions would drop one late tip's row in 4,000. `contribute` and the page leave it out.

**Test.** `checks/tests/test_tags.py` counted 4 before, and 1 now. `sifting/tests.rs` has the earlier tags, and what is left.

**Cost.** Up to 2,000 hashes for such a trip, and one chance in two million that a row which differs only in its tip is taken for it. The page reports a trip that an earlier release saved with a fraction as left out, and not as sent before.
