# Q1. With every node up, a job can wait in a queue for longer than P17 allows

**Status:** partly fixed: the editions are, and so is one cause of queues. For overload no fix is possible

**Found by.** The check of the promises, in the ordeal.

**How it showed.** In four runs of the ordeal, no census and median came within 180 s of the last fault. No answer was wrong.

**Cause.** In three, with a committee of 13 on three cores, questions came faster than they were answered, and a client that gives up after a minute and asks again goes to the back (K21).
In one, approved jobs came faster than editions served them, and twelve waited. Two censuses were then answered and withheld whole. Drivers who had withdrawn
counted towards making an edition, and not towards a cell's ten.

**Fix.** A driver whose withdrawal or revocation has taken effect brings no edition nearer, even if it uploaded before that. Its upload still ends the reprints. So a cell of all trips has its ten new drivers.
That costs one byte of the state and ten more keys, and a pool in which only such drivers upload gets no new edition. The ledger's test is `drivers_who_have_withdrawn_bring_no_edition_nearer_and_their_trips_end_the_reprints`.

**The queues.** With 13 members, seed 8 passed once on six cores and then failed twice. The last run was traced. Nothing hung, and over a core was idle. But the middle lane's two places were held for 43 to 54 s each, by medians over drivers that met a handoff
and by quantiles that took twelve rounds, so that a median of 7 s waited 79 s to begin. Its client had asked again by then. A weight cannot foresee rounds, logbooks or handoffs.
Now up to two jobs of that lane that have run for longer than their charge, and for 5 s, no longer count against its places. The same seed then passed, with no demand over 111 s. That is one run, and its faults fall differently each time.

That run's handoffs were slow too, but not for [H10](H10-rescue-carried-twice.md)'s waste: one load was carried twice in eight of them. A routine handoff goes at a quarter of its speed while a job runs, for half an epoch,
and with a queue one always does. Two loads took 10 to 19 s before that moment, and three or four 8 to 10 s after it.

**Cost.** Up to seven jobs run at once where five did, so a slow one may be slower. The state has when each job began.

**Why the rest cannot be fixed.** P17 gives every job 180 s. Twenty jobs of 10 s are 200 s of work in any order, and one job can have more bytes than its links carry in 180 s. The main job must be admitted, and asking within the budget must not be refused (P17, P44).
`make check-queue` is the first case: its crowd asks heavy questions faster than three cores answer them, and waits grew steadily past 180 s. `make check-narrow` was the second: its quantile in 128 cells got through eleven rounds at 20 Mbit/s. Such jobs do end.
`make check-hour` met the first case on 8aac65f: [200 nodes filled 18 cores](../earlier-checks.md#an-hour-on-200-nodes), handoffs came before jobs, and a census waited 183 s behind seven of them.

**Tests.** `two_jobs_that_outlast_their_charges_do_not_hold_up_their_lane` and `a_job_keeps_its_place_for_as_long_as_it_is_charged`, in `rules/schedule.rs`, failed before. `open_bugs` there, and in the engine's `sizes`, show the two cases that are left.
