# H11b. After a stuck handoff, an empty committee could unseat one that was only behind

- **Status.** Fixed, under rules 5.
- **Found by.** It was left on purpose by [the fix](../patient-seats.md) for a first draw.
- **How it showed.** In the ledger's tests alone. A sitting committee lacked one batch of four, and its handoff stuck and was drawn again. The log then took Seat from a committee with nothing, and jobs would have waited for all to move.
- **Cause.** Liars can claim a batch that cannot be rescued, and Seat must not wait for that for ever. So after a redraw it waited for nothing.
- **Fix.** It waits for the batches that 2t+1 members of some committee hold. Those can be moved whatever t of them do. It does without only the rest.
- **Not chosen.** Patience for some number of redraws only puts the fall off, and gives liars doubled waits.
- **Tests.** `nor_is_it_after_a_stuck_handoff_has_been_drawn_again` and the one after it, in the ledger's `handoffs.rs`.
- **Cost.** The sitting committee, which has 2t+1 serving members, saves the uploads until the move has ended.
