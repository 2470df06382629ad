# K28. A lying conductor can start failing attempts without end

**Status:** partly fixed

**How it showed.** In the simulator, a liar had each fellow deal in every one of 300 attempts that it never meant to finish, drew a full answer with each of 1,000 calls, and had the
members all conduct at once by passing its turn to everybody.

**Cause.** Only results were rationed.

**Fix.** `Ration` counts calls and attempts too. An honest conductor pauses once it has lost an attempt to each liar, so members hold every conductor to half of those pauses, from six
attempts later. A member that is passed a turn lets those ahead of it go first.

**What is left.** Each `Join` of an errand makes a new worker, with a new ration, so a leader can keep one attempt going in each of its lanes. Charging that to its allowance was weighed, and not
done: senders never learn whether a part arrived, and an honest leader on a bad link would earn pauses of up to an hour.

**Tests.** `attacks/conductors.rs`. The rest is in `network/misleading.rs`, in `open_bugs`. The test of a flooding conductor's memory now lets time pass between its 1,000 attempts, so that they are still made. In that of parked attempts, the liars make as many of their 40 as they are allowed.

**Cost.** A passed turn is taken up to n/8 timeouts later. A conductor that restarts after many failures may wait 32 timeouts for an answer.

**Second reader.** Found that an honest conductor is delayed by at most 32 timeouts, and that a late attempt of one that has restarted may be thin.
