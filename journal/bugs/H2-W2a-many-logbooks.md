# H2, W2a. One driver who uploads weekly makes a standard question hang

**Status:** fixed

**Found by.** The review of crashes and hangs (H2) and the review of answers (W2a), at db05a7c.

**How it showed.** A median of drivers' monthly rates over 41 trips took 3 s. With one driver's 32 trips in 32 uploads it never ended, and a node had 2.8 GB.

**Cause.** `ChunkLimit::runs_of_one` let one driver have as many slots in a chunk as there are cities, whatever the budget. The messages then passed 64 MB,
`Endpoint::send` dropped them in silence, and the attempt was tried for ever.

**Fix.** A driver with more slots than a chunk has room for is cut into pieces, and closed by several chunks, each for some of the slots. What cannot be cut is bounded
where the job is planned, whatever anybody has uploaded: sorting one driver's sums by city, and counting distinct drivers across cities over a subquery that is by city.
A message that is too long is logged as an error. Each conductor then has only that one attempt (`a_task_whose_messages_no_link_carries_is_not_tried_again`, in `lab/tests/crowding.rs`),
and once t+1 have had theirs the job is [given up, and refused with the reason](E2-W1-poison-job.md#memory-and-jobs-that-nobody-can-do).

**Test.** `lab/tests/jobs/general.rs`: `a_driver_who_uploads_weekly_makes_no_attempt_too_large` counts the products of each attempt, and `closing_a_driver_in_parts_changes_no_answer_whichever_rounds_forget`
compares answers. `network/jobs.rs` closes a driver in parts on real nodes, and `net/tests/too_long.rs` reads the log. They and `engine/src/tests.rs`, `sizes`, replace the expected failure, which counted runs: a piece may still have as many of those as there are cities.

**Cost.** Such a driver takes more chunks. Two kinds of question that ran while all drivers had few logbooks are now refused: a subquery by city whose cells (cities included) times sums pass about two million,
and `count(DISTINCT driver_id)` across the cities of a subquery by city, if one driver could fill four chunks.

**Second reader.** Read the parts, the cuts and the bound, and asked for a test of several closing chunks on real nodes, which was added.

**Planted.** `a_task_whose_messages_no_link_carries_is_not_tried_again` fails if a worker takes no notice of the length.
