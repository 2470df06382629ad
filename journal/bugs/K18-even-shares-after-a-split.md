# K18. After a split, `status` gave each half an even share of the earlier rows

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** With all earlier drivers in one half, each half was said to have half of the uploads and rows. Only the sum was right.

**Cause.** The state lists no drivers, so it could not tell how they fall.

**Fix.** It counts, as batches are saved, how much is in the lower half of each range. That is exact for the next split, and says nothing of the one after. So the members who
sign a half's first Seat, which comes before it can split again, also sign for how its earlier batches fall. Each has worked that out from the records.
Batches that were given up with a whole partition have no records, and from a second split on count in the upper half.

**Tests.** `splits::each_half_counts_its_own_drivers_uploads`, which was an expected failure, and `and_so_does_each_half_of_a_half_on_the_word_of_its_first_committee`. The simulator's `growth`
holds each partition's count to the receipts after two splits, and fails if members sign for nothing.

**Cost.** A partition and a `Handover` have 32 bytes more.

**Second reader.** Grew a network from 4 to 20 nodes through two rounds of splits, and the halves were exact. By reading, tried a liar's count, and a partition that has begun again.
