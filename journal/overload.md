# Overload slows work, and does not undo it

## The problem

After a storm among 256 nodes on ten saturated cores, 3 of 17 partitions were whole at 640 s. Blocks were 6 to 22 s old, and 1,232 of 1,778 requests for a handoff's step lacked a quorum.
With a third of the jobs all were whole in 178 s. So the network did not merely slow down: past some load it spent its time on work that then expired.

## What expired

| Where | Before | Now |
| --- | --- | --- |
| a node's state | it began no batch, repair, alarm or answer to a registration unless its last block was under 3 s old | 30 s |
| a member that was asked to join or to sign | it refused after 5 s, as one must that is 6 s behind the caller | it has 30 s |
| the caller | it gave up after 5 s, and after a `Countersign` carried its loads again | it waits on for members that it needs and that answer probes, up to 30 s |
| signatures | 15 s, or 30 for a batch, from the date of the signer's last block | 55 s |
| an upstream | left after every late block, for any node of the network, at a handshake each | kept for a time that doubles up to 30 s, and taken from the usual relays while blocks keep coming |
| an entry that waits for the log | its poster checked all its signatures again at every block | a node remembers the last 8,192 that were genuine |
| a missed probe | it raised the alarm 5 s later, even if the node had learnt meanwhile that the link lags by more | it must still be overdue then |

The three times fit together. A signature is dated by a state that is under 30 s old, and has 25 s more to reach the log. A node that is further behind begins nothing, which sheds load until it has caught up.
Workers already took messages on a state of up to a minute, and liars could already pass a minute off as a clock's error. So no older state is acted on than could be before.

A re-sharing that passes over a member who is not absent keeps its 15 s. That one drops a holder, and a liar could keep it until the holder was back.

| Not chosen | Why |
| --- | --- |
| a life that the leader chooses, and doubles | a new field in a statement that old blocks and records have |
| a life that the log stretches when entries come late | liars can make entries late, so it is as safe as its bound. And a member must know when its signature has run out |
| a life counted in blocks | it helps when the council is slow, but not when its followers are |
| two minutes | a step of the log's clock of over a minute must outlast every signature |

It costs a leader whose entry has failed 55 s before it can lead again, where it was 15, since its fellows keep what they have signed for. Others can lead meanwhile.

**Wrong guess:** that the signatures' life was why requests lacked a quorum. Those requests never reached the log. Members had refused them after 5 s.

## In the simulator

`world --scenario late-log --committee 7 --trips 1000` delivers every block 6 to 22 s late, and one member vanishes.

| | From the loss until the new committee holds everything |
| --- | --- |
| before | no committee was drawn in 600 s, in four seeds of four |
| after | 65 to 103 s in eight of eight, with one handoff each. A receipt and a job then took 35 to 53 s together |
| after, but with the old lives, or with the old 5 s | the same as after, to the tenth of a second |

So that gain is all the first row's. There every node is equally late, and a re-sharing happened to be signed while blocks were under 15 s old. The longer waits are for nodes that are unequally late, which it does not simulate.

**Still open (LG9).** With blocks 22 to 27 s late (`later-log`) nothing is drawn. A registration waits one grace period for its answers, and a draw 10 s for the beacon.
We tried beginning the grace period again while under a third of the nodes had answered, for three periods at most. No committee was drawn even so, we think for want of the beacon, and six tests of the log's rules failed, so it was left out.
A real council should not be that late, since it votes for nothing while its own nodes are 24 blocks behind.

## Slow rescues

`slow_rescues_all_end` had failed on some redraws ([H10](bugs/H10-rescue-carried-twice.md)). Of 24 seeds at 150 kbit/s one took 549 s and 50 MB, where the rest took 277 to 432 s and 24 to 35 MB. On the next build another seed's analyst gave up.
In both, living members had missed a registration. A trace showed why: each of three newcomers asked all four holders for 90 kB of papers, and those answers were of the control class, which has no bound on its bytes in flight.
Probes, blocks and the answers to the registration waited behind them for up to 29 s. Papers are now bulk of the rescue class. Seeds 12 to 23 then took 287 to 389 s and 26 to 33 MB, and raised no false alarm, where 16 seeds had raised 23.
At one failure in 24, twelve seeds do not show that none is left. At 110 kbit/s one seed of eight still did not end, and at 60 two of three.

The lag that a node reported as its own included that of background work, which is held back on purpose. While masks were being made, a dead leader would so have kept the floor. That was found by reading.

## A window for rescues

A committee that lacks over three members repairs as a rescue, as about a third do after a storm, and rescues had [no window](repairs-that-give-way.md). Without one a receipt among 22 had taken 5.4 s, and 9.1 at worst.
With `world --scenario receipts-amid-rescue --trips 24000`, one run each:

| A rescue's window | The rescue, s | Median receipt, s |
| --- | --- | --- |
| none | 16.6 | 1.27 |
| aims at 25 ms | 16.1 | 0.90 |
| aims at 12 ms | 16.6 | 0.91 |

The simulator loses no packets, so it shows only a part of the harm. We chose 40 ms, so that a job, which bears 25, still gives way to a rescue. That value itself was not timed.

## Top-ups beside a handoff

At full size, a sitting committee made a top-up every few seconds until its handoff began, and then one in a minute or two. Members went on missing new batches, so only 13 or 14 of 22 held everything, and a median waited 163 s for that partition.
A handoff's links lag by tens of seconds, which stretches every wait of the repair class. `world --scenario top-up-amid-repair --committee 7 --trips 6000 --kbit 2000` has one member miss a batch in a handoff.

| Each on top of the last | Seconds until it is topped up, in seeds 0 to 4 |
| --- | --- |
| before | 54, 45, 17, 7, 62. The first two ended only with the handoff |
| a top-up of up to 512 kB goes in the rescue class, with its shorter queues and timeouts | 52, 11, 13, 20, 45 |
| an absent member does not keep the floor | 5, 11, 13, 20, 12 |

While links lagged every fellow counted as present, and a claim to the floor stood for 35 s times the stretch. So the very member that was being replaced kept the floor, if it had lately led a top-up.
We had first blamed the queues alone. The first change's own gain is within the spread of these seeds. Neither has been run at full size.

## Still open: a Seat that follows another at once

In the storm at full size, one partition's incoming committee had lost two members. It took its seat after 33 minutes, without the 202 batches that had been saved since its draw, and was at once drawn for repair.
`Partition::demands` lets Seat wait for nothing if the sitting committee could not run a job, and for want of those few batches it could not. So 14 s later the third committee sat with none of 1,112, and jobs waited for it. Nothing was lost.
The 202 then took 27 s to carry. This is read from the logs and the code, and has no test yet.

The likely mend: Seat should count a sitting committee as working while it has its quorum, and lacks only what an outgoing one is still sending it.

## 800 nodes on one machine

Before these changes, 800 nodes with committees of 22 and a council of 31 ran once on 32 cores, with 300 drivers' trips and four uploads a second. In calm they used 23 cores, and a receipt took 1.0 s.
Then 108 were killed under eight jobs. The load rose to 1,400, and blocks were up to 19 s old. After 115 s only one partition of 32 was in a handoff, none was whole, no job had ended, and receipts took 36 s. 231 repairs had come to nothing, and 15 had made sharings.
No node passed 174 MB. The machine, which had 128 GB, failed during the next run, perhaps for want of memory. **So there is no such figure after the changes.**

## A repair under unbroken jobs

With three filtered medians always open, a repair of 32,000 trips among 7 on home lines took 113 s, where it takes 15.8 alone (`world --scenario repair-under-jobs`, one run each). That is the throttle's tenth for 90 s, and then its third.

## What a receipt, a handoff and the log cost

Forty real nodes, with a committee and a council of 22, gave 40 receipts one at a time, and then replaced two members. This is processor time by `perf`, in one run of a release build on a busy machine, before the changes above.
Signatures are that time over the 41 µs that a follower took for each.

| For one node | ms | Of which |
| --- | --- | --- |
| following a block | 2.7 | its certificate 1.7 |
| following another committee's batch | 1.1 | 22 signatures 0.9 |
| making a batch of one upload, as a member | 30 | about 140 signatures 5.8; the kernel 6.4; allocating and copying 4.4; key exchanges 0.1 |
| a block, on the council | 22 | pairings 9 |
| following a registration and a handoff | 11 | about 220 signatures 9 |
| a handoff of a small partition, as a member | 240 | about 250 more signatures 10; the kernel 87; key exchanges 1 |

At 50,000 uploads an hour a node follows four blocks and 14 batches a second, and makes 0.44. That is 26 ms and 13 ms a second, or 4% of a volunteer's core, and 31 cores for 800 nodes on one machine.
Key exchanges cost next to nothing in calm. We take the earlier profile's 29% to have come of the overload itself, by the handshakes and the repeated checks above, but have not profiled that again.

The largest item is the signatures of other committees' batches, at 1.3% of a core. Checking them together would about halve it, but changes which signatures count, and replicas must agree on that. It was not worth a rule.
