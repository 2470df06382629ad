# K28. A lying conductor can start failing attempts without end

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** In the simulator, a liar had each fellow deal in every one of 300 attempts that it never meant to finish, drew a full answer with each of 1,000 calls, and had the
members all conduct at once by passing its turn to everybody.

**Cause.** Only results were rationed.

**Fix.** `Ration` counts calls and attempts too. An honest conductor pauses once it has lost an attempt to each liar, so members hold every conductor to half of those pauses, from six
attempts later. A member that is passed a turn lets those ahead of it go first.

Each `Join` of an errand made a new worker, with a new ration. Senders and receivers now count a leader's starts (`keeping/starts.rs`). It has 24 passes over the same batches at once, and then pauses that grow to 64 s.
They end at multiples of their length on the council's clock, or members whose counts differ might never be ready together. Nobody can tell a liar from an honest leader on a bad link, so a liar keeps one pass a minute.

**Tests.** `attacks/conductors.rs`. For errands, `starts.rs`, and `a_leader_cannot_have_one_part_begun_again_and_again` in `network/misleading.rs`. That was expected to fail, and waited two minutes for 200 starts;
it now tries for half a minute, and 200 times at least, and allows under 50. It fails without the ration. The test of a flooding conductor's memory now lets time pass between its 1,000 attempts, so that they are still made. In that of parked attempts, the liars make as many of their 40 as they are allowed.

**Cost.** A passed turn is taken up to n/8 timeouts later. A conductor that restarts after many failures may wait 32 timeouts for an answer. A leader that has failed for five minutes or more may wait a fifth as long again, and 64 s at most.

**Second reader.** Found that an honest conductor is delayed by at most 32 timeouts, and that a late attempt of one that has restarted may be thin. Another found that a leader's longest pause, then 512 s, could hold a job up for over 180 s.
