# L2. A liar kept a signed re-sharing back, and one lost disk then lost the batch (also M2)

**Status:** fixed. What can be done within the 15 seconds is K4.

**Found by.** The review of keeping (L2) and the review of the committee's protocols (M2), at db05a7c.

**How it showed.** A liar had a re-sharing signed while one honest holder restarted, and posted it when another had lost its disk. The log dropped
the first, and the one honest member that was left with shares replaced them. Questions were refused for good.

**Cause.** A `Resharing` named the one before it and no time, so in a quiet partition it counted for ever.

**Fix.** It has `made_ms` in place of `previous`, and counts for 15 seconds. A member signs only once it has read the log up to that time and found none of
the loads in it. The log remembers each load for those 15 seconds, and takes none twice, since its signers may have replaced it by then.

**Tests.** In `network/misleading.rs`, `a_re_sharing_that_was_signed_long_ago_loses_nothing` and, with two liars among seven,
`a_resharing_that_a_liar_has_kept_back_drops_no_honest_holder`. In `rules/batches.rs`, `a_resharing_counts_only_for_a_moment_after_it_is_signed`
and `no_resharing_voids_another_and_none_is_taken_twice`.

**Cost.** The entry, the state and the names of sharings change. No re-sharing gets in while entries take over 15 seconds to reach the log.

**Second reader.** By reading, it tried a load again within the 15 seconds and after them, signed anew with a later time, and two overlapping re-sharings in either order. None got through.
