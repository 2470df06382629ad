# Repairs that give way

## The problem

Among 22 seats on home links, a median of 16 s took 57 s beside a repair, and a receipt of 1 s took 5, or 9 at p99. Some partition is nearly always in a handoff, so those were the figures
that users would see. A cap on repairs while a job was sending had helped jobs and not receipts, and shorter queues in the modems had helped nobody. The aims were a job within 20% of
its idle wait, a receipt's p99 of 2 s, and a repair that still uses 70% of an idle link and ends under unbroken jobs.

## Where a slow receipt waited

The links' emulator counted each short packet's wait at each uplink and downlink. Each node noted, for every frame of an upload's attempt, its wait in the node and its delay on the way.
This is a repair of 240,000 trips among 22, with a core for each.

| Where | Milliseconds: p50; p90; p99 | |
| --- | --- | --- |
| the sender's own queues | p99 156 | the socket would take no more, so there was nothing to overtake |
| its uplink | 20; 60; 100 | 0.13% of bytes dropped |
| the receiver's downlink | 10; 80; 100 | 0.87% dropped. The queue ends at 100 |
| the whole way, beyond the quickest frame | 39; 130; 383 | the last is more than both queues: a segment before it was sent again |

Among 7, `ss -ti` showed round trips of 110 to 180 ms on a path of 60, and up to 42 kB unsent behind a congestion window that a loss had just cut. `nstat` counted 467 segments sent again
by one node in 17 s, and one timeout. That run had its files in memory and receipts of 2.9 s, which rules the disk out for the median.

So the usual frame was only 39 ms late. But a receipt has about 22 hops, and most wait for the slowest of 15 or 21 members. Every hop met somebody's full downlink, and often a loss.
The pacer could not help: it spares a sender's own uplink, and must not slow down for one peer. CUBIC fills whatever queue there is.

## What was tried

All of these are in [a patch](repairs-that-give-way.patch) to `e263ef8d`, with switches that running nodes read again, so that one repair serves several trials. Its `trial/sweep` runs them. The rows of 600,000 trips are of the chosen code, with like switches.
Each row is 20 s of that repair and about 16 receipts, once, on 32 otherwise idle cores. The last column is of bare endpoints that send as a repair does: the time of 20 steps
in which all 22 wait for all, which is 0.62 s on idle links. That ran on four cores of a busy machine.

| By itself | Receipts: median; worst | Link, % | Dropped, % | 20 steps, s |
| --- | --- | --- | --- | --- |
| nothing | 5.39; 9.13 | 88 | 1.0 | 6.4 to 8.8 |
| bulk on connections of its own | 5.11; 6.68 | 92 | 0.7 | 3.0 |
| repairs capped at 75% of the uplink, always | 1.61; 2.97 | 82 | 0.11 | 1.2 |
| a window on each link that aims at 15 ms of delay | 1.56; 2.81 | 86 | 0.02 | 1.4 |
| the same, divided by the number of senders that the receiver reports | 1.53; 2.30 | 86 | 0 | 1.4 |
| **a window that aims at 8 ms** | **1.33; 1.57** | 85 | 0 | 1.2 |
| the same, on connections of its own | 1.37; 1.60 | 79 | 0 | |
| a fixed 450 kB for each receiver, divided among its senders | | | | 1.2 |
| a fixed 24 kB for each link | | | | 1.2 |

- **Connections of their own** cure the losses' part and not the queues', which every connection shares. Once queues are short they add nothing, and would double the handshakes.
- **A cap** does well only because all these lines are alike. It knows nothing of a narrower downlink, and it wastes a quarter of a line that has no such trouble. The fixed windows likewise know the line by heart.
- **The receiver's count** gained nothing over delay alone. It needs a new field, and t liars with unfinished frames could raise it to slow honest links. A window that hears only its own peer has no such door.

Short queues were not enough for jobs, whose hundreds of hops each met the worst of them. The median took 11.3 and 11.8 s when idle. The windowed one is of 600,000 trips and bound by its links, and took 22.3 to 23.5 s.
All rows have the windows.

| Beside a repair | Median, s | Windowed median, s |
| --- | --- | --- |
| windows alone | 15.9 | 34.9 |
| the repair's weight lowered from 4 to 1, and its threads' priority too | 15.1 | |
| the repair held to a third of the line while a job sends | 12.0 | 29.6, 30.0, 32.1 |
| the same, with the lower weight and priority | 11.7 | |
| **held to a tenth** | **11.5**; 13.9 where the repair ended meanwhile | **26.1, 26.3** |

A job's own bulk overflows downlinks too, and a receipt's p99 is then that of the receipts beside a job. So jobs have a window as well. This is the windowed median with no repair.

| A job's window | The job, s | Receipts: median; worst | Dropped, % |
| --- | --- | --- | --- |
| none | 22.4, 23.5 | 1.80; 2.62 and 2.02; 4.48 | 0.6, 0.7 |
| aims at 45 ms | 22.1 | 1.67; 2.83 | 0.1 |
| **aims at 25 ms** | 22.4, 22.3 | 1.35; 1.65 and 1.48; 1.72 | 0 |

## The second cause

With queues short, 9 of 128 receipts in a repair still took 1.8 to 2.9 s, though no frame of theirs was 0.15 s late. Timing each stage at each member showed two stalls of half a second: in writing the batch,
at all members together, and between submitting it and its block. Both are syncs. A repair's loads are merged into files of up to 256 MB, which were synced once, at their end, and every other sync
on the disk waited behind that. The benchmark makes it worse, since 22 nodes share one disk and merge at the same moment, but a volunteer's slower disk would do the same alone.
That the merges are to blame is inferred from the code. A long file is now synced every 4 MB, as with RocksDB's `bytes_per_sync`. **What that gains among 22 has not been measured,** so the p99 of 2 s is not shown.

## What was chosen

- **A window for each class on each link** (`net/src/window.rs`). Jobs bear 25 ms, repairs 7 and background work 4, beyond a chunk's own time. So each gives way to the one before it at whichever line is the narrow one. Uploads and rescues have none.
- **An assured rate under each window:** a half, a third and a twentieth of a usual line, over all a committee's links. Wi-Fi, a busy receiver or a household's downloads also cause delay, and a pure scavenger would starve there.
- **A throttle** (`net/src/yielding.rs`). For 1.5 s after a job's frame, repairs and background work get a tenth of the line. That lasts for 90 s of repairs at most, and a second of it comes back in four without.
  Then they get a third, as they did by their weights, so unbroken jobs cost a repair a minute more than before. Frames set it off and not the log, so a job that awaits a batch in silence does not slow its delivery. Background work by itself spends no allowance, and has a tenth for as long as jobs go on, about as by its weight.
- **A committee that lacks over three members** sends its repairs as rescues, which nothing holds back. Its jobs and receipts are then no better off than before.
- **A reply to a node has its request's class,** and is acknowledged like any bulk. Fragments travel in replies, and would have passed all of the above.
- **A link that has rested** begins with as much as it has had on its way with no queue, up to 64 kB, and no longer with 4. In the simulator a median among 7 took 3.69 to 3.79 s for 3.89, but 3.69 to 4.24 with a bound of 16 kB,
  so that is within the noise. On real TCP a flat 32 kB made no difference among 22 (11.4 s, for 11.3 and 11.8), perhaps since the kernel itself begins again at 14 kB, which only root can change.

## What it costs

`plan` now counts the tenth. With jobs running for a quarter of the time a repair takes 5% longer, and committees of 22 lose a partition with a chance of 0.011% a year, for 0.0099%. Unbroken jobs cost what they did.
An idle repair uses 75 to 86% of the link where it used 88, of which some was sent twice. Nothing is added on the wire but the acknowledgements of smaller chunks.

## Wrong guesses

- **That urgent frames behind bulk in one stream were the cause.** They were the tail. The median receipt fell only from 5.4 s to 5.1 without them.
- **That the receiver would have to grant credit,** at a round trip for each burst. Its acknowledgements already said all that was needed.
- **That the assured rates could be the classes' weights,** two thirds and a third. They then come to the whole line, and since each window is its rate times a round trip that includes the queue,
  the queue fed itself up to 350 ms in the model of `window/tests.rs`.
- **That a window could grow by a fixed part in each round trip.** On a path of 200 ms that overshot to 53 ms of queue. And growing on each chunk's own delay let one link in 21 take 30% of the line,
  since its bursts came just when the queue was empty. It now grows by the longest delay of late. The best-placed link still gets about a fifth, and the others four fifths of their due.
- **That all bulk on a link could count against one window.** A job's backlog would then have starved a repair for good. Each class counts its own.
- **That the pacer needed no change.** It raises its rate until it sees a queue, and the windows now keep that from it. So only a repair that has kept it busy for a whole round counts as wanting more. This was found by reading.
- **That every job should spend the allowance.** Five jobs in a row, before the repair had begun, left none, and the next took 30 s for 26. Only a repair that is held back spends it now.
- **That a tenth would do on any line.** At 500 kbit/s a handoff whose senders had restarted took 119 to 211 s, for 59 to 100, and failed its test. Timeouts are four times the lag, and a lag is remembered for twice its length.
  Foreseeing lags as if at a third gave 117 to 153 s. Leaving a repair 5 Mbit/s, or a third if that is less, gave 65 to 111. Both are in.

## Tests that changed

- The expected failure of a job beside a repair now passes, unchanged, and is an ordinary test.
- The expected failure of a job that no epoch is long enough for (K20) had been marginal at 140 kbit/s, and none of 16 seeds showed it any more. It now has 90, where three of three do, and the job still ends without handoffs.
- None was changed for this: at 150 kbit/s, 3 of 24 slow rescues were carried twice on one build, and one of them did not end in time. The build before had none in 12, and an earlier one had one in 24. They went the same way with the throttle off,
  and a rescue has no window, so we take it for [the known fault](bugs/H10-rescue-carried-twice.md) and chance. That is not shown. The test passed on the next build.

## Left

That a repair ends under unbroken jobs is shown only by the models of the throttle and the windows. One real run, of 40,000 trips among 7 on a busy machine, was cut off by its own time limit about 150 s after its idle jobs,
before the repair had ended. By the shares it needed about 165 s. Nothing was done about the processor time of `net`. In one profile of a small median, switching threads led with 11%, and no function of `net` was among the first thirty.

A line that is narrower than the assured rates together still gets a queue, of up to 400 ms. A job's roll calls set the throttle off too, so one that keeps calling while it awaits a batch holds that to the same shares. The council's links, and a client's, have no window. Repairs and jobs compute at one priority, since a lower one for repairs showed no gain.
