# K3, K51. The defaults lost data, or gave it away, at the size that we are built for

**Status:** fixed for K3; K51 is partly fixed

**How it showed.** By `ledgerline plan`, committees of 13 among 800 nodes lose a partition at 3% a year, and are captured at 50%. With a
year's intake the loss is nearly certain. Founding chose 13, and nothing limited what a partition took.

**Cause.** The forecast was advice, and nothing acted on it.

**Fix.** `charter draft` takes the fewest seats for which both risks are under 0.1%, at 800 nodes or its own if more: 22. With too few
founders for that it stops, and says how to choose fewer. The charter bounds a partition at four million rows, a majority of the groups can
raise that, and members refuse uploads beyond it with the reason. More than t colluders or losses remain beyond any size. That silencing
honest nodes doubles the colluders' part is not addressed (K51).

**Test.** `founding::a_draft_has_the_committees_that_the_forecast_finds_safe_unless_its_drafter_asks_for_others`,
`founding::a_full_partition_refuses_uploads_with_the_reason_until_the_groups_raise_the_bound`, and one in `plan.rs` that holds the bound to the forecast.

**Cost.** A median sends 1.7 times as much at 22 seats, and handoffs 2.5 times. A full partition takes no trips. The charter is in format 3.

**Second reader.** Found that old petitions cannot lower the bound, and that rows which are withdrawn or given up still count towards it, which stays.
