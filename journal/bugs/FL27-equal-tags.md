# FL27. A trip was acknowledged and not saved, if its tag equalled another's

**Status:** partly fixed

**Found by.** A test of `load`, which searched for such a pair.

**How it showed.** Two rows got a receipt, and the pool had one.

**Cause.** Only 32 bits tell apart a driver's trips with the same start, platform, length, distance and base pay. The client dropped repeats by their tags.

**Fix.** Within an upload the command compares the trips themselves. Between uploads, and on the page, each such pair still has a chance of 2^-32. Only longer tags would lower that, and every saved upload has tags of this length.

**Test.** `checks/tests/test_tags.py` counted 1 before, and 2 now. `sifting/tests.rs` finds equal tags.

**Cost.** A second copy of each trip while its upload is tagged.

**Undone.** A fifth byte of the hash was put where only merged trips have their minutes. That changed what the earlier releases' vectors give for a row, which `checks/tests/test_formats.py` forbids.

**Why no fix is possible.** The saved tag is all that the client can know of the earlier trip, and there are more trips than tags of any fixed length. An equal tag is also what every trip that is sent again has. To ask the driver would be to ask about each of those, and `load` has nobody to ask.
