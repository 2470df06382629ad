# K3, K51. The defaults lost data, or gave it away, at the size that we are built for

**Status:** fixed, as far as a fix is possible

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** By `ledgerline plan`, committees of 13 among 800 nodes lose a partition at 3% a year, and are captured at 50%. With a
year's intake the loss is nearly certain. Founding chose 13, and nothing limited what a partition took.

**Cause.** The forecast was advice, and nothing acted on it.

**Fix.** `charter draft` takes the fewest seats for which both risks are under 0.1%, at 800 nodes or its own if more: 22. With too few
founders for that it stops, and says how to choose fewer. The charter bounds a partition at four million rows, a majority of the groups can
raise that, and members refuse uploads beyond it with the reason. More than t colluders or losses remain beyond any size.

Silencing honest nodes doubles the colluders' part (K51). A draw that lacks a quarter of the usual nodes now raises an alarm in `status` and in the nodes' logs, until an epoch's draw does not
(`obstruction::a_draw_among_far_fewer_nodes_than_usual_is_shown_until_all_are_drawn_again`). The gain itself cannot be taken away: the log of a network whose nodes are silenced is that of one whose
nodes have left, and that one must go on drawing (P14, P19). For the same reason, silencing an eighth an epoch raises no alarm (`obstruction::open_bugs`).

**Test.** `founding::a_draft_has_the_committees_that_the_forecast_finds_safe_unless_its_drafter_asks_for_others`,
`founding::a_full_partition_refuses_uploads_with_the_reason_until_the_groups_raise_the_bound`, and one in `plan.rs` that holds the bound to the forecast.

**Cost.** A median sends 1.7 times as much at 22 seats, and handoffs 2.5 times. A full partition takes no trips. The charter is in format 3.

**Second reader.** Found that old petitions cannot lower the bound, and that rows which are withdrawn or given up still count towards it, which stays.

**Planted.** The test of the alarm fails if no draw is ever thin.

**A second reader of K51's proof** could not refute it for the gain. For the alarm it proves less: one that remembered the best turnout for longer would catch an eighth an epoch. But any memory that ends is outlasted by slower silencing,
and one that does not keeps the alarm on for good in a network that has shrunk.
