# Full size, a third time

**Nothing was lost: a closing scan counted all 39,904,767 trips that had a receipt. All 26 checked answers were right, no honest node was named, and no node crashed or passed 1 GB.**
But every target for speed was missed, the scans were slower than in the second run, and the storm did not end. Two of its 60 jobs were answered in 30 minutes. The count came only after we had freed the links and cancelled most jobs.
Two stalls were traced, and have since been mended: [newcomers flooded their own lines](bugs/FS17-a-newcomer-floods-its-own-line.md), and [standard questions waited for a whole rescue](bugs/FS15-awaited-batches-from-another-source.md). Neither mend has run at this size.

## The question

**With slow members left out of crews, and repairs that fill the lines, does the storm end on home links with no job cancelled, and what do the main jobs now wait?**
And do handoffs now take too much of a line from jobs?

[The second run](full-size-second-run.md) missed every target for speed, and never saw its storm end. The mends since then were measured on one committee, most of them in the simulator, with a twentieth of a partition's trips.
One machine cannot show the slowest of 32 committees, nor 30 handoffs that share their nodes' lines. So the cluster is as before: all 800 nodes and 40 million trips, three or four nodes to a machine.

## The set-up

One run, of `7369077e`. 800 nodes sat in 32 committees of 22, with a council of 31, on 220 virtual machines of 2 cores and 35 of 3. The clients had one of 4. They were loaded with 39,135,533 trips in 512 cities, and nine partitions were up to 17% short.

- **The pool was prepared by [a stand-in build](full-size-on-home-links.patch),** on links with no caps. It now also skips the test of uploads, and each partition had six loaders. Trips and running figures took 27 minutes together, and the summary 9 more.
  All nodes were then restarted on the real build, and every figure below is of that. They logged each part of a repair and each attempt at a chunk, which they usually do not.
- **Links.** Each node had its own, of 50 Mbit/s each way with a queue of 100 ms, and packets of up to 9,000 bytes. TCP saw round trips of 60 to 75 ms.
- **Cores.** Under the jobs the median machine was 59% busy, tunnels included, and the hosts stole 8% more. **The typical committee had a member that lost over a third of its time,** and the worst 63%.
  **In the storm the median machine was 76% busy, and lost 10%. So the processor was close to being the limit there,** and the storm's paces are not those of volunteers with cores to spare.
- **Load.** 50,000 new drivers an hour. 28 nodes were killed, wiped and replaced at once, and then 5% an hour at random, which came to 13 in the 16 minutes before the storm. So 9 to 13 partitions were moving.
- **Liars.** Four. The three that changed values were named within four minutes, and the fourth only stalled.

## The targets

All samples are given, in seconds. The first column is the four minutes after the restart, beside its scrub.

| Under uploads and churn | After the restart | Later | Second run | Target | |
| --- | --- | --- | --- | --- | --- |
| median by city | 26.2, 20.2 | 20.7, 21.1, 25.2 | 14.1 to 36.9 | 10 | **missed** |
| the median driver | | 263 | 110 | 25 | **missed** |
| windowed median | | over 335 | 271 | 48 | **missed** |
| regression | 10.0, 19.2 | 10.7, 11.7, 15.6 | 6.4 to 22.6 | 4 | **missed** |
| a receipt: median; p99 | 2.0; 7.6 | 2.8; 13.5 | 1.9; 7.9 | p99 2.5 | **missed** |
| a node's peak memory, MB: median; worst | | 595; 847 | 602; 922 | 1,000 | met |

The receipts are 3,074 and 10,415. The windowed median was in its third and last round when the storm's jobs were asked, and was never answered.
The machines were busier and lost more time than in the second run, so the two columns do not show what the changes between them cost by themselves.

### The storm

With 13 handoffs under way, 15 each of those four jobs were asked at once. Twenty seconds later 100 nodes were killed, wiped and replaced. Minutes count from the kill.

**It was meant to last 45 minutes, and lasted 30.** We stopped the churn after 20, since two committees had just 15 members, and another rescue would have left no time for a closing count. Fifteen more nodes had gone by then.
After 30 we stopped the uploads, and gave two rescued committees the first call on their processors. After 35 we took away the caps and the delay, favoured two more committees, and began to cancel jobs. The table is of the first 30 minutes, but for its last two rows.

| | Seen | Second run | Target | |
| --- | --- | --- | --- | --- |
| standard answers resume | two regressions were answered, after 6 and 21 minutes. Both had been summed, or nearly, before the kill | after 4 minutes, until 12 | 2 minutes | **missed** |
| all 60 jobs done | 2 | 30 in 10 minutes | 20 minutes | **missed** |
| every partition whole | 29 were moving after 80 s, and 29 after 30 minutes | 31 after 20 | 40 minutes | not seen; **all but surely missed** |
| a receipt, of 24,846 | median 7.2 s, p99 33, worst 129. None failed | 4.1; 27 | p99 10 s | **missed** |
| a node's peak memory | median 728 MB, worst 958 | 42 over 1 GB | 1 GB | met |
| wrong answers; honest nodes named | none | none | none | met |
| trips lost | none. After 41 minutes a scan of the stored shares and a total from the summary each had all 39,904,767 trips and all their base pay. About 20 partitions were then still moving | none | none | met |

- **It was a worse storm: four committees lost their quorum, where one had.** Each had 14 members left. The log had the dead absent after 31 s, and the draws made after about 70.
- **Rescues took 22, 25 and 32 minutes,** and the fourth had 100 large batches to go after 30. They moved 5 to 14 of those a minute for the most part, where the second run's moved four.
- **Handoffs now end beside jobs, but took 27 to 37 minutes.** Five did. They had begun before the storm, which took members from each, so each was followed at once by another. The storm had five of the 13 drawn again.
- **A fifth committee was seated without its batches** after 32 minutes. The sitting one had just 15 members, and one of those was absent for half a minute, though alive. Scans then waited for that partition too.
- With no caps, delay or uploads, and first call on the processor, the last rescue moved 29 large batches a minute.

## Where the time goes

These are single jobs from before the storm, by `bench phases`. The limits are [the first run's](full-size-on-home-links.md#where-the-time-goes). The shares of time are of the first 90% of the partitions' members in each phase, and after a semicolon of the home's.

| | Wait, s | Limit, s | Computing, % | Disk, % | Sending, % | Waiting for: fellows | the tree | the log | the home |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median by city, the best | 20.7 | 3 | 5; 9 | 1; 0 | 4; 8 | 15; 15 | 3; 57 | 4; 11 | 69 |
| regression, the best | 10.7 | 2.3 | 3; 9 | 0; 0 | 1; 3 | 9; 15 | 2; 60 | 5; 13 | 80 |
| the median driver | 263 | 9 | 10; 7 | 8; 6 | 3; 5 | 14; 2 | 4; 78 | 0; 1 | 62 |

The next table has the seconds at which half, 90% and the last of about 670 nodes had summed, and at which half of the home had ended its phases.

| | Round | Partitions have summed | The home hears so | It has the totals | It has concluded | The last partition |
| --- | --- | --- | --- | --- | --- | --- |
| median by city | 1 | 4.9, 9.1, **17.3** | 13.5 | 15.3 | 19.3 | not moving; not traced |
| regression | 1 | 1.8, 2.4, 3.1 | 3.1 | **8.0** | 9.9 | moving |
| the median driver | 1 | 29, 44, **84** | 84 | 86 | 89 | moving |
| | 2 | 114, 128, 146 | 138 | 145 | 146 | moving, with a chunk that had fallen back |
| | 3 | 174, 197, **255** | 251 | 260 | 261 | moving; one chunk failed a check, and took 93 s |
| windowed median | 1 | 74, 106, **146** | 146 | 150 | 156 | moving |
| | 2 | 194, 220, **253** | 254 | 260 | 270 | had just begun to move |

### Do handoffs take too much of a line?

| A round's sum in the typical partition, s | 21 that are not moving | 11 that are |
| --- | --- | --- |
| regression | 1.1 | 1.3 to 1.7 |
| median by city | 3.5 to 4.2 | 6.1 to 6.8 |
| the median driver | 19 to 24 | 26 to 42 |
| windowed median, rounds 1 and 2 | 66, 33 | 95, 44 |

**A moving partition takes 1.2 to 1.9 times as long, and one was last in 10 of those 11 rounds.** Most also lack two or three members, and we cannot tell the two causes apart.
But the others miss every target too: by themselves they take 65 s over the median driver's three rounds. And the lines were not full. A moving committee's members sent 28 to 33 Mbit/s, all told. So a throttle would not meet a target, and would lengthen handoffs that are already too long.

## What was found

1. **[FS17](bugs/FS17-a-newcomer-floods-its-own-line.md): newcomers flooded their own lines,** some for over 25 minutes. 19 of the first 34 did, and 34 of 148 in the storm. One had 330 links open, and its modem dropped 40% of its packets.
   Before the storm, two handoffs with such a member moved 19 and 27 parts a minute, and seven without moved 47 to 60. Up to 34 live nodes were absent at a time, and up to 23 of those were flooded. The second run's absent newcomers may have been the same.
2. **[FS15](bugs/FS15-awaited-batches-from-another-source.md): standard questions waited for a whole rescue.** The two rescued partitions with one source served them after 2 to 3 minutes. The two with a second source began on that after 19 and 36 minutes.
3. **FS16: nearly half of all chunks are summed more than once.** In the two scans, 2,799 chunks took 5,053 attempts, and 1,298 took several. At most two partitions fell back in a round, where 30 had, so this is what is left of that cost.
   - The second attempt came 8.5 s after the first, at the median. It was the same coordinator's 478 times, that of another of the crew 475 times, and that of a member whom the first had left out 304 times.
   - In later rounds 85% of the repeats could not use what the crew had kept, and began afresh. Partitions that were not moving took 14 s over the median driver's later rounds with few repeats, and 27 with many.
   - In one such round, two members that lost 42 and 56% of their time were left out of most first attempts. They then called their own rolls for ten of the 14 chunks, with themselves in the crew, and one did so again and again. That round took 48 s.
   - Why the other attempts ended is not logged. `world --scenario slow-members` has members that pause or compute slowly, but none beside fellows that are themselves short of the processor. We would try that first, among 22.
4. **FS18: a total can take 4 to 9 s to go up the tree, even a regression's.** That was so in 7 of the 10 short jobs, after every partition had summed. It is two fifths to three fifths of each later regression.
   In the one case that we traced, a sender answered probes 1 to 2.4 s late meanwhile. A plan waits for every sender in it, and a job has 32 transfers, so we guess that one of them nearly always meets a pause. No benchmark on one machine has a tree of two levels beside pauses.
5. **FS19: a rescue's window stayed at two to five parts for ten minutes, where it had had about 19.** The rescue fell from ten large batches a minute to four, on lines that carried 14 Mbit/s.
   Just before, its leader had for 144 s taken its own line for one of 2 to 9 Mbit/s, on a machine with no time to spare. We infer that this left a lag of a minute or more. A lag is half forgotten after 5 s and twice its own length, and the window narrows with it. Lags are not logged.
   To repeat it, narrow the leader's line to 2 Mbit/s for two minutes amid `world --scenario mending`, and widen it again. We have not tried that.
6. **FS20: a rescued committee of 17 had 11 to 14 full holders for 18 minutes.** It was handing over again meanwhile. One member's top-ups took 30 to 130 s a part, and most came to nothing. Several fellows answered probes 2 to 6 s late, while they sent 5 to 10 Mbit/s. We did not find why. Jobs were answered beside it.

A profile of two nodes in the storm, of 5 and 6 s, had 12% of each one's time in `Timing::lag`, which builds a map of all lags at each call. One also had 31% in the scrub of the log's books.

## What stands in the way

- **A handoff takes about half an hour, and [a storm needs 1.6 of them](keeping-what-has-moved.md#what-still-stands-in-the-way).** A seat is about 1,300 parts. They moved at 47 to 60 a minute before the storm, and in most partitions at 25 to 40 in it. Full lines would carry about 120.
  With about 20 under way, a part took 20 to 45 s. How much of that is the machines' own cannot be told from this run: they need more cores, or the nodes less of them.
- **A job waits for the slowest of 32 partitions, and then for the slowest of 32 transfers.** The typical partition has summed a regression after 2 s, and the answer comes after 11.
- **The median driver misses its target in the typical partition,** by more than twice. Its members spend 5 to 9 s of a round on disk, and 10 to 12 waiting for each other.

## Wrong guesses, and what went wrong

- **That the machines of the second run would do.** Handoffs that are not throttled keep 30 committees sending at once, and the tunnels between machines cost about as much as a node.
- **That the flooded newcomers had no cap.** Their counters showed 90 Mbit/s on a line of 50. They count what is offered to the modem.
- **That the rescue which had slowed had lanes that hung.** Every part arrived. Few set out.
- **We began the storm before the windowed median had ended,** to leave it its 45 minutes, and then could not use those.
- `jobs --open` lists 20 unless it is given `--limit`, so our first cancellation missed most of the jobs.

## Not measured

Any commit after `7369077e`. The real build's loading and first summary. Retired rows and archived trips. An epoch's handoff. A job of 10^9 products. A windowed median's whole wait. Machines whose cores are their own. The end of the storm on home links. Any figure a second time.

## The commands

They are [the second run's](full-size-second-run.md#the-commands), with 255 hosts, and four jobs after the restart and four spaced ones. Each partition had six loaders, and the demand for running figures was made a minute into the load, and cancelled.

    ledgerline-lab bench apart drivers $H --rows 208334 --at-once 130 --partition $P
    export LEDGERLINE_LOG=error,ledgerline=info,ledgerline_repair::repairer::repair_pipeline=debug,ledgerline_jobs::chunks=debug,ledgerline_tasks::line=debug
