# FL27. A trip was acknowledged and not saved, if its tag equalled another's

**Status:** partly fixed

**Found by.** A test of `load`, which searched for such a pair.

**How it showed.** Two rows got a receipt, and the pool had one.

**Cause.** Only 32 bits tell apart a driver's trips with the same start, platform, length, distance and base pay. The client dropped repeats by their tags.

**Fix.** Within an upload the command compares the trips themselves. Between uploads it has 8 more bits, in a byte that only merged trips had used, so a pair's chance is about 2^-40. It stays 2^-32 beside an earlier release's tag, and on the page, which would leave the second trip out as a rival anyway. No tag of a fixed length can make it zero, and every saved upload has tags of this length.

**Test.** `checks/tests/test_tags.py` counted 1 before, and 2 now, in one upload and in two. `sifting/tests.rs` finds equal tags.

**Cost.** A second copy of each trip while its upload is tagged.
