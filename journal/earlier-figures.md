# Earlier figures

These tables were in [the manual](../docs/reference/performance.md) until newer runs replaced them. "This one" and "now" mean the build of the time, which each section names or links to.
[Earlier runs](earlier-runs.md) are older still.

## Home links

### The reference

Waits are in seconds, by a scan, with no summary. The first release's are the range of three runs. This one's are single runs, from before its chunks read their columns late.

| | First release | This one | Target |
| --- | --- | --- | --- |
| median by city | 85 to 90 | 32 | 20 |
| the same, without short trips | | 36 | 24 |
| the same, for one platform between two dates | | 45 | 30 |
| a receipt | 1.4 to 1.6 | 0.9 to 1.0 | 1.2 |

[The journal](reference-runs.md) has the other questions, on an earlier build.

### A fifth of the reference

Seconds among 22, with 260,000 trips and all that a live pool stores, three times each by turns. [The journal](reference-runs.md) has the commands, and why the last two lines are noisy.

| | The third release | This one |
| --- | --- | --- |
| a receipt | 1.0 to 1.1 | 1.0 to 1.1 |
| median by city | 9.2 to 11.8 | 8.5 to 9.2 |
| the same, from the last answer | 9.2 to 10.7 | 5.6 to 5.9 |
| the median driver | 34 to 37 | 14.4 to 14.7 |
| one platform between two dates | 16.3 to 18.6 | 17.3, 17.8, **26.3** |
| regression | 2.3 to 4.7 | 3.3 to 5.4 |

### Beside a repair

Among 22, with a core each and an upload every 1.3 s. These are single runs, of trial builds with [windows and the throttle](repairs-that-give-way.md), from before long files were synced as they grow.

| Seconds | Idle | In a repair | Target |
| --- | --- | --- | --- |
| median of 240,000 trips | 11.3, 11.8 | 11.5, 11.7 | a fifth more |
| windowed median of 600,000 | 22.3, 22.4 | 26.1, 26.3 | a fifth more |
| a receipt: median; worst of 128 | 1.0 | 1.3; **2.9** | p99 2 |
| the repair's share of the link, with no job | | 75 to 86% | 70% |

### Comparisons and ratios

These are single runs of `a09add4e` on home links, with 22 members and 400,000 trips, a third of the reference. [The journal](timing-comparisons.md) says where the waits go.

| `--only` | Wait, s | MB sent | Target at the reference, s |
| --- | --- | --- | --- |
| `driver-floor` | 59 | 132 | 130 |
| `city-by-month` | 12 | 44 | 30 |
| `mean-take-rate`, with `--derive` | 20 | 25 | 10 |
| `tipped-table`, with `--derive` | 20 | 26 | 15 |
| `floor-count`, with `--derive` | 20 | 56 | 45 |

At 260,000 trips, `driver-median` takes 14.4 to 14.7 s and 17 MB with `--derive`, in three runs of `ed24ba1a`. `dated-driver-median` took 26 s and 82 MB, once.

## Full size

800 nodes held 40 million trips on 100 machines of 2 cores, while 50,000 drivers an hour contributed and nodes left. **All 90 answers were right and
nothing was lost, but most targets were missed.** This is one run, with the protocols of `c968909`; of ten samples the p95 is the worst.

| | Typical | Worst | The run before | Target | |
| --- | --- | --- | --- | --- | --- |
| median by city | 25 s | 34 s | 42 to 51 s | 20 s | **missed** |
| on one platform, between two dates | 47 s | 63 s | | 40 s | **missed** |
| without short trips | 33 s | 37 s | | 40 s | met |
| regression of ten terms | 3.2 s | 5.4 s | 2.6 to 4.7 s | 3 s | **missed** |
| the same, from a date | 20 s | 22 s | | 12 s | **missed** |
| the median driver, from a date: one job, which ran into the storm | | 1,087 s | | 120 s | **missed** |
| a receipt | 0.9 s | p99 3.7 s | p99 3.0 s | p99 3 s | **missed** |
| a node's memory, before the median driver | 493 MB | 729 MB | 375; 519 MB | 500 MB | **missed** |
| the same, at the end | 725 MB | 2,067 MB | 547; 955 MB | 500 MB | **missed** |

Then 100 nodes were killed under a burst of 60 jobs, which left one committee with 7 members. It was rescued, and answers resumed after 263 s (target
300). But after 20 minutes only 37 jobs were done, as many as the run before, and 16 of 55 partitions were still being repaired (targets: all, and none after 15).

![Each job's wait, and the log during the burst](../docs/figures/full-size.svg)

[The journal](full-size.md) says where the waits go, and [the earlier run](earlier-runs.md#full-size-on-separate-machines) has the commands.

## One committee

    cargo build --release && target/release/ledgerline-lab bench      # --help lists its sizes, jobs and faults

**The baseline is commit `bb9df718e96394dc08af93a87be09209a8c9c635`.** Each version has been measured against the one before it. This is `2dac901`
against `c968909`, three runs each, alternately, on an idle AMD EPYC of 32 virtual cores. A committee of 13 holds 730,000 trips, as a partition does at
full size. Bytes are a trip, over all nodes, and count the 8 s after the job.

| Job | Wait before | Wait now | Times less CPU (target) | kB now (target) |
| --- | --- | --- | --- | --- |
| median by city | 4.6 to 5.1 s | 4.0 to 4.2 s | 1.4 (2) | 1.6 (2.5) |
| on one platform, between two dates | 8.0 to 9.7 s | 4.7 to 4.9 s | 2.4 (3) | 3.1 (4.5) |
| without short trips | 11.6 to 12.6 s | 4.2 to 4.5 s | 3.4 (3) | 2.0 (3.5) |
| regression of ten terms | 0.40 to 0.45 s | 0.44 to 0.49 s | 1.3 | 0.01 |
| the same, from a date | 4.1 to 4.4 s | 1.6 to 2.2 s | 2.1 (3) | 2.26 (2.2) |
| the median driver, from a date | 36 to 39 s | 30 to 32 s | 1.25 (3) | 22 (14) |

Only one of the CPU targets is met. At 400,000 trips, `f8d623d` [was as fast or faster](layout.md#wider-digits), in 13% less memory. [The journal](job-time.md) says where the time goes, and what was tried.

## What it cost elsewhere

The same two commits, and again three runs each.

| | Before | Now |
| --- | --- | --- |
| elements stored for 100,000 trips | 15.8 million | **20.7 million** |
| loading 730,000 trips: time; traffic | 74 to 82 s; 21.6 GB | **103 to 108 s; 28.8 GB** |
| a receipt at the median, on 60 nodes with jobs running | 0.24 to 0.27 s | **0.28 to 0.31 s** |
| a node's most memory, over the load and all six jobs, with 32 cores to use | 911 to 962 MB | 916 to 942 MB |
| a handoff: elements sent for each one stored (target 22) | 45.9 | 20.2 |
| a handoff of 100,000 trips: time; traffic | 6.4 to 6.5 s; 5.8 GB | 5.3 to 6.1 s; 3.4 GB |

The first three lines are mostly the price of [wider digits](layout.md#wider-digits), which a charter may decline. On 60 nodes with only
150,000 trips, where fixed costs and contributions are most of the work, the plain median and the regression were no faster.

In the protocol core, a proved product among 13 costs 185 bytes and 1.4 µs through kings, and 581 bytes and 2.4 to 3.0 µs by dealing, with 131,072
to an attempt. With 8,192 the kings still send less than half, but take more CPU: 7.2 to 9.4 µs against 6.3 to 6.8.

    ledgerline-lab bench --nodes 15 --rows 730000 --contributions 0 --runs 1 --pause 8
    ledgerline-lab bench handoff
    ledgerline-lab bench core --without-mpyc

## What the fixes cost

The figures above are from before the latest [fixes for correctness](bugs). The journal has [what the first release's cost](what-the-first-fixes-cost.md).

These compare `49f3c0c` with `fef45b7`, three times each by turns, on loopback on an idle machine of 32 cores:
`ledgerline-lab bench --nodes 30 --rows 200000 --cities 64 --runs 10 --pause 1 --only median --only regression --seed 1`. Other work held the cores back a little in the first run and the last.

| | Before | After |
| --- | --- | --- |
| median by city, p95 of ten | 1.45, 1.52, 1.43 s | 1.70, 1.72, 1.80 s |
| regression, p95 of ten | 0.50, 0.47, 0.44 s | 0.49, 0.62, 0.57 s |
| a receipt, p95 | 0.38, 0.41, 0.40 s | 0.44, 0.43, 0.45 s |
| loading | 32.6, 29.5, 29.3 s | 35.6, 35.8, 35.9 s |

One check for overflow has since been [taken out of the field's kernels](kernels-and-overflow-checks.md), and this comparison has not been repeated.
