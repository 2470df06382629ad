# H1. One standard question takes every node past 4 GB

**Status:** partly fixed: no node dies. One driver can tip a wide question into refusal, for which no fix is possible

**Found by.** The review of crashes and hangs at db05a7c.

**How it showed.** Quartiles by city, week and platform over 100,000 trips passed 4 GB on all four nodes, a fifth of the way through, and grew again after a restart.

**Cause.** A member keeps every chunk's sums of every round until the job ends (`Post::results`). `Job::checked` bounds one chunk's sums, and not their total.
By the code, a round of over 16,384 chunks could also never be sent on.

**Fix.** When a job begins, the log notes the most rows and logbooks that any partition has (`Job::widest`), so all members judge by the same numbers.
`Job::fits` counts what a member would keep: each chunk's sums, the columns that later rounds read, and pieces' subtotals, over the rounds that the largest values would take.
Beyond 512 MB, or 15,000 chunks, the job is refused with the reason, and no member begins it. `--explain` says the same.

**Test.** `network/jobs.rs`: `a_job_whose_sums_a_node_could_not_keep_is_refused_with_the_reason_and_the_next_runs`. `engine/src/tests.rs`, `sizes`, replaces the expected failure,
and holds that the main job is admitted at 40 million trips, whatever one driver adds.

**Cost.** The state's format: each open job has 32 more bytes. Wide questions on large partitions are refused, even some that a node with no other job could have held.
At 730,000 trips a partition, a median by 32 cities and 24 hours is admitted, and one by 512 cities and 24 hours is not (1.4 GB). Nor are sums by 32 cities, 53 weeks and 6 platforms (1.6 GB),
which must be asked a quarter at a time. Logbooks count too, so a driver with a quarter of a million of them can tip a wide question over the bound, such as the first of those.
Folding finished chunks into a running sum would win these back.

**Since then** sums tests are held to the bound too, and so are [rounds that are cut anew](W2b-second-pass.md). The widest sums test fits a full partition with one driver's worst uploads.

Results that are made again, which the bound leaves out, [now go to disk](K22-K23-memory.md). The log had given sums tests a size of nothing, and now gives their partition's.
The engine's test of the refusal has been seen to fail with the bound taken out.

**Why tipping cannot be fixed.** Take any question that is answered on a small pool and refused on some large one, and add the large one's uploads one at a time. One of them tips it. So a system without tipping either refuses
a question on every pool, however small, if it would on the largest, or never refuses one for its size. The first refuses nearly all that is asked today, since a partition may have a million logbooks.
The second gives up the analyst's budget, which is weight times rows and is promised (P44, P48): one question could then hold its lane for weeks. Folding finished chunks would move the bound from sums to chunks and to the budget,
and so admit more, but each of those is tipped in the same way. It has not been built. It also has a price: a member that has dropped a chunk cannot choose another sharing of it, which is how liars' thin ones are got past.
`sizes::open_bugs` in the engine shows the tipping.
