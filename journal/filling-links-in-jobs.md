# Why a job left half of its link idle

## The problem

A median at [the reference](reference-runs.md) used 48% of the link, where the aim is 70. More, larger or staggered chunks had gained nothing.

We sampled each of 22 nodes' bytes, retransmissions and CPU ten times a second, beside a log of its pacer's rate. This is a median and then a windowed one, of 250,000 trips, on a shared machine.

| Stretch | Pacer's rate, % of the line | Mean uplink, % | Busiest, % | Segments sent again in 0.2 s |
| --- | --- | --- | --- | --- |
| the median's products, in three chunks | 478 to 1,226 | 20 to 70, by fits | over 100 | up to 1,255 |
| the windowed median's later products, in six | 87 to 107 | 57 to 88 | 87 and more | mostly none |
| a round's last second, of proofs | | 6 to 26 | | none |
| the transfer and the home, 1.4 to 3 s a round | | 10 to 30 | | none |

So slow start, windows and the emulator's queues were not the cause. There were four others.

1. **A stale rate.** The benchmark loads on uncapped links, and the pacer took ten seconds of bulk to unlearn them. It remembered twelve rounds, of 1.4 MB each at that rate, and fell by half a round at most. A line that a household begins to share does the same.
   Now a measure above the usual line counts for two seconds, and the rate can fall to the usual at once.
2. **Uneven crews.** Of k chunks, the busiest member is in ceil(15k/22) crews. Three chunks can fill 68% of the links, and six 82%; seven, ten or thirteen can fill 95% and more.
3. **Waves.** Chunks that begin together prove together, with idle links. Each window's worth of them pays that second.
4. **The home's hops,** which are 5.9 s of the reference's median, and the transfers' and the log's 2. With those, a job of 94 MB cannot pass 66%.

## What a model said

A model of 22 links, with each step's bytes, CPU and barrier, compared orders of sending and computing. These are its seconds for a crew-only round of 2.4 products a row, in 13 chunks.

| Chunks at once | As they come | The earliest chunk's frames first | Steps computed one at a time | Frames and steps by chunk |
| --- | --- | --- | --- | --- |
| 6 | 8.9 | 8.4 | 8.7 | 8.1 |
| 7 | 7.7 | 7.8 | 7.3 | 7.8 |
| 10 | 7.8 | 7.5 | 7.5 | 7.3 |
| 13 | 7.0 | 7.0 | 6.5 | 6.6 |

We had expected most from one order of frames at all members, as in coflow scheduling. It gains 6% at best, so it was not built. Having all chunks under way gains 10 to 20%, so a job may now have 16 and not nine, and
[followers hold no memory](crew-only.md). More would lengthen the queues, and with them the timeouts that a staller can use.
Computing one step at a time gains 2 to 7%. It was not built, since a step of a second would then hold up every other chunk's, and timeouts do not allow for that wait.

## Honest members who seemed slow

A member that is taken for slow leaves its link idle, and in a crew-only job costs its chunks their earlier rounds.

- **Its rate.** Rounds of light traffic pushed the true measures out of the pacer's memory. Busy receivers then looked like a queue, and the rate fell to that of the light traffic. As in BBR, such rounds no longer count.
- **Its marks.** A wait for one member was counted once for each attempt that shared it, though the link had other work. It is now divided among them. Marks still fade only by taking part, so an honest laggard stays one for long.
- **The bar** was half of the usual rate, so a member at 27 Mbit/s stayed in crews. It is now two thirds. In `uneven-jobs` among seven, four medians then took 4.1 s each, where they had taken 6.3, 11.5, 5.1 and 4.4.

## Measured

At the reference, on 32 idle cores. The later two columns are single runs. The second has the cure for the stale rate, the marks and 16 chunks together; they were not timed apart.

| Seconds; % of the link | Before | Ordinary attempts | Crew-only |
| --- | --- | --- | --- |
| median | 40 to 46; 48 | 36.9; 51 | 31.7; 47 |
| windowed median | 82; 57 | 58.6; **70** | 44.8; 64 |

**The aim of 70% is missed by the default,** which sends fewer bytes through the same hops. While it sums, the windowed median uses about 73%.
With one member at 10 Mbit/s a median took 30.9 s, which meets the aim of a tenth more. The job that first finds that member out took 42.4.

## Receipts and jobs beside other work

At the reference a receipt took 0.91 to 1.01 s in six runs. None was timed beside a backfill. The one of 6.4 s came just as the links were capped, so the stale rate would explain it.
These are single runs of `bench home --committee 10 --only median`, with 40,000 or 60,000 trips, on a machine with a load of 35 to 110. A median of 40,000 trips took 8.4 s alone.

| Seconds | Receipts: median; worst | Jobs: median; worst | The repair |
| --- | --- | --- | --- |
| a burst of 21 jobs | 1.3; 2.1 | | |
| a busy repair, 40,000 trips | 1.3; 6.3 | 8.0; 24.7 | 38 |
| the same, on a later build | 1.5; 3.1 | 11.2; 16.6 | 34 |
| 60,000 trips | 1.9; 3.3 | 15.3; 25.0 | 51 |
| the same, with the repair at half rate between a job's steps | 1.9; 4.5 | 17.5; 20.9 | 80 |

**Both aims beside a repair are missed:** 3 s for a receipt, and 1.5 times for a job. In the second repair, which was traced, no one timeout was to blame. A later round's conclusion took 1.6 to 2.2 s for 0.8, and the slowest receipts met both a job and the repair.
Short frames leave first, so our guess is that they wait at the downlinks of the repair's kings. The last row tried to drain those queues: for 200 ms after a job's frame, less urgent classes paid twice for their time on the line.
It only lengthened the repair, and stays on the branch `repair-gives-way`. Next we would have a receiver's own delay slow what is sent to it.

## What could not be deleted

The scheduler was meant to replace four things, and by reading it replaces none. `threads.rs` gives chunks their lower priority, and `jobs/ballot.rs` is only the exchange around the shared `Quorum`.
Clients pace nothing, so they have no rate from which a deadline could replace `while_moving`. `leisure` covers a part's time where no lag is foreseen, as within one machine. Taking it out was not tried.
