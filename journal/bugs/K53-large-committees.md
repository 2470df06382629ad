# K53. Soundness falls with the committee's size

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** By reading. A dealing is sound to 2^(n+1)/p² for each set of hashes tried. That is 2^-96 at 31 seats, and 2^-63 at the 64 that a charter
could have. An exhaustive rescue has 2^-37 at 31, and about 2^-7 at 64.

**Cause.** Liars get a chance for each subset of the seats, and the charter was limited only by the width of a set of seats.

**Fix.** A charter with committees of over 31 is refused, and `plan` and `charter draft` offer none. The lab still measures larger ones.
A rescue had 2^-37 at 31 seats because it could try 85 million subsets before an honest one. It now turns to those of the first 2t+1 senders after 16,384, which gives 2^-44 there, and 2^-48 at 22.
Trying transcripts cannot raise that. A second seal on each row would square it, at the price of a column in every batch.

**Test.** `membership::no_charter_has_committees_so_large_that_a_dealing_can_be_forged`, and `seal::tests::among_22_senders_every_subset_of_15_is_tried_early`.

**Cost.** No network can have committees of 34 to 64. The forecast's test of extremes now has 31 as its largest, and checks that 34 is refused.

**Second reader.** Checked that the forecast's changed test is as strict.
