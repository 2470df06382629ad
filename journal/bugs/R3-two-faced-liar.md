# R3. The lab's two-faced liar was sometimes named for a wrong transfer

**Status:** fixed

**Found by.** A run of `make check-liars-1`. Who ran it is not on record.

**How it showed.** `make check-liars-1` failed its test of innocence, on other code. The verdict was true.

**Cause.** The lab's. The liar drew by chance whom to show its made-up dealing, and sometimes drew a whole crew, for whom that was then its only one.

**Fix.** When the draw would give a quorum, it shows that dealing to its victim alone. The check is as it was.

**Test.** `lab/src/liar/tap.rs`, `a_two_faced_liar_shows_its_second_face_to_some_and_never_to_a_quorum`. `make check-liars-1` has passed since.

**Cost.** None.

**Planted.** The test fails with the old draw.
