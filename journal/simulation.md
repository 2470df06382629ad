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

**Seed 129906 at n = 7 reported a lie that was not named. The trial was wrong.** That attempt had six senders. One dealt a wrong
share, and another, whose attack is a bad parcel, deals random values under it. Four right senders are not 2t+1, so the transfer
was inconclusive, and then nobody may be named. The trial's audit counted only the first kind as a wrong sender, and since 0edf1ed
counts both.

A second reader, who wrote neither the audit nor the change, agrees, and finds the new rule as strict:

- Replaying the seed shows six senders, a quorum of five, and both lies in the step that deals the shares. Section 6 of
  [protocol.md](../docs/design/protocol.md) says that nobody is named then, so the old audit demanded what the protocol forbids.
- Seeds 128,000 to 131,999 at n = 7 have 1,644 wrong transfers whose differences were opened. Both rules demand a name for 1,102 and
  excuse 541. They differ on one, which is this seed's.
- The new rule excuses a bad parcel at *any* step of the attempt, where only one among the shares or fingerprints makes a sender
  wrong. A rule narrowed to those steps gave the same answer in all 1,644.
- The old rule subtracted lies, and the new one subtracts liars, which can only demand more.

The slowest trial of the last set finished 457 virtual seconds after its network healed (seed 110618 at n = 13), against at most
230 in the first. That was not looked into.
