# K53. Soundness falls with the committee's size

**Status:** partly fixed

**How it showed.** By reading. A dealing is sound to 2^(n+1)/p² for each set of hashes tried. That is 2^-96 at 31 seats, and 2^-63 at the 64 that a charter
could have. An exhaustive rescue has 2^-37 at 31, and about 2^-7 at 64.

**Cause.** Liars get a chance for each subset of the seats, and the charter was limited only by the width of a set of seats.

**Fix.** A charter with committees of over 31 is refused, and `plan` and `charter draft` offer none. The lab still measures larger ones.
What is left is the rescue's 2^-37 at 31 seats, which cannot be raised by trying transcripts. A second seal on each row would square it, and has not been tried.

**Test.** `membership::no_charter_has_committees_so_large_that_a_dealing_can_be_forged`.

**Cost.** No network can have committees of 34 to 64. The forecast's test of extremes now has 31 as its largest, and checks that 34 is refused.

**Second reader.** Checked that the forecast's changed test is as strict.
