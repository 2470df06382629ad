# FL26. A fraction of a second made another trip

**Status:** partly fixed

**Found by.** It was on the list of known issues.

**How it showed.** `load` saved four rows that differed only in the fraction of their start as four trips.

**Cause.** The tag hashed the start as it was written, and the pool stores whole seconds.

**Fix.** Starts are cut to the second before they are tagged. A trip is also looked for under the tag that earlier releases gave it, so their files can be sent again. If such a trip comes with another fraction, `load` still counts it again: its hash differs just as a late tip's would, and `load` must count that. Trying a thousand fractions would miss microseconds, and make false matches a thousand times likelier. `contribute` and the page leave it out.

**Test.** `checks/tests/test_tags.py` counted 4 before, and 1 now. `sifting/tests.rs` has the earlier tags, and what is left.

**Cost.** The page reports a trip that an earlier release saved with a fraction as left out, and not as sent before.
