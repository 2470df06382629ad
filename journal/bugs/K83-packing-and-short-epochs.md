# K83. With epochs of seconds, packing may not end

**Status:** open

**Found by.** Two tests of [packs and decrees](C28-packs-in-dropped-blocks.md), with epochs of 8 s on a crowded machine. Packing did not end in time in 3 runs of 60.

**Cause.** By reading, and not traced in those runs. No pack is due in a handoff, and an unfinished one is only in its committee's memory. So a pack must fit between one Release and the next draw.

**Why it stays.** Putting draws off for it would leave shares unrenewed, which was tried for jobs and [left out](K20-K24-jobs-and-handoffs.md). The log could take the sitting committee's pack during a handoff, but that gains only the time until Seat.
Neither was built for this. Nothing is lost: the trips stay in their larger form, and jobs read them.

**Test.** `a_pack_that_was_begun_before_a_draw_can_be_finished` in `ledger/tests/rules/derived/packs.rs`, which is expected to fail.

**A bulk load too.** At a load of 580 on 32 cores, with epochs of 8 s, the set-up of a test of splits had 4,600 of 8,000 trips saved after 180 s. Sixteen handoffs and fourteen batches had gone by.
That each draw ends the batch under way is a guess from those counts.
