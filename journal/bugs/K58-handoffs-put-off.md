# K58. Committees were not always handed over each epoch

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** On separate machines, under a queue of jobs, partitions were handed over 3 and 4 times in 23 epochs.

**Cause.** Handoffs gave way to jobs without end, which was mended before. And a partition that an epoch's draw found in a handoff, however near its end, kept its members for another
whole epoch. A group could bring that about by leaving, and put off a split likewise.

**Fix.** Such a partition calls a muster as soon as its handoff ends, and is drawn afresh or split then. So each epoch gives each partition a fresh committee, unless a handoff takes longer
than an epoch, and then one follows another. Nothing can do more than that.

**Tests.** `obstruction::a_partition_that_an_epoch_finds_in_a_handoff_gets_its_fresh_committee_when_that_ends`. The simulator's `queue` had 21 handoffs by the 22nd epoch, which is all.
The run on separate machines has not been repeated.

**Cost.** A muster for each such partition, and the handoff that it used to skip.

**Second reader.** Looked for musters without end, and at splits between epochs, by reading and with epochs of 4 s on processes.

**Planted.** The test fails if no partition is ever overdue.
