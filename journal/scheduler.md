# One scheduler, and one budget for memory

**The problem.** On links of 50 Mbit/s with a round trip of 60 ms, a committee of 22 used 29 to 42% of them in a large job. A member worked towards three chunks, whatever their
size. Each has about sixteen steps, of which two to four carry bytes, so the link mostly waited for hops. Crews of 15 were picked by a hash, so among three chunks some members were in
every crew and some in one. More chunks need more memory, and eight bounds on that knew nothing of each other. They added up to 4.7 GB. One upload of 100,000 trips alone took a node to 925 MB.

## Admission

A program states what an attempt holds. A member answers a roll call only when that fits, and all serve their lines in one order. What we weighed:

| Option | Why not, or why |
| --- | --- |
| A semaphore that each member's jobs await before they want a chunk | Two jobs race for it in another order at each member. One member then waits to be called for a chunk that its conductor does not yet want, and marks that as a shirker |
| Serve jobs strictly by their position in the log | It is one order, but a median then waits for every chunk of a huge job |
| First come, first served at the roll call | Seven jobs that begin together, with room for four, each get four sevenths of the members, and none gets a quorum |
| Count only running attempts, as before | When one ends, every waiting call is answered at once. The old bound was really six attempts for each of 22 conductors |
| **An equal part of a window for each job, and a line in one order behind it** | Members want the same chunks with no word between them. The window is 64 MB less than the room, so the line is only for members that lag, for work done again, and for liars |

A hard bound gives liars something to fill. Before, one more attempt was let in every three timeouts, without limit. Now an answer keeps its place for one timeout only, a reserve is
open only to conductors that hold nothing, and an idle attempt is ended while another waits. Our first version failed the test of parked attempts: the liars' waiting plans were
ahead in the line and counted as taken, though they could never have the reserve. Now the reserve counts one plan of each conductor that holds nothing.

A chunk's rank was first its job's position times a million. Positions leap at a decree, so that overflowed, and every later job was refused until it was mended.

Two tests changed with the rule. One had pinned that four liars can park 24 attempts, and the other that one can spend six saved consents. They now allow four, and one.
Their liars need a timeout for each consent, since a member no longer gives forty at once.

## What each change gains

A median by city, with 22 members on home links, a core each, and 600,000 trips, which make seven chunks a round. These are single runs on one network. Each sent 59 to 63 MB a member.

| | Wait, s | Summing its three rounds, s |
| --- | --- | --- |
| three chunks at once, crews by hash | 33.3 | 2.6, 10.1, 12.7 |
| crews in rotation | 28.5 | 2.4, 7.3, 10.8 |
| **that, and up to nine at once** | **23.5** | 1.5, 5.1, 9.0 |
| that, begun 200 ms apart | 23.2 | 1.9, 5.2, 8.3 |
| six at once, 200 ms apart | 23.9 | 2.0, 5.5, 8.6 |
| all at once, 100 ms apart | 22.9 | 1.6, 4.8, 8.8 |
| chunks half as large again, 200 ms apart | 23.9 | 1.8, 5.6, 8.7 |

**The aim of 70% of the link is missed: it is 42%.** The home takes 5.7 s in hops, and the log about 2. The rest is summing, at about half of the link, though every chunk is under way.
We had guessed that chunks which begin together would all compute, and then all send. Starting them apart gains nothing that one run can show, so it was left out.
Bare steps of all to all, with no arithmetic, use 51 to 64% of these links, and the simulator, which loses no packets, fills 67% over a whole job among seven. So we would look next at how frames meet at a downlink.
No node passed 547 MB, with three medians at once.

## A job beside a repair

In the simulator's `job-amid-loss`, with seven seats and 60,000 trips, a job takes 24.5 s in calm, and 26.0 if a member vanishes. During the repair:

| | Seconds |
| --- | --- |
| frames leave as they come | 60.7 |
| by their classes' weights | 54.4 |
| **and the new committee waits for the job before it sits** | **41.1** |
| that, with two or four times the weight for jobs | 42.7, 42.0 |
| the latter, with a window that does not narrow | 42.0 |

Only an epoch's handoff had waited for jobs. A repair's Seat had them sum their rounds again, and with 32 partitions about a quarter of all jobs would meet one. It now waits too, for a minute at most, while no more than t/3 members are missing.
The incoming committee holds the old batches by then. With seven seats that is nobody, so the run above forced it. **That leaves 1.7 times the calm wait, where the aim is 1.5.** We expected the weight to close the gap. But the home's short steps take three times as long, whatever it is.

## The budget

Fixed shares do not fit. Frames alone would need 580 MB to keep every frame possible. So each use has a small floor, and draws the rest from 800 MB in common.
What finished attempts keep for latecomers had been counted nowhere. It is about what the node sent in the last twelve timeouts.

A long upload was in memory three and a half times over: its pieces, their copy end to end, its stored rows, and those again by column. Cutting it into several uploads would have
broken "all together or not at all". Its pieces now wait on disk, and are tested and sealed a slice at a time, so only the columns are ever whole. **The peak went from 925 to 290 MB**, on four nodes.

Four real nodes with 60,000 trips, on an overloaded machine, were asked 60 mixed jobs and a sum of two quotients at once. The large job took 108 s, and the 60 ended beside it, from the 9th second to the 95th.
Twelve receipts took 0.3 to 5.6 s, and no node passed 620 MB. That run did not check the answers; the simulator's `burst` does.

The budget is a count, not a measure, and the count of a chunk comes from the engine's model. So the watch on real memory stays as a last resort. A flood may also go beyond it, by the little
that every peer is assured of: 3 MB of frames and 1 MB of early words for a node.

## Three known issues, again

- [K20](bugs/K20-K24-jobs-and-handoffs.md) stays. With the scheduler alone, four of eight seeds still stuck.
- [K74](bugs/K74-stallers-slow-a-first-job.md) stays: withholders slow the first job 6.3 times. Its test runs one task at a time, so it cannot show whether chunks that stall side by side cost less.
- [Q1](bugs/Q1-queues-outlast-the-bound.md) stays, since no order shortens a queue's total. `make check-queue` was not run again.

## A live partition

A chunk asked the store for its batches about six times a round, and each time the store decrypted and parsed whole directories. On a store of 20,000 batches of 12 trips, against one of 60 batches
with as many trips and half the logbooks, in milliseconds of CPU for all chunks:

| | Live | Bulk |
| --- | --- | --- |
| listing, once | 11 | under 1 |
| hashing the index's names instead | 0.13 | 0 |
| reading 30 columns and the headers | 77 | 32 |

The store is now asked once a job, and again only if the log names other sharings or a read fails. At 100,000 batches that takes a median's listings from 1.0 s to 0.07 (calculated).
Caching directories in the store would have hidden their rot from the scrub, and keeping the located rows would cost 13 MB a job to save 0.1 s.
What is left is the logbooks: twice as many add 0.7 s of reading, and about a fifth more products. No job was run on 100,000 real batches, which take hours to save.
