# Long runs of the simulator

    ledgerline-lab simulate --committee N --seeds COUNT --from FIRST

Each trial has t liars in each committee, random weather and crashes. Larger committees get fewer seeds, since a trial costs
15 ms at n = 4 and 2 s at n = 31. A set is 100,000 trials: 56,000, 32,000, 11,000 and 1,000.

| The core as of | First seed | n = 4 | n = 7 | n = 13 | n = 31 |
| --- | --- | --- | --- | --- | --- |
| f0e6a88, with the stock | 1,000 | 0 failed | 0 failed | 0 failed | 0 failed |
| 3a249b1 | 100,000 | not run | stopped before its end | **1 failed** | 0 failed |
| 7cd4dbb | 100,000 | 0 failed | **1 failed** | 0 failed | 0 failed |

In the first set 237,667 lies were told, 80,238 reached a check, and the teller of each of those was named.

**Seed 101916 at n = 13 never finished. It was a real bug,** which came in with the rules against stallers, after the first set.
Two honest members' attempts stalled in the storm, which made laggards of them. Laggards are left out of a transfer's senders,
and the forgiving that follows an inconclusive transfer cleared lateness but not stalled attempts. So the seven honest senders
that were left could never be nine. We first blamed named liars who had been forgiven, and then lateness, and were wrong both
times. 7cd4dbb clears both kinds of mark, and the seed is now a test.

**Seed 129906 at n = 7 reports a lie that was not named. We think the trial is wrong, and have not changed it.** That attempt had
six senders. One dealt a wrong share, and another, whose attack is a bad parcel, deals random values under it. Four honest
senders are not 2t+1, so the transfer was inconclusive, and then nobody may be named. The trial's audit counts only the first
kind as a wrong sender. It should count both, and somebody who does not write that change should check it.

The slowest trial of the last set finished 457 virtual seconds after its network healed (seed 110618 at n = 13), against at most
230 in the first. That was not looked into.
