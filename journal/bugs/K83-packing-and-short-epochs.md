# K83. With epochs of seconds, packing may not end

**Status:** partly fixed

**Found by.** Two tests of [packs and decrees](C28-packs-in-dropped-blocks.md), with epochs of 8 s on a crowded machine. Packing did not end in time in 3 runs of 60.

**Cause.** By reading, and not traced in those runs. No pack is due in a handoff, and an unfinished one is only in its committee's memory. So a pack must fit between one Release and the next draw.

**Fix.** Under rules 5 the log takes the sitting committee's pack until Seat (`State::may_finish`), and members go on with one that they have begun unless other work is due. It is handed on like one that was made just before the draw.
None is begun in a handoff, which at full size needs the lines for hours. So a pack has from a Release to the next Seat.

**What is left.** A pack that takes longer than that still never ends. Its parts are shares of one committee, and no repair carries them. Putting draws off for it would leave shares unrenewed, which was tried for jobs and [left out](K20-K24-jobs-and-handoffs.md).
Nothing is lost: the trips stay in their larger form, and jobs read them. The runs that first showed it were not repeated, and no test has members finish such a pack.

**Tests.** `a_pack_that_was_begun_before_a_draw_can_be_finished_and_is_handed_on` in `ledger/tests/rules/derived/packs.rs`, which had been expected to fail, and the one after it, which now is.
The random walks of `packs/model.rs` hold signatures back, so they have such packs too. With this fix and [H11b's](H11b-unseated-after-a-redraw.md) their courses changed, and the first eight no longer met a split of packs. They now go on until they have met every case, and 24 have passed.

**Cost.** One pack's work may overlap a handoff, and Seat may wait up to a minute more for it to move.

**A bulk load too.** At a load of 580 on 32 cores, with epochs of 8 s, the set-up of a test of splits had 4,600 of 8,000 trips saved after 180 s. Sixteen handoffs and fourteen batches had gone by.
That each draw ends the batch under way is a guess from those counts.
