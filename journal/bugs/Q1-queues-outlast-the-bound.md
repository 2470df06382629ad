# Q1. With every node up, a job can wait in a queue for longer than P17 allows

**Status:** partly fixed: the editions are, and the queues are not

**How it showed.** In four runs of the ordeal, no census and median came within 180 s of the last fault. No answer was wrong.

**Cause.** In three, with a committee of 13 on three cores, questions came faster than they were answered, and a client that gives up after a minute and asks again goes to the back (K21).
In one, approved jobs came faster than editions served them, and twelve waited. Two censuses were then answered and withheld whole. Drivers who had withdrawn
counted towards making an edition, and not towards a cell's ten.

**Fix.** A driver whose withdrawal or revocation has taken effect brings no edition nearer, even if it uploaded before that. Its upload still ends the reprints. So a cell of all trips has its ten new drivers.
That costs one byte of the state and ten more keys, and a pool in which only such drivers upload gets no new edition. The ledger's test is `drivers_who_have_withdrawn_bring_no_edition_nearer_and_their_trips_end_the_reprints`.
Nothing has been tried for the queues. On six cores the run with 13 ended clean, with no wait over 52 s, so those three were overload.
With the later fixes, on a busier machine, it failed on six cores too: handoffs took some three times as long, and the queue grew to 18. Its logs show little of [H10](H10-rescue-carried-twice.md)'s waste: one load was carried twice in eight handoffs.
A routine handoff goes at a quarter of its speed while a job runs, for half an epoch, and with a queue one always does. Two loads took 10 to 19 s before that moment, and three or four 8 to 10 s after it.

**Test.** For the queues, `open_bugs` in the ledger's `schedule.rs` shows that nothing bounds the wait. `docs/reliability.md` lists the runs.
