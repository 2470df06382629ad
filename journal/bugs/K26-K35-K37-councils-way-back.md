# K26, K35, K37. Three ways in which a council did not mend itself

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How they showed.** All three were known from reading.

## K26. The engine panicked on a read that failed

**Cause.** Only writes were behind the fuse, and the library panics on a block whose checksum is wrong.

**Fix.** Reads are behind it too, and so are the archives of final blocks and certificates (`archives.rs`). The member stops, and its node takes the seat again.

The library also caches the last few hundred blocks, in archives that it opens itself, and panicked if one of those rotted while it ran. Their files now have a checksum in memory for each page (`cache.rs`),
which needs no knowledge of their format. Rot in the moment between reading them through at the start and opening them again would still go unseen.

**Tests.** `a_read_that_fails_ends_the_run_and_never_reaches_the_engine` in `runtime.rs`, and in `council/tests/council.rs`, `a_block_that_rots_under_a_running_member_stops_it_without_a_panic`. For the cache, `a_cached_block_that_rots_under_a_running_member_stops_it_without_a_panic` in `storage.rs`, which was expected to fail,
and `no_write_resize_or_restart_is_taken_for_rot` in `cache.rs`.

**Cost.** Each write to the cache reads a page first, and each read is made twice.

## K35. Liars kept a wiped member from its share

**Cause.** A wrong piece could not be traced, so the member drew quorums at random. With nine liars among 31, one in fourteen million is clean.

**Fix.** Each helper shows its masks times G. A wrong piece then convicts its helper, or sets it against a partner, and the member picks a quorum with no such dispute in it (`repair.rs`).
It cannot tell which of a pair lied, so nobody is named. With f liars *and* a wiped member there is no quorum of honest helpers, and it gets a share only in the next term.

**Test.** `liars_among_the_helpers_are_left_out_within_a_few_attempts`. **Cost.** 96 bytes and a curve multiplication for each pair of helpers.

## K37. A term that could not end piled up blocks

**Cause.** A term's blocks were erased only when the next term sat.

**Fix.** A member lets go of blocks that are 16,384 before the snapshot on its node's disk. One that has missed those skips to a block that its node has verified (`pruning.rs`).
A dead member still keeps its seat while no node may take it: an empty seat would count among the f just the same, and a smaller council would raise the liars' part.

**Test.** `a_long_term_lets_go_of_its_oldest_blocks_and_a_member_that_missed_them_still_comes_back`.

**Cost.** The archives' sections are shorter, so a term's folder has a new format. A member that skips blocks cannot see whether it led any of them, so only its votes can show that its disk is old.

**Planted.** The test of a failed read fails with reads outside the fuse. K35's fails if the helpers' masks are not compared.
