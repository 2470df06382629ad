# K72. The forecast's tests had been loosened

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** Lost quorums and partitions were forecast at 1.29 and 3.11 times their simulation, and the tests' bounds of 1.1 and 1.6 had been raised to let that pass.

**Cause.** The forecast counted a whole race, with the vacancies of a handoff that has carried on, for every departure. But a handoff that is started over has just one vacancy behind it, and those that carry on take in several departures.

**Fix.** It counts a race for each handoff that carries on. The ratios are now 1.10 and 1.48, so the first bounds hold again.

**Test.** `repairs_fall_short_about_as_often_as_forecast_and_no_more`, in `forecast/tests/simulation/races.rs`, which with those bounds was an expected failure.

**Cost.** None. The usual figures barely move.

**Second reader.** Checked the bounds.
