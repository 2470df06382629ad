# H11. A split copied each batch whole, outside the budget of memory

- **Status.** Fixed for splits. A node whose disk is too full for its jobs' results still keeps them in memory.
- **Found by.** A reading of the code.
- **How it showed.** It was not run. The largest upload is a batch of over 200 MB.
- **Cause.** The store staged only elements that were all in memory.
- **Fix.** `Store::stage_from` has a few columns read at a time, about 8 MB, and the split uses that.
- **Test.** `a_large_batch_is_staged_a_few_columns_at_a_time_and_not_at_all_if_one_cannot_be_read`, in `store/src/tests/folders.rs`. No test measures a node in a split.
- **Cost.** The estate is now read under the seat's lock for staging.
