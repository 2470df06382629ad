# ST4, UL9. A run left out trips that were saved before it

**Status:** ST4 is fixed. UL9 is open, and cannot be fixed within one run

**Found by.** A test of standing studies.

**How it showed.** Drivers saved half of a week's trips on the Monday after it, and half on the Friday. A weekly sample was approved later still, and ran at once. It counted 142 of 284 trips, and said that it read "until its run".

**Cause.** A run on a sample read the days from its period's start until it was *due*. That befell every series that began in the past, and every run that an outage put off.

**Fix.** The request for such a run has the day on which it is made, and it reads until then (`When::SampledRun`). Runs of earlier rules keep their meaning, and `series` says which those are.

That alone would have left every overdue run but the first blank: the first holds all the uploads, and the others could count no driver. So the runs of one series now use up nothing of each other's.
That is sound because each takes only the trips of its own period. The trips by which a run counts a driver have been read by no earlier job, which is all that the argument in `privacy.md` needs. Against every other job the uploads are held as before.

| Option | Outcome |
| --- | --- |
| Say "until three days after its week" | True, and it keeps periods alike. But a series of last spring would miss most of what drivers have saved about it |
| Read until now, and hold only the old days | A later sample would count uploads that the run has read, and their difference could be one driver's |
| **Read and hold until now, but not against the same series** | Chosen |

**UL9.** A trip that is saved after its period's run is in no run. The run's version has nothing that was acknowledged after it, which is the second promise. To count the trip takes a second answer for the period,
and that differs from the first by the late drivers alone, so it needs ten of them in every cell. That is a new study, which `saved` already allows. A longer wait only moves the line.

**Tests.** `rules/samples/standing.rs` has the late runs, the claim of a series of the past, and UL9 as an expected failure.

**Tests that changed.** The test of each period's days now expects a run to count its first three days too. The search in `histories.rs` let any job sum any upload's trip. It now gives each upload's trips a week, and lets a run on a sample take only its own.
A second reader found that weaker, since no upload could then count in two runs, which is just what the new rule allows. So in sixty more histories each upload has trips of both weeks.

**Cost.** A series that begins in the past uses up its ranges until today, and not only until three days after its last period. The state keeps 40 bytes more for each run.
