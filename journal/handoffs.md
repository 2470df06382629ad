# Handoffs

Volunteers leave, and an attacker has time. So partitions pass from committee to committee, and old shares are destroyed.
[docs/keeping.md](../docs/design/repair.md) says how. Figures are from a debug build at `opt-level = 2`, on a 32-core machine that
others kept at a load of 100 to 190.

## A handoff is topping up

A committee that has just been drawn is one whose members lack every batch. The ledger keeps a *custody* for each committee
of a partition, and an errand names the custody that sends and the one that receives. So there is no second mover of shares,
a handoff resumes at any batch after any crash, and rescue needed no code of its own.

The design has one old and one new committee. That is not enough. A committee that waits days for a fifth survivor is
itself replaced meanwhile, and an incoming committee that is drawn again may by then hold the only copy. So a partition has
any number of outgoing custodies, under one rule: a custody is released when the sitting committee holds every batch that
it ever had.

## Who is absent

| Option | Why not, or why |
| --- | --- |
| heartbeats in the log | 800 nodes every 30 s is 27 entries a second (estimate), for every node to check, for ever |
| t+1 members swear that a fellow is silent | fails just when it matters, with t or fewer left; and knows nothing of nodes without seats, so dead ones would be drawn |
| the council probes everybody | 31 links into each node, and the council's word in place of evidence |
| **a muster: on demand, every node answers in the log** | chosen |

Only a node's own silence makes it absent, so one survivor may raise the alarm and a liar can evict nobody. The answer
carries a fresh epoch key, which each draw needs anyway. A muster costs an entry a node. A node must wait four times as long
before each further alarm, which with four-hour epochs and 20 s of grace allows it five.

The price is time: replacement begins a quarter to half of a grace period after the loss, plus a whole one.

## What could have lost data

None of these happened in a run. Each was found by reading, and has a test in `crates/ledger/tests/rules/handoffs.rs`.

- Survivors keep their seats, so 2t+1 signatures on a batch made under the old committee would verify under the new. The log
  would credit the new committee with shares that lay in the old store, and then release that. A batch now names its tenure.
- The log's list of holders can be hours old. Release needs fresh signatures, made after a look at the disk, which expire
  after 15 s so that a liar cannot keep them until the signers are gone.
- The deadline after which 2t+1 suffice was to run from Seat. A long rescue would then end in a Release with no time to top
  up. It runs from the last batch to arrive.
- If the council stands still, its clock jumps, and everybody would be absent. A muster also needs rounds to have passed.

## Changes to the design

- One vacancy is filled too when a twentieth of all seats are vacant. Otherwise a storm leaves many partitions at n − 1.
- A job does not go on from its last chunk under a new committee; it starts afresh. To let a job outlast an epoch, a routine
  Seat waits up to ten minutes for the jobs that are running. No test has a job that long.
  Since then jobs [go on through handoffs](batons.md), and the wait is a minute at most.
- "Closest to loss first" orders the batches within a partition. Among partitions it only gives first pick of the reserve,
  and errands that never pause for jobs. They mostly use different machines, so there is no queue among them.
  [Convoys](convoys.md) have since given the others a way to stand back.

## Measured

Between two disjoint committees of 13, with 10,000 trips, all nodes together sent **48.0** elements for each one stored,
counting the log, the papers and the probes. The transfer alone is 45. Later runs gave 49.6 to 49.8, probably because a committee
now makes its stock on taking its seat, which the test cannot tell from the handoff.

One node in eight killed at once, with a driver's file of 60 trips and a `count, sum` query running in loops, and every
answer checked. Grace was 20 s, and the council had 13 members.

| Nodes, trips | Lost by committee | All back to 13 holders | Load, median and worst | Job, median and worst |
| --- | --- | --- | --- | --- |
| 64, 60,000 | 0, 3, 3, 1 | between 30 and 35 s | calm 0.29, 1.14 s; storm 0.21, 2.27 s | calm 0.84, 1.20 s; storm 0.48, 2.66 s |
| 200, 200,000 | 0 to 3, in 13 committees | between 61 and 66 s | calm 0.86, 1.94 s; storm 1.41, 4.15 s | calm 3.15, 3.37 s; storm 3.38, 6.08 s |

The samples are small (4 to 125), too small for a 99th percentile, and the load reached 325 in the second run. The largest
peak memory of a node outside the council was 146 and 161 MB; loading alone had taken it to 104 and 90.

## A storm on a quiet machine

`ledgerline-lab bench storm`, a release build of `20bfc9b`, on an otherwise idle AMD EPYC of 32 virtual cores: 200 nodes, 400,000
trips, 50,000 contributions an hour, and a median and a regression by turns. After 90 s of calm, 25 nodes were killed and their
disks deleted. The 13 committees lost 0 to 3 members each, so none lost its quorum. **All had 13 holders again after 63 s,** and
every answer was right.

| Wait | Calm (samples) | Storm (samples) | Ratio; the target is 3 |
| --- | --- | --- | --- |
| a receipt, p99 | 1.22 s (1,273) | 2.28 s (869) | 1.9 |
| the slowest median | 6.97 s (8) | 10.20 s (6) | 1.5 |
| the slowest regression | 1.14 s (8) | 2.03 s (5) | 1.8 |

The nodes used 23 cores in the calm and 25 in the storm. The most memory that any had held rose from 147 to 225 MB.

That met the target, in one run (seed 3935882098) with few jobs. A second ran out of the time we had before its storm struck.
[Runs on a busy machine](convoys.md) did worse, and these partitions are small: it says little about the full size.

**At `5bb9f3e` the receipts missed it.** This is one run of the same command on the same kind of machine, with seed 990930278. Committees
lost 0 to 4 members, and none its quorum. All had 13 holders again after 70 s, and every answer was right.

| Wait | Calm (samples) | Storm (samples) | Ratio; the target is 3 |
| --- | --- | --- | --- |
| a receipt, p99 | 1.10 s (1,214) | 3.85 s (989) | **3.5** |
| the slowest median | 5.73 s (9) | 9.89 s (6) | 1.7 |
| the slowest regression | 0.92 s (9) | 1.53 s (6) | 1.7 |

A receipt's median went from 0.45 to 0.59 s, its p95 from 0.91 to 2.21, and the slowest took 5.45. The nodes used 23 and 24 cores, and the
most memory rose from 144 to 319 MB. We did not trace the miss. Two committees were left with exactly nine members, so that a receipt
needed every one, where the first run left at least ten. With one run of each we cannot tell a harder draw from slower code.

We suspected the three lanes that a committee of exactly nine had just been given, and `b1a2b0b` keeps them for one without its quorum. Two runs
of that, with the same seed, lost nothing and were whole after 89 and 77 s. Receipts took 1.8 and 2.5 times as long, medians 1.6 and 1.7, and
regressions 1.9 and 2.5. The seed does not fix the draw: one committee was left with nine in the first, and none in the second. So the cause is
likely, and not proved.

## What failed

A driver whose members saw Seat a moment before it did was told that its upload was forged: the survivors checked it against
the new committee. t+1 such answers ended the contribution. The client now waits for its own state to catch up.

The test of traffic once gave 54.6 in place of 48, which is about one slice moved twice. The logs did not say why. Reading the
code showed that a member could overlook an errand that began just before it started to wait for its own turn, and that it
held back only 3 s for one that it knew of. It now looks last thing before it leads, and holds back for 8 s.

Modelling the risks found two more faults, neither seen on processes. A committee that was drawn again fetched from batch 0,
leaving the last batches with the dwindling old holders; errands now take the batches with the fewest holders first. And
since vacancies go to nodes without a seat, colluders could leave useless seats and be first in line; a vacated seat now
counts until the epoch ends.
