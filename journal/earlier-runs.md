# Earlier runs

These are from before products went through [kings who deal again](kings-who-deal.md). [Today's figures](../docs/reference/performance.md) are elsewhere.

## Whole jobs

    cargo build --release && target/release/ledgerline-lab bench      # 20 GB of disk; --help lists its sizes and faults

It starts 60 nodes in four committees of 13, loads a million new trips in 512 uneven cities, and runs jobs while 50,000
drivers an hour go on contributing. It checks every answer against the receipts. All proofs, TLS and fsyncs are on. The wait is
that of the `ledgerline` command, from its start to its verified answer.

**The baseline is commit `bb9df718e96394dc08af93a87be09209a8c9c635`.** Later versions are measured against it, in turn, with
this same command.

These are three runs of each commit, alternately, with a new seed each time, on an otherwise idle AMD EPYC of 32 virtual cores
without AVX-512:

    ledgerline-lab bench --runs 2 --pause 4 --only median,regression,filtered-regression,dated-median

Each figure is the range of six jobs, too few for a p95. CPU and bytes are a trip, summed over all nodes by the kernel's counters
while the job ran, and include the log and the contributions.

| Job | `2c3ad8b`: wait | CPU, µs | Bytes | Bytes in the 4 s after | `cfc7ec1`: wait | CPU, µs | Bytes | After |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median by city | 4.4 to 6.0 s | 113 to 156 | 1,770 to 1,800 | 1,210 to 1,220 | 4.6 to 5.1 s | 119 to 131 | 1,660 to 1,680 | 1,460 to 1,470 |
| the same, from a given day | 6.3 to 8.0 s | 170 to 214 | 3,680 to 4,320 | 2,440 to 2,690 | 6.4 to 7.7 s | 169 to 208 | 3,590 to 4,380 | 2,450 to 2,620 |
| regression of ten terms | 0.65 to 0.84 s | 17.3 to 21.4 | 18 to 33 | 52 to 58 | **0.33 to 0.47 s** | 7.6 to 11.1 | 8 to 23 | 52 to 58 |
| the same, without one platform | 2.0 to 2.3 s | 56 to 62 | 1,350 to 1,360 | 1,270 to 1,280 | **1.2 to 1.4 s** | 35 to 39 | 1,320 to 1,330 | 1,100 to 1,220 |

A regression's wait [has halved](regression-speed.md). **The medians are no faster** at this size, and with the bytes that
follow it a plain one sends 5% more. Those are mostly the [stock](stock.md) being refilled. No node held more than 282 MB
(274 before). With no job running the contributions cost 3.0 to 3.1 cores (2.7 to 3.2). A second's worth of them had their receipts in
0.30 to 0.38 s at the median and 0.81 to 0.87 s at p95 (0.28 to 0.46, and 0.83 to 0.93).

One run of `5bb9f3e`, with `--only median,regression`, was much the same: medians took 4.6 and 4.8 s, at 122 µs and 1,670 bytes a trip,
and regressions 0.44 and 0.48 s, at 10.0 µs and 23 bytes. No node held more than 239 MB.

The baseline itself was last run against `2b99b25`, in the same way but with `filtered-median` too. Here CPU and bytes range over the
lower of each run's two jobs.

| Job | Baseline: wait | CPU, µs | Bytes | `2b99b25`: wait | CPU, µs | Bytes | Bytes in the 4 s after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median by city | 9.9 to 12.6 s | 254 to 311 | 6,600 to 6,670 | **4.5 to 5.7 s** | 124 to 150 | 1,760 to 1,800 | 1,930 |
| the same, without one platform | 11.0 to 13.4 s | 292 to 329 | 8,310 to 8,360 | **5.0 to 5.8 s** | 138 to 153 | 1,930 to 1,960 | 2,180 |
| the same, from a given day | 20.4 to 26.8 s | 553 to 686 | 25,500 to 28,000 | **6.4 to 9.2 s** | 174 to 224 | 4,030 to 4,410 | 3,210 to 3,330 |
| regression of ten terms | 0.76 to 0.90 s | 19.3 to 20.9 | 19 to 33 | 0.62 to 0.89 s | 17.6 to 20.4 | 20 to 28 | 53 to 60 |
| the same, without one platform | 3.2 to 3.8 s | 88 to 101 | 4,670 to 4,680 | **2.2 to 2.5 s** | 62 to 68 | 1,360 to 1,370 | 1,280 |

The baseline has no stock, and sends about 55 bytes a trip in those 4 s. After a plain median the nodes used 36 to 41 µs a trip in
them, and the baseline's 14 to 15. Receipts took 1.05 to 1.17 s at p95 on `2b99b25`, against the baseline's 0.77 to 0.89.

### Growth with the rows

A regression on one committee, whose larger size is a partition's at full size. Each commit had three networks of each size,
alternately, on the same kind of machine, with five jobs on each:

    ledgerline-lab bench --nodes 15 --rows ROWS --runs 5 --pause 1 --contributions 0 --only regression

| Commit | Trips | Wait, of 15 jobs | CPU-seconds: each network's median | Bytes a trip | µs for each further trip |
| --- | --- | --- | --- | --- | --- |
| `2c3ad8b` | 100,000 | 0.21 to 0.33 s | 2.8, 2.5, 2.2 | 46 | |
| | 730,000 | 0.68 to 0.80 s | 11.5, 10.0, 10.5 | 15.5 | 13.8, 12.0, 13.2 |
| `359a9aa` | 100,000 | 0.18 to 0.23 s | 1.8, 1.7, 1.7 | 38 | |
| | 730,000 | **0.31 to 0.36 s** | 4.5, 4.7, 4.3 | 7.5 | **4.2, 4.8, 4.1** |

No node held more than 220 MB (204 before). The first run of `2c3ad8b` lost the most time to other virtual machines.

These are older: one network of 60 nodes for each size at `20bfc9b`, with `--runs 3 --pause 4 --contributions 0` and `--rows` and
`--only` as shown. Waits are the range of three jobs, and CPU and bytes the median. Other virtual machines took about 5% of the
cores' time.

| Job | Trips | Wait | CPU, µs a trip | Bytes a trip |
| --- | --- | --- | --- | --- |
| `median` | 250,000 | 2.6 to 2.8 s | 221 | 2,120 |
| | 2,000,000 | 9.5 to 10.7 s | 126 | 1,520 |
| `driver-median`: the median driver's net pay, by city | 250,000 | 10.9 to 12.3 s | 1,185 | 19,200 |

Loading took 28 and 175 s. No node held more than 361 MB.

### Against the targets

| Target | Measured | |
| --- | --- | --- |
| a median: 4,000 bytes a trip | 1,680, or 3,150 with the refill | met; **missed** from a given day, and at `2b99b25` by 3% without one platform if the refill counts |
| a median: 80 µs a trip | 119 to 131 | **missed** |
| a regression: 100 bytes a trip | 8 to 23 | met; **missed** 13-fold with a filter |
| a regression: 20 µs a trip | 7.6 to 11.1 | met; **missed** with a filter, at 35 to 39 |
| at most 3 µs of that grows with the rows | 4.1 to 4.8, the slope between two sizes | **missed** |
| cost grows no faster than the rows | a median of 8 times the rows took 4.6 times the CPU and 5.7 times the bytes; a regression of 7.3 times, 2.4 to 2.8 and 1.4 | met, on two sizes |
| the median driver's pay: 5 times the median trip's wait | 4.3 times; 4.8 from the slowest to the fastest | met, at 250,000 trips of 20 a driver |
| t stallers slow a job by at most 3 times | 1.4 times at the median, and 2.9 at worst, in 8 jobs; dawdlers 1.5, but 7.9 in their first job | [met, barely](stallers.md#on-a-quiet-machine); **missed** by the first job after members begin to dawdle |
| one lost member adds a few timeouts of 1 s | killed: 1.0 s at worst; silent: 1.3 s at the median and 1.6 at worst, or 3.9 on a busy machine | [met](#a-lost-member) |
| one node in eight of 200 vanishes: waits within 3 times | jobs 1.6 to 2.5 times, a receipt's p99 1.8 and 2.5, and nothing lost | [met](handoffs.md#a-storm-on-a-quiet-machine) in two runs of `b1a2b0b`; receipts had **missed**, at 3.5, just before it |
| 1,000 nodes start, save and answer on one machine | a median in 7.9 and 20 s, and a regression in 1.8 and 1.9 s | [met](#1000-nodes-on-one-machine), with 100,000 trips and no contributions meanwhile |
| the wait falls nearly in step with added machines | 2.0 times as fast on four times the cores and committees | [**missed**](#added-machines), with one machine's cores standing in |

- A median's CPU has no one cause. In a profile of `2e8c8bf` on this processor it took 122 CPU-seconds with no contributions:
  the kernel 26, inner products 18, allocating, copying and clearing 16, other vector arithmetic 14, Ed25519 11, and decrypting
  the store 9. Contributions add about 25. The 512 city columns, which all 13 members read in each of four rounds, come to about
  a third. The journal has the trials: [kings](kings.md), [arithmetic](arithmetic-speed.md).
- A median from a given day has small chunks, which multiply the fixed cost of an attempt. That is mostly signatures.
- Any filter costs a regression a product for each number of each row. [We found no way round that](regression-speed.md#a-filter).
- A regression's slope is reading 11 columns at all 13 members, their products and one proof, and the fixed cost of an attempt for every
  390,000 rows. On a Xeon with AVX-512 it was 3.0 and 3.1 µs.

### A lost member

    ledgerline-lab bench --nodes 30 --rows 60000 --cities 64 --runs 12 --pause 4 --only median --contributions 3600 --seed 1 --lose HOW

Each median is asked twice. In the second, any one of the 26 members is lost, a tenth to seven tenths of the way through. At
`26296a5`, on a shared machine of 32 cores; every answer was right.

| The member is | Machine's load | Pairs | Wait without the loss | With it | Added: median | Range |
| --- | --- | --- | --- | --- | --- | --- |
| `killed`, so its links break | 28 to 242 | 12 | 1.1 to 5.0 s | 1.2 to 3.9 s | 0.05 s | -1.9 to 1.0 s |
| `paused`, so it falls silent | 17 to 31 | 11 | 0.6 to 2.7 s | 1.4 to 4.5 s | 1.7 s | -0.9 to 3.9 s |

Some jobs without a loss were slow, which hides part of the cost. One that we looked into had waited for somebody's turn,
probably that of the last victim, who was still being topped up. But no job that lost a silent member took over 3.9 s more than the quickest that did not.
At `d504cd6`, which probed more often, a silent member added 0.7 s at the median and 2.0 s at worst, at a load of 50 to 145.

On an idle machine, at `5bb9f3e`, **a silent member added 1.3 s at the median** (-0.6 to 1.6 s, in 8 pairs), and every answer was right:

    ledgerline-lab bench --nodes 15 --rows 150000 --runs 8 --pause 2 --only median --contributions 3600 --seed 1 --lose paused

Jobs with the loss took 2.7 to 3.4 s. Three of the eight without it took 3.3 to 3.5 s, each after a victim had come back, which we did
not trace. Against the 1.30 s of a network that lost nobody, the loss added 1.4 to 2.1 s.

### 200 nodes

Three runs of commit `3a249b1` on the same kind of machine, with the plain commands: `local up --nodes 200`, then `load` of a
million trips in 32 cities. Here the count was checked, and that the median came out alike twice, but not its values.

| | |
| --- | --- |
| starting; loading | 7 to 8 s; 119 to 131 s, after which all 13 partitions had 13 holders |
| median by city; a regression | 3.8 to 4.7 s; 0.6 to 0.7 s |
| an idle node outside the council, 45 s after the last job: CPU | median 0.4% of a core, at most 0.85% (the target is 1%) |
| its resident memory | median 32 MB, at most 42, 51 and 42 MB (the target is 40) |
| an idle council member | 3.3 to 4.1% of a core, and 57 to 83 MB |

**The memory target is missed by 2, 12 and 1 of those 169 nodes.** About 21 MB of each is the program itself, which all the nodes
of a machine share; by their own pages none reached 40 MB. At `200dc32` some 34 nodes missed it. We took those for the homes of
the last jobs, with links open to every member, and closing idle links sooner brought the number down. The rest was not traced.

## Full size, on separate machines

**Every answer was right, and nothing was lost in a storm. The regression meets its target; the median, the burst, the repair and the
memory do not.** This is one run. 800 nodes ran on 100 virtual machines, each with 2 cores of an AMD EPYC, 8 GB and 8 nodes; the
clients had another. Their links are tunnels that run on those same cores, and speeds differ between machines by up to a factor of 2.

Commit `84f65fd` loaded 40,000,015 new trips of 2,005,258 drivers in 512 uneven cities, in 10 minutes, with 8 more machines for
the loaders. From there on 50,000 drivers an hour contributed, and 38 nodes in 66 minutes were killed, wiped and replaced. No epoch
ended. We [worked on the median's tail](saturation.md#the-tail-of-a-round) on this network, restarting all nodes each time,
so the code was tuned on the data that it is measured on. The figures are of the code of `5bb9f3e`. "Before" is the first such run, at `15663a9`.

| | Samples | Seen | Before | Target | |
| --- | --- | --- | --- | --- | --- |
| median by city | 4 | 42, 42, 46 and 51 s | 138 and 139 s | p95 30 s | **missed** |
| regression of ten terms (2 × 10^9 products) | 12 | median 2.9 s, worst 4.7 s | 22 s, 28 s | p95 5 s | met |
| the same, without one platform | 1 | 16.9 s | | | |
| a receipt, mostly while those jobs ran | 5,099 | median 0.5 s, p99 3.01 s | 1.7 s, 7.0 s | p99 3 s | **missed**, barely |
| a receipt in a tenfold rush of 45 s, with no job | 6,233 | median 0.7 s, p99 1.7 s | 1.3 s, 2.8 s | p99 3 s | met |
| a node's peak memory, before the burst | 808 | median 375 MB; 7 over 500; worst 519 | 467; 296; 1,625 | 500 MB | **missed**, barely |
| a burst of 60 mixed jobs, with a storm | 1 | 37 done in 20 minutes, 45 in 29; none refused | none | 20 minutes | **missed** |
| 100 nodes killed 30 s into that burst | 1 | 43 of 55 partitions short of holders after 15 minutes, 26 after 29 | 44 after 20 | 15 minutes | **missed** |
| nothing is lost | 1 | a regression after 29 minutes counted every receipt | not shown | | met |
| a receipt during the storm | 24,429 | median 1.4 s, p99 6.4 s, worst 19 s | 2.6, 17 and 70 s | go on | met |
| a node's peak memory in the storm | 808 | median 547 MB; 502 over 500; worst 955; none killed | 4,300; 46 killed | 500 MB | **missed** |

With 60 ms a round trip and 800 Mbit/s a machine, which is 100 a node but shared, a median took 55 s (1 sample), a regression 6.1
and 6.5 s (2), and a receipt 1.4 s at the median and 4.4 s at p99 (1,034). In the first run the stock was refilled after a median in 10 to 20 s,
at 15 million sharings a second or more. The target, extrapolated from 300 medians a day, is 3.4 million. That was not timed again.

![Each job's wait, and the log during the burst](earlier-full-size.svg)

The samples of jobs are too few for a p95. One of four regressions straight after loading took 5.5 s. Medians were 20 s apart, so each had
its stock. Receipts are timed in a client that is already connected. Nothing caches a result. We stopped with 15 jobs open, the 12
dated medians among them, and they are not in the plot.

**Why the median is slow.** Each of its four rounds is 6 to 9 s of work, so with no tail at all it would take about 33 s. Of a busy machine's
time, about two fifths is not the nodes' own, but tunnels and the hypervisor. The rest of the wait is the slowest of 55 partitions.

**The storm was a luckier draw than the first,** in which nine committees lost their quorum. Here nine were left with exactly nine members,
and jobs never stopped. So a rescue of a whole partition has not been shown at this size, only at an eighth of it. The count of members
that held everything did fall below nine again and again, and to none for seconds, probably as new committees took their seats. Repair is
slow since a partition's handoff sends about 47 GB, by calculation, and 45 of them competed with the burst. Of the 26 partitions still short, 15 were moving.
The others had one vacancy, which is left until the next epoch.

    ledgerline-lab bench apart cities > cities
    ledgerline trial write trial --nodes 800 --cities cities --version-gap 0 --reviewers 0 --hosts HOST:7400,...
    ledgerline local start H; ledgerline trial open H                    # H is each machine's folder
    ledgerline-lab bench apart drivers H --rows 727273 --at-once 200 --partition P       # for each of 55
    ledgerline-lab bench apart drivers H --rows 100000000 --hourly 50000 --phase steady  # until SIGTERM
    ledgerline-lab bench apart watch H; ledgerline-lab bench apart watch H --nodes
    ledgerline-lab bench apart ask H --jobs 12 --only regression
    ledgerline-lab bench apart ask H --jobs 60 --burst --phase burst \
        --only median,regression,filtered-median,filtered-regression,dated-median
    ledgerline-lab bench --json apart report H RECORDS... | python3 docs/figures/plot.py

Each part prints a record, to be saved in a file. Nodes were killed with `kill -9`, and added with `local add`.

### 1,000 nodes on one machine

**They start, save and answer**, with a small load. This is one run of each commit on an otherwise idle AMD EPYC of 32 virtual
cores and 125 GB, with no contributions during the jobs. Every driver got a receipt, and every answer was checked.

    ledgerline-lab bench --nodes 1000 --rows 100000 --runs 2 --contributions 0 --only median,regression

| | `2c3ad8b` | `26296a5` |
| --- | --- | --- |
| starting | about 43 s | about 24 s |
| loading 100,000 trips, all drivers at once | 145 s | 83 s |
| median by city: the first, 5 s after loading; the second | 51 s; 9.7 s | **20 s; 7.9 s** |
| regression of ten terms | 2.7 s, twice | **1.8 and 1.9 s** |
| the most memory of any node | 402 MB | 164 MB |
| the greatest fall in the machine's available memory, the loader's included | 60 GB | 39 GB |
| the machine's most threads; most TCP sockets | 27,200; 108,000 | 24,200; 89,000 |

The two columns are no fair comparison: the first lost 11% of the cores' time to other virtual machines, and the second none.

- **The machine is swamped**, at a load of over 1,000 from the loading on. Nodes warned that blocks came late, and at least 91
  errands came to nothing (1,732 at `2c3ad8b`). We did not trace why the first median is so much slower than the second.
- These waits are nearly all fixed cost. A partition has about 1,500 trips, and the cheaper median took 224 CPU-seconds. With no
  data and no clients, just after starting, the nodes used 8 cores.
- **Threads are the nearest limit.** They rose from 8,700 to 24,200 and were still rising at the end, where the machine that we
  develop on allows 32,768 (`kernel.pid_max`). A node leaves its pool of blocking threads at Tokio's bound of 512, which is the
  likely source. A longer or larger run may need that limit raised, and has not been tried.
- An earlier try failed. On a machine of this size that others had at a load of 330, a load of 50,000 trips, 500 drivers at once,
  ran it out of memory after 164 receipts, and no job was answered.

### Added machines

**Missed: four times the cores and committees halved a median's wait.** This is a stand-in, since no machine was added. The
same 400,000 trips went to one, two and four committees on that one machine, held to 8, 16 and 32 of its cores.

    taskset -c 0-7 ledgerline-lab bench --nodes 15 --rows 400000 --seed 17 --runs 3 --pause 4 --contributions 0 --only median

The others have `0-15` with `--nodes 30`, and `0-31` with `--nodes 60`. Each line is one network, with the range of its three waits
and the medians of the rest.

| Commit | Cores | Wait | Times as fast | CPU-seconds | Bytes a trip | Loading |
| --- | --- | --- | --- | --- | --- | --- |
| `2c3ad8b` | 8 | 3.55 to 3.79 s | | 26 | 1,870 | 61 s |
| | 16 | 2.48 to 2.70 s | 1.3 | 38 | 1,950 | 42 s |
| | 32 | 2.11 to 2.20 s | 1.6 | 51 | 2,110 | 26 s |
| `26296a5` | 8 | 4.04 to 4.66 s | | 32 | 1,800 | 63 s |
| | 16 | 2.48 to 2.52 s | 1.7 | 35 | 1,860 | 39 s |
| | 32 | 2.12 to 2.18 s | **2.0** | 50 | 1,990 | 27 s |

The later commit's better ratios are no gain: they come mostly from its being 22% slower on 8 cores, which one network of each cannot
tell from noise.

Two things make the miss. The same job took half as much CPU again on four committees as on one, for a tenth more bytes, and it
kept 23 of 32 cores busy where it had kept 7.5 of 8. Each committee pays a round's fixed cost however few its rows, and here it
has 100,000, a seventh of a partition at full size. These cores also share caches and memory, as separate machines would not. We did
not measure how much is due to each, so at full size the question is open.

## A driver's page

`npm run bench` in `web/` makes seven first visits in Chromium, with its CPU throttled fourfold, and contributes 50 trips to a
committee of 13. The nodes were a development build on the same shared 32-core machine, at a load of over 700. There was no
network delay: a real uplink adds the time that 1.2 MB takes.

| | Median | Range | Target |
| --- | --- | --- | --- |
| from picking the file to the receipt | 2.2 s | 1.9 to 2.5 s | 5 s |
| from pressing the button | 1.2 s | 1.1 to 1.7 s | |
| bytes both ways, the page included | 1.29 MB | | 2 MB |

## The protocol core

    cargo run --release -p ledgerline-lab -- bench core        # about 90 s; --json, --runs, --only, --without-mpyc

It installs MPyC 0.11 into a virtualenv beside the program, which needs Python 3.11 or later. The figures are for a
committee of 13, with CPU and bytes **summed over all members**, every proof on and every answer checked. They come from
two invocations, five runs each, of the portable build on a Xeon with AVX-512, whose 32 cores were shared (load near 100).
Each cell has both invocations' medians, and then the range of all ten runs.

| Work | In one attempt | Bytes (target) | CPU, µs | Plain, ns | MPyC, µs | Of MPyC's CPU (target) |
| --- | --- | --- | --- | --- | --- | --- |
| a proved product | 131,072 | 580 (620) | 2.9, 2.4 (2.2 to 5.1) | 2.4 | 158, 113 (110 to 166) | 1/54, 1/48 (1/30) |
| cross-products of 8 columns, a row | 1,000,000 | 0.66 (1) | 0.87, 0.84 (0.80 to 1.18) | 23 | 40, 40 (38 to 46) | 1/46, 1/47 (1/25) |
| handing over one element | 131,072 | 362 (380) | 1.0, 1.4 (1.0 to 1.7) | | a product: 123, 135 (117 to 141) | 1/118, 1/99 (1/60) |

All six targets are met on the medians. Setting our slowest run of an invocation against MPyC's fastest gives 1/28, 1/33 and
1/68, so one run of the product, at 5.1 µs, missed. MPyC sends 1,135 bytes a product and 0.06 a row.

**The targets need long chunks.** An attempt with a proof costs about 0.5 MB and 30 ms whatever its size, mostly for
commitments and signatures. Jobs cut chunks that fit in 48 MB, which is 390,000 rows of a plain regression, so their
cross-products cost more than the line above. These lines, from the same two invocations, are nearer to what a median does:

| Work | In one attempt | Bytes | CPU, µs | Plain, ns |
| --- | --- | --- | --- | --- |
| a product | 8,192 | 627 | 5.9 to 6.1 | 1.3 |
| cross-products of 8 columns, a row | 65,536 | 8.1 | 1.5 | 18 |
| a sum of 8 products in a row | 65,536 | 585 | 5.9 to 6.3 | 14 |
| 8 sums over logbooks of 20 rows, a row | 65,536 | 238 | 1.8 | 11 |
| a random bit, before [kings stated its square](kings.md) | 65,536 | 1,949 | 5.4 to 5.7 | |
| opening one element | 65,536 | 1,249 | 1.3 to 1.4 | |

What each figure includes:

- **Ours** is a whole task, run by real workers: the roll call, commitments, every signature, check and proof, and encoding
  and decoding each message, with the kernel's time for page faults. A handover counts both committees. Members take turns
  on one thread of the simulator, whose own work is included, and was under 1% of a median's profile. It **leaves out TLS
  and sockets**, the disk, and dealing the inputs. [Links](links.md) carry about 1 GB a CPU-second, both ends
  counted, so by estimate add 1 ns a byte: that makes the three ratios 1/38, 1/46 and 1/78 in the worse invocation.
- **Plain** is the same arithmetic in the same field, once, in the clear, with the same vector code.
- **MPyC** is 13 processes on loopback, with `--no-prss`, our field and our threshold of 4, on numpy arrays with gmpy2 and
  uvloop. It is secure only against members who follow the protocol. Its figure includes sockets, without TLS, and leaves out
  start-up, sharing the inputs and opening the answer. It goes over one cached block of data again and again, and makes
  only the upper triangle of the cross-products; both favour it.

SIMD is chosen at run time. With our own loops held to AVX2 (the hash and the cipher still had AVX-512), the lines took
up to 30% longer. No processor without AVX-512 has been measured, and on ARM the loops are scalar.
[The journal](arithmetic-speed.md) says where the time goes.
