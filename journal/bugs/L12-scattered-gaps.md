# L12. The log took batches that three of four held for lost

**Status:** fixed

**Found by.** The review of keeping at db05a7c.

**How it showed.** In the ledger alone: of 600 batches, each held by three members in turn, 344 had under two holders. No errand was led for those, and the groups could
have given them up.

**Cause.** The log keeps 64 ranges of missing batches for a seat, and took the gaps that it filled to keep to that for missing too.

**Fix.** It notes where it has filled gaps, and takes those batches for unknown. They cannot be given up, and their member is not dropped unless it is passed over. It never fills a
gap among the first 32 ranges. A member is topped up with what it is known to lack, and then tells the log of the next.

**Tests.** `a_batch_that_a_quorum_signed_for_and_holds_is_never_taken_for_lost` and `a_holder_that_the_log_has_lost_track_of_is_not_dropped_unheard` in `rules/batches.rs`.
No test on processes has so many gaps.

**Cost.** 16 bytes of state for each seat. Scattered gaps are topped up, or given up, some dozens at a time.

**Second reader.** By reading, it looked for a loop of claims, and for a gain to a liar who scatters its own gaps. It found neither.
