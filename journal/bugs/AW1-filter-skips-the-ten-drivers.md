# AW1. With a summary, a quantile with `FILTER` gives one driver's pay, and 0 for no trips

**Status:** fixed

**Found by.** A test of jobs' answers against an exact oracle, on real nodes.

**How it showed.** On a network without editions, `median(hourly_pay) FILTER (WHERE city = 'dover')` was withheld until the partition had a summary. Then it gave the pay of Dover's one driver, and 0 for a city with no trips.

**Cause.** A `FILTER` that all aggregates share becomes the table's guard. A scan tests each cell's drivers on the guard. The summary's tests worked out their own cities from the keys and `WHERE`, and never looked at it.
They did not look at an edition's small cities either, whose drivers must not count. That was seen only by reading.

**Fix.** The summary no longer works out from the clauses which trips a test takes. It runs the round's own circuit on "a trip in each city", and reads the cities off the wires that a scan would sum (`engine/src/summary/drivers.rs`).
A wire that reads anything else has no value there, and the tests then read rows. That replaced two functions, one for trips and one for drivers' rates.
The shortcuts that still go by clauses take `Table::clauses` apart with no `..`. [The decision](../shortcuts-that-fit.md) has the options.

**Test.** `jobs::shortcuts::every_shortcut_is_taken_and_gives_what_a_scan_does`, and `world::drawn_questions_take_every_shortcut_and_are_answered_exactly_and_promptly_whatever_comes_between`.

**Cost.** None in bytes. Answers that were published from a summary with such a `FILTER` stay in the log.
