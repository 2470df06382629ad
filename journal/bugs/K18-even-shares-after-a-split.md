# K18. After a split, `status` gave each half an even share of the earlier rows

**Status:** fixed

**How it showed.** If all earlier drivers fell in one half, each half was still said to have half of the uploads and rows. The bound on a job's memory rests on the same figures.

**Cause.** The state lists no drivers, so it could not tell how they fall.

**Fix.** The log sees each upload's driver as it is saved. So a partition counts uploads by the least ranges that halving it can ever make, and a split deals those out.

**Test.** `splits::each_half_counts_its_own_drivers_uploads`.

`the_state_does_not_grow_with_drivers_or_with_a_fickle_member` now sets those counts aside, and also wants the very same size after twice the drivers.

**Cost.** The state's format: up to 1.7 kB for each partition that the network was founded with. Each of those can become 128 at most, where the full size has 55 in all.
