# Full size, on home links

**All 57 answers were right and no honest node was named, but every target for speed was missed, and the storm had not been mended when the run ended.** Nodes computed for about a tenth of a wait, or less.
A median from the summary waits for hops, half of them at the home. A scan waits for the partitions that have fallen back to ordinary attempts, and among 32 some always have.
Under unbroken jobs top-ups starve, until some partition has too few full holders and every job waits.

## The question

**What does a job wait for when it waits for the slowest of 32 partitions, each with 22 members behind a home link, while uploads, departures
and repairs go on?** And when 100 nodes vanish, how long do repairs take if links bound them?

One machine of 32 cores holds one such committee, with a core for each member. It shows the typical partition, and nothing of the tail, the tree, a council
of 31 under the whole intake, or a storm in which nearly every committee moves at once. [The last run at full size](full-size.md) had committees of 13, no caps on links,
and none of the summaries, running figures or throttles that the waits now rest on.

The smallest cluster that answers it has all 800 nodes and all 40 million trips: [a rehearsal with smaller partitions misled us before](separate-machines.md).
One partition of the full size, on a few machines, will say how many cores a node needs for the processor not to be the limit.

## The set-up

One run. 800 nodes, in 32 committees of 22 with a council of 31, held 40,000,000 trips of 2,002,197 drivers in 512 cities. They ran on 100 virtual machines, each with 5 cores of an AMD EPYC, 20 GB and 8 nodes. The clients had another.

- **Links.** Each node had its own, of 50 Mbit/s each way with a queue of 100 ms (`checks/home-link`). Machines added 58 ms to a round trip, and TCP saw 63 to 105 between them. Packets had up to 9,000 bytes, to spare the one thread of the tunnel between machines, which even so was two thirds busy at times.
- **Cores.** Over a job the machines were 41 to 56% busy, tunnels included. The hosts stole 2 to 4% of the median machine's time, and 18 to 56% of the worst's. So nearly every committee had a member that lost a quarter of its time. The machines differ in speed too.
- **Disks.** Three seats of the seven on a machine were in memory (tmpfs, part of it swapped out), for [lack of disk](#what-went-wrong).
- **The summary and the running figures were made by a stand-in build,** which [opens the made-up trips](full-size-on-home-links.patch) to count them, and paces nothing. The real one would have taken hours. All nodes were then restarted on the real one, and nothing below but the loading is of the stand-in.
- **Builds.** *A* has the protocols of `95dcc3be`, but signs re-sharings as `7c408a85` did, so that it could open the pool. *B* adds three mends that this run prompted: a longer last answer is kept (`650dca5c`), a job waits out a member's pause (`38650640`), and abandoned refills of masks end (`92caac71`). Later commits were not measured.
- **Load.** 50,000 new drivers an hour. To begin near a steady state, 28 nodes were killed, wiped and replaced at once, and then 5% an hour at random. Four nodes lied, until the restart on B. The three that changed values were named, and the fourth only stalled. Jobs took turns with random pauses of 2 s on average, which is far denser than 300 a day. Editions lasted a second.

## The targets

Of so few samples the p95 is the worst. All are given, in seconds.

| | No uploads, A | Uploads, A | Uploads and churn, A | The same, B | Target | |
| --- | --- | --- | --- | --- | --- | --- |
| median by city | 21.2, 26.0 | 15.6, 32.2 | 15.2, 22.8, 25.9, **180** | 10.6, 11.5 | 10 | **missed** |
| the median driver | 85 | 99 | 115 | | 25 | **missed** |
| windowed median | 170 | | 300 | 191 | 48 | **missed** |
| regression | 5.5 | 5.3, 8.5 | 5.5, 6.4, 9.3, 17.1 | | 4 | **missed** |
| a receipt: median; p99 | | 1.5; 4.0 | 1.5; 7.8 | 1.7; 5.4 | p99 2.5 | **missed** |
| a node's peak memory, MB: median; worst | | | 547; 1,011 | 479; 821 | 1,000 | **missed** by one node |

The first column ran beside the scrub that follows a restart, which reads 20 MB/s a node for four minutes, and B's column began beside it. That column's windowed median overlapped the next column's first three jobs.
Just after the restart on B, with no uploads, a first median took 17.9 s, the next 17.0 and a regression 8.0.
The receipts are 2,721, 10,641 and 2,978. In six minutes of churn with no job, 4,927 more took 1.5 s at the median and 5.5 at p99.

### The storm

On B, with eight handoffs under way, 15 each of those four jobs were asked at once. Half a minute later one node of each machine was killed, wiped and replaced. The run could last only 14.5 minutes more.

| | Seen | Target | |
| --- | --- | --- | --- |
| standard answers resume | the burst's went on, at most 41 s apart, until 6.6 minutes after the kill, and **then nothing was answered**. Of five asked after the kill, one regression took 145 s and the rest gave up, after 55 or 200 s | 2 minutes | **missed** |
| all 60 jobs done | the 30 medians and regressions, in 7.1 minutes. None of the 30 others had ended after 14 | 20 minutes | not seen; **all but surely missed** |
| every partition whole | 27 were moving a minute after the kill, and 26 at the end | 40 minutes | not seen |
| a receipt, of 11,398 | median 3.0 s, p99 11.3, worst 21 | p99 10 s | **missed** |
| a node's peak memory | median 687 MB, worst 992 | 1 GB | met |
| wrong answers; honest nodes named | none | none | met |
| trips lost | none seen. The log counted all 2,034,862 uploads that had a receipt, and an answer after the kill had all of its version. But the closing regression was not answered in 55 s | none | **not shown to the end** |

- **No committee lost its quorum;** the worst lost seven. The log had the 100 absent, and the draws made, after about 50 s. It also had some 25 live nodes absent for a moment.
- **One partition's top-ups stopped for over five minutes.** It lacked three members, so its repairs gave way to jobs. Its handoff logged about nine batches a minute, and its full holders fell from 18 to 5. The stall of all jobs began as they passed 8, and the next client to give up named that partition.
  They were back at 10 a minute after the jobs were cancelled.
- **A long handoff can end in an empty committee.** Another partition's had taken 33 minutes. [Seat](../docs/design/repair.md) asks only for the batches from before the draw, and about 200 later ones were still to come, so the new committee had no full holder. It had two vacancies too.
  A third was drawn and seated 14 s later, with nothing, since the second could run no job. So all 1,112 batches had to move again while the 18 members that had them could not serve, and the closing regression waited for that. The rules are from the design; we saw only the steps.
- **Some of it is the set-up's.** Two machines' disks were full at times. Before the storm, the kernel killed a node on a machine that tmpfs had filled. And when 30 clients gave up at once, they blamed partitions 0 and 2 for not answering, which we did not look into.

## Where the time goes

These are single jobs under uploads and churn, from `bench phases`. The *limit* is calculated: a round's 40 hops of 30 ms, and each member's bytes at 50 Mbit/s, as in [the roofline](../docs/reference/performance.md#the-limits), with a second for the tree.
The median driver also has one chunk of 165 hops, for its recent drivers. The shares of time leave out committees that were not yet seated. They are of the first 90% of the partitions' members in each phase, and after a semicolon of the home's.

| | Wait, s | Limit, s | Computing, % | Disk, % | Sending, % | Waiting for: fellows | the tree | the log | the home |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median by city, A | 22.8 | 4.6 | 2; 7 | 0; 0 | 2; 6 | 9; 31 | 2; 34 | 1; 22 | 83 |
| the same from the last answer, B | 10.6 | 3 | 5; 10 | 0; 0 | 8; 17 | 16; 24 | 1; 39 | 2; 10 | 66 |
| regression, A | 5.5 | 2.3 | 3; 9 | 0; 0 | 2; 9 | 11; 29 | 2; 25 | 6; 29 | 77 |
| the median driver, A | 115 | 9 | 11; 12 | 11; 13 | 4; 6 | 14; 4 | 2; 63 | 0; 2 | 59 |
| windowed median, A | 300 | 27 | 8; 8 | 4; 4 | 17; 16 | 5; 2 | 3; 69 | 0; 2 | 63 |
| the same, B | 191 | 27 | 7; 6 | 5; 5 | 17; 14 | 6; 3 | 2; 70 | 0; 1 | 62 |

A member that has sent its total counts as waiting for the home, which may itself be waiting for the slowest partition. Each cell below has the seconds at which half, 90% and the last of the nodes had ended a phase:
about 680 for the sums, and about 20 for the home.

| | Round | Partitions have summed | The home has the totals | It has concluded | Why the last sums were last |
| --- | --- | --- | --- | --- | --- |
| median by city, A | 1 | 1.5, 1.7, 5.0 | 5.0, 5.0, 5.0 | 8.9, 9.0, 9.0 | waiting for fellows, in a partition that was being handed over |
| | 2 | 9.9, 10.4, 10.9 | 11.5, 11.5, 11.5 | 16.3, 16.4, 16.4 | likewise, in another; then 2.4 s for the log to take the opening |
| | 3 | 17.5, 17.8, 18.3 | 18.7, 18.8, 18.8 | 21.5, 21.6, 21.6 | that one again |
| from the last answer, B | 1 | 3.6, 4.5, 5.0 | 5.5, 5.5, 5.6 | 9.4, 9.4, 9.5 | being handed over |
| regression, A | 1 | 1.1, 1.4, 1.9 | 2.2, 2.2, 2.2 | 4.2, 4.3, 4.3 | waiting for fellows |
| the median driver, A | 1 | 15, 19, **53** | 63, 63, 63 | 66, 66, 66 | 19 members, being handed over, fallen back; 29 s of waiting for fellows |
| | 2 | 80, 84, 88 | 87, 87, 87 | 89, 89, 89 | fallen back, with the slowest machine |
| | 3 | 105, 107, 114 | 111, 111, 111 | 113, 114, 114 | likewise |
| windowed median, A | 1 | 30, 42, **60** | 61, 61, 61 | 64, 64, 64 | being handed over, fallen back; 190 MB a member where the typical sent 94 |
| | 2 | 102, 111, **161** | 163, 163, 163 | 165, 165, 165 | likewise; 302 MB for 128 |
| | 3 | 190, 239, **291** | 293, 293, 293 | 299, 299, 299 | fallen back, with a machine that lost 55% of its time; 361 MB for 74 |
| the same, B | 1 | 30, 37, 46 | 47, 47, 47 | 51, 51, 51 | 18 members, being handed over |
| | 2 | 72, 85, **131** | 132, 133, 133 | 134, 135, 135 | 17 members, being handed over, fallen back; 300 MB for 94 |
| | 3 | 154, 158, **186** | 186, 186, 187 | 189, 190, 190 | 16 members, likewise; 181 MB for 62 |

Bytes are the whole node's, so they include a handoff's. Members are those that logged the sum. In the last job some members had given up for lack of memory, on two machines, of which tmpfs had filled at least one.

## What stands in the way

- **A summary's jobs mostly wait, so their coordination is what to change.** In the best median of three rounds, 15.6 s, a round spent 1 s in the typical partition, 1.2 more until the home had all totals, 0.4 to 1 on the opening and the transfer, and 1.4 to 2.6 concluding. One committee has no tail and no tree, and took 9 at a fifth of the size.
- **The last answer was never used.** With all 512 cities published it takes 10.8 kB, and the state kept only 8. Smaller benchmarks withhold most cities. B mends that, but its one round sums for 3 s where the usual first takes 1.
- **A scan's tail is the fall-back.** Partitions that never fell back summed a windowed median in 24, 13 and 14 s, about as one committee does. But a partition that falls back stays so for the rest of the job. We take the cause to be members' pauses on busy hosts: 2,400 times in three minutes, a node answered after it had been given up on. In A, 17 to 29 of the 32 had; their second round took 32 to 39 s at the median, and the worst round 108.
  In B 15 to 17 did, and the worst round took 80 s. We had expected a fall-back to cost half as much again. Why the worst send three to five times the bytes was not traced.
- **The median driver is slow in the typical partition too.** Its 11 chunks of stored figures take 11 to 15 s in every round, with 5 to 6 s of CPU and 3 to 5 of disk. It had been timed only at a fifth of the size.
- **Top-ups lag beside jobs and handoffs.** A partition saves about 25 batches a minute, and whoever misses one no longer holds everything. During the windowed median most partitions fell to between 10 and 18 full holders, and were back a minute or two after it. One with a single staller stayed at 15 to 19.
  The median of 180 s waited 163 s for a partition that was being handed over and had 14, until a top-up came. That link is inferred from the times.
- **A handoff took 16 to over 24 minutes,** with jobs running for up to 12 of them. So from 5 to 11 partitions were moving at any time, and one of those was usually last.
- **Followers can lag the log.** The regression of 17 s came just after five draws, and began 3.4 s late at the median node, and 6.8 at the last.

## What went wrong

- **The first summary takes hours on separate machines, even with no caps.** In the rehearsal, of two partitions on six machines, a page took about 35 s and once 160, with nodes a tenth busy. That is 13 minutes for each 131,072 rows, or over two hours at this size, where one machine takes 20 minutes.
  Parts are made one at a time, and the background's window shrank at every jitter. [That window has since changed](standing-queues.md), and this was not timed again.
- **We had guessed 1 to 2 GB for a seat, and not measured it in the rehearsal.** It is 2.15 GB, and 0.3 of masks. A member also makes and takes no derived batch unless three times its saved batches, 5.5 GB, is free.
  So with eight nodes on 22 GB every summary stopped, and nothing said why. The few members with room made the same batch every 45 s, for three holders. Moving seats to tmpfs cost eight minutes.
- **We misread the handoffs as making no progress,** since `batches_to_come` stayed level. It counts an upload's small batch like one of a bulk load, and those came as fast as the large ones left.
- Loading took 24 minutes, where one committee on one machine takes nine. A partition saved a batch of 4,000 rows every 3 to 4 s, on machines that were a third idle.

## Not measured

Retired rows, and a long job on archived trips: nothing is retired before two handoffs, which the time did not hold. An epoch's handoff. A job of 10^9 products; the windowed median has a third of that.
Packets of 1,500 bytes, but in the rehearsal. Nodes that fall silent without closing their links. Jobs as sparse as 300 a day. The end of the storm, and a storm that takes a quorum. Any figure a second time.

## The commands

`H` is a machine's folder, and `AT` its `HOST:7400`. Give each machine 40 GB of disk for eight nodes, and 29 ms of delay. Each part of `bench apart` prints a record, to be saved in a file.

    ledgerline-lab bench apart cities > cities
    ledgerline trial write trial --nodes 800 --committee 22 --council 31 --cities cities --version-gap 0 --reviewers 0 \
        --edition 1s --epoch 24h --hosts HOST:7400,...
    checks/home-link run $AT $I ledgerline local start $H $I          # for each node I, from 0 to 7
    ledgerline trial open $H
    ledgerline-lab bench apart drivers $H --rows 1250000 --at-once 450 --partition $P     # for each of 32
    ledgerline-lab bench apart ask $H --jobs 1 --only driver-median --phase demand        # then wait for the summary and the figures
    checks/home-link cap 50 9000
    ledgerline-lab bench apart watch $H; ledgerline-lab bench apart watch $H --nodes
    ledgerline-lab bench apart drivers $H --rows 100000000 --hourly 50000 --phase churn   # until SIGTERM
    checks/home-link run $AT 3 ledgerline-lab corrupt $H 3 staller    # and wrong-product, wrong-opening and needle elsewhere
    kill -9 $PID; checks/home-link run $AT $NEXT ledgerline local add $H 1                # a departure
    ledgerline-lab bench apart ask $H --phase churn --jobs 10 --pause 2 \
        --only median,regression,median,regression,driver-median,median,regression,median,regression,windowed-median
    ledgerline-lab bench apart ask $H --phase storm --jobs 60 --burst --only median,regression,driver-median,windowed-median
    ledgerline-lab bench apart ask $H --phase probe --jobs 100 --pause 10 --only regression,median --timeout 200s
    ledgerline-lab bench apart report trial RECORDS...
    ledgerline-lab bench phases NODES_LOGS...
