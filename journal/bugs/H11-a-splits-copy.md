# H11. A split copied each batch whole, outside the budget of memory

- **Status.** Fixed.
- **Found by.** A reading of the code.
- **How it showed.** It was not run. The largest upload is a batch of over 200 MB.
- **Cause.** The store staged only elements that were all in memory.
- **Fix.** `Store::stage_from` has a few columns read at a time, about 8 MB, and the split uses that.
- **Test.** `a_large_batch_is_staged_a_few_columns_at_a_time_and_not_at_all_if_one_cannot_be_read`, in `store/src/tests/folders.rs`. No test measures a node in a split.
- **Cost.** The estate is now read under the seat's lock for staging.

## A full disk

- **Cause.** Results and uploads that the disk did not take stayed in memory. Other uses made way for them, but nothing stopped them short of `memory_gb`.
- **Fix.** Each has a ceiling, 352 and 224 MB, and both fit in the budget with every floor. Beyond it the node gives up its heaviest job, or refuses the upload for a full disk.
  Abstaining, as errands do, was not chosen: with over t such members the job would wait for its deadline with no reason.
- **Tests.** `a_member_with_room_for_its_sums_neither_in_memory_nor_on_disk_leaves_the_job_to_the_others` in `network/memory.rs`, with a room of zero, and a test of both ceilings in `jobs/attic.rs`. No node was measured at a ceiling, and no test has an upload refused there.
- **Cost.** If over t members have full disks, such a job is refused for its memory, where it might have been answered with gigabytes.
