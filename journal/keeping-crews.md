# Keeping crews through pauses and fallbacks

## The problem

[At full size](full-size-on-home-links.md) a windowed median took 191 s, where partitions that never fell back summed it in about 50. Some sent three to five times the bytes, and we had expected one and a half.

That run's logs say when each partition fell back, and what each round then took. These are from the windowed median that had no uploads beside it.

| The partition fell back | Seconds for its rounds, typically |
| --- | --- |
| never | 24, 13, 14 |
| in the first round | 30, 31, 21 |
| in the second | 24, 35, 20 to 56 |
| in the third | 24, 13, 36 to 39 |

The round after a fallback is the dear one. Only a crew holds what its chunk has kept, and an ordinary attempt cannot use that. So every such chunk went through all the earlier rounds again, at an ordinary attempt's price.
For the third of three like rounds that is 4.5 times the bytes. That job's chunks take no masks. The logs do not count attempts, so this is inferred from the times.

`world --scenario pauses` shows this, and two more ways in which a crew was lost.

## What was changed

1. **After a fallback, a chunk keeps a crew that alone holds its columns,** until an attempt fails that chunk too. Other chunks fall back as before, for the rest of the job.
   Liars can so spoil each such chunk once more. That adds one crew-only round and a stall's timeouts to the repeat that they could already force on all.
2. **A roll call that lacks one of the last round's crew waits as long as the job bears a pause,** which is half its age and at most 3 s. It waited half a second, and not at all once a probe was overdue.
   A round begins with most of its roll calls at once, so one pause there lost two crews in three. A member whose link has broken, or that has been silent for 2 s, is not waited for.
   A liar can use the wait up, but by staying away it could already have the earlier rounds repeated.
   **At first every coordinator waited so, which was wrong.** The wait outlasts a turn, so each of the crew would give way to the next, which began it anew: up to 30 s among 22 (by reading). Now only the first in turn waits. No test holds that.
3. **An attempt waits as long before it gives up on a laggard.** One pause in a first step made one, and the next attempt was ordinary.
   By itself, on five seeds among seven, a pause of 2 s amid the third round then cost 232, 232, 229, 238 and 233 MB, for 232, 284, 330, 238 and 329. Two of those seeds still repeat an attempt for some pause, which was not traced.

The simulator's committee has 6,000 trips in four chunks, lines of 200 Mbit/s, and a job of three rounds. Each fault meets one change, and the third was not yet made. The cells are MB in all, and virtual seconds, for seeds 0 and 1 among seven and seed 0 among 22.

| | Among 7: before | After | Among 22: before | After |
| --- | --- | --- | --- | --- |
| calm | 226, 224; 9.2, 9.4 | the same | 985; 9.8 | the same |
| a member stalls one chunk of the second round (1) | 349, 346; 11.4, 11.8 | **247, 245**; 10.6, 9.8 | 1,497; 12.7 | **1,092**; 11.0 |
| a pause of 2 s as the third begins (2) | 280, 261; 10.0, 10.4 | **229, 227**; 10.7, 10.6 | 1,149; 11.2 | **1,016**; 11.4 |

So on a job this small the second change saves bytes and costs up to 0.7 s. At full size the repeat that it spares is 15 to 25 s (calculated). Neither was timed alone on real links.
Four medians beside two stallers among seven took the same 16.6 s and 44.6 MB with and without them, but those have one chunk. Members who are late for roll calls (`latecomers`) cost 500 MB for 785, where calm takes 374.

## Weighed, and not built

| Option | Why not |
| --- | --- |
| A fallback lasts for one round | the rest of that round would still be repeated from the start. And a chunk that goes back to a crew can be spoilt again, so liars' cost grows with the square of the rounds |
| A job falls back only at its third failure | the worst that liars can do rises from 7 rounds' bytes to 10, and the last of 32 partitions has a failed chunk in most rounds anyway |
| Crews deal what they keep to all | that takes the bytes of three products for each column, in calm too |

**The second run at full size had the first two changes, the second with its fault, and was no faster.** On busier hosts, with 11 partitions moving, the windowed median took 271 s.
Of 32 partitions 31 fell back in its first round, which took 51 s in the typical one. We do not know why so many did, and cannot rule the second change out. The round after then took 24 s, where the first run's fallen partitions took 30 to 40.

A step that outlasted four timeouts still had the job fall back, until [that went by chunk and by evidence](falling-back.md). **Still open:** a member that is really lost takes two crews in three with it, and those chunks repeat the earlier rounds. In the third round that added 23% to the whole job's bytes, among 7 and among 22.

## The median driver's figures

A round read the 512 columns of cities three or four times, since [late reads](late-reads.md) fetch a column for each step that needs it. That saves memory where a header serves 20 trips. A figure has a header to itself,
so its chunks are cut for their cities either way. They now hold them, and a partition's later rounds read 250 MB for 750 (calculated).

These are real nodes, by turns: four seats with 400,000 trips in 512 cities, on home links, in a test build, with the folders in memory, on a machine that others kept very busy. Every answer was checked.

| For a member, in a job | Before | After |
| --- | --- | --- |
| seconds in calls to the disk | 0.65, 0.59, 0.70 | 0.21, 0.18, 0.29 |
| seconds of CPU | 2.29, 2.34, 2.25 | 1.77, 1.68, 1.73 |
| MB sent; chunks of figures | 9.0; 4 | 9.3; 5 |
| the wait, s | 11.14, 11.31, 11.60 | 10.68, 10.70, 11.15 |

**That did not bring 115 s to 25:** the second run at full size took 110. In the first, a later round also sent 16 to 25 MB a member. Its sums by city are weighted, which takes some products for each logbook: little beside 20 trips, but a figure is one row.
And the chunks go through their steps together, each waiting for the slowest disk of its crew. We first guessed that the disk kept other chunks from the core, but they have 16 threads.

## Restocking the home's masks

This was traced, and left as it is. The three shelves are made one after another, each in about 22 hops with four long steps, and every step ends with the slowest of 315 windows. A background window bears 4 ms of queue,
and so grows by some 7% in a round trip. These are the seconds for a shelf of 2,052 masks among 22, whose bytes take 0.9 s of a line.

| Sent as | In the simulator | At full size, just after a restart |
| --- | --- | --- |
| background work | 3.1, 3.3 | 4 to 7 as a rule, and up to 13 |
| a repair | 2.4, 2.5 | |
| a job | 2.2, 2.2 | |

The first shelf is half as large again, and begins while the last job's throttle still holds for 1.5 s. That makes about 12 s on real links.

We had guessed that the windows lay at their floor, which would take 18 s. Even a job's class gains only a third in the simulator. As a job's, a refill would slow whatever job comes next, in any partition. As a repair's, it would
use up the time for which repairs give way to jobs. And 32 partitions take turns to be home, so at 300 jobs a day a home has hours to restock.

## A sealer's marks

A member marked a sealer whenever the log had no derived batch 20 s after its sealing, and jobs go by the same marks. It now does so only if its log is current. That was found by reading, and has no test.
Smaller marks would not do: each success takes an eighth off, and a hoarder's sealings succeed.
