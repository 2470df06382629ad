# The reference, measured

Speed is judged at the reference: 22 seats, 1.25 million trips in 512 cities, a core for each node, and links of 50 Mbit/s with a round trip of 60 ms.
`bench home` had only been run at smaller sizes. This is `bc11aa1` against `880adcd0`, three times each, by turns, on an AMD EPYC of 32 virtual cores.

| Wait, s | `bc11aa1` | `880adcd0` | |
| --- | --- | --- | --- |
| status | 0.26 to 0.38 | 0.26 to 0.38 | the same |
| receipt | 1.40 to 1.57 | 0.95, 1.03 and **6.39** | the worst was beside a backfill |
| median by city | 85.0 to 89.5 | 39.7 to 45.9 | 2.1 times as fast |
| regression | 9.4 to 10.4 | 4.4 to 5.8 | 1.7 times |
| dated regression, with no products stored | 118 to 123 | 53.6, once | 2.2 times |
| the same, with most or all stored | | 29.1, once | 4.1 times |
| a node's most memory, MB | 416 to 447 | **721 to 818** | over the target of 500 |

## Method

Both are release builds, driven by the lab of `880adcd0`:

    ledgerline-lab bench home --reference --seed 1 --extra-delay 0 --runs 1 --pause 5 --program PROGRAM --keep DIR \
        --measure status,receipt,jobs --only median,regression,dated-regression

Each program's committee was first loaded once, by the same command with `--measure status`. The two loads ran side by side on shared cores, so their 509 and 560 s are no measure of loading.
Every run then starts the nodes from the kept folders, waits with no caps for four idle seconds, in which time the newer program makes its stock of masks, and caps the links.
All runs have the same trips and filters, but for the one driver that each adds.

## Every run

Bytes and CPU are the mean member's, and include whatever ran in the background. Memory is the most that any node held.

| | Program | Run | Wait, s | MB sent | % of link | CPU, s | Memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| status | `bc11aa1` | 1 | 0.26 | 0.00 | 0 | 0.00 | 113 |
| | | 2 | 0.38 | 0.00 | 0 | 0.00 | 100 |
| | | 3 | 0.38 | 0.00 | 0 | 0.00 | 100 |
| | `880adcd0` | 1 | 0.38 | 0.02 | 1 | 0.03 | 277 |
| | | 2 | 0.27 | 0.03 | 2 | 0.21 | 529 |
| | | 3 | 0.26 | 0.00 | 0 | 0.00 | 590 |
| receipt | `bc11aa1` | 1 | 1.40 | 0.27 | 3 | 0.10 | 113 |
| | | 2 | 1.50 | 0.31 | 3 | 0.16 | 101 |
| | | 3 | 1.57 | 0.30 | 3 | 0.14 | 101 |
| | `880adcd0` | 1 | 0.95 | 0.23 | 4 | 0.11 | 278 |
| | | 2 | 6.39 | 16.66 | 42 | 0.91 | 529 |
| | | 3 | 1.03 | 1.03 | 16 | 0.21 | 590 |
| median | `bc11aa1` | 1 | 85.03 | 154.49 | 29 | 14.57 | 382 |
| | | 2 | 87.57 | 157.37 | 29 | 15.23 | 385 |
| | | 3 | 89.46 | 161.74 | 29 | 16.50 | 378 |
| | `880adcd0` | 1 | 39.67 | 117.82 | 48 | 12.09 | 561 |
| | | 2 | 41.37 | 126.01 | 49 | 13.14 | 704 |
| | | 3 | 45.91 | 135.19 | 47 | 14.85 | 661 |
| regression | `bc11aa1` | 1 | 10.41 | 15.23 | 23 | 2.02 | 416 |
| | | 2 | 9.41 | 14.87 | 25 | 2.16 | 441 |
| | | 3 | 9.66 | 14.53 | 24 | 2.14 | 447 |
| | `880adcd0` | 1 | 4.37 | 9.64 | 35 | 2.13 | 721 |
| | | 2 | 5.84 | 14.54 | 40 | 2.42 | 806 |
| | | 3 | 5.64 | 13.79 | 39 | 2.48 | 818 |
| dated regression | `bc11aa1` | 1 | 118.16 | 254.08 | 34 | 14.56 | 416 |
| | | 2 | 123.17 | 254.21 | 33 | 15.30 | 441 |
| | | 3 | 119.03 | 260.98 | 35 | 16.01 | 447 |
| | `880adcd0` | 1 | 53.57 | 232.59 | 69 | 11.17 | 709 |
| | | 2 | 48.24 | 211.46 | 70 | 11.96 | 700 |
| | | 3 | 29.11 | 109.68 | 60 | 9.21 | 693 |
| windowed median | `880adcd0` | 3 | 81.59 | 292.48 | 57 | 24.54 | 738 |
| trimmed median | `880adcd0` | 3 | 48.25 | 168.70 | 56 | 15.49 | 739 |
| 99th percentile | `880adcd0` | 3 | 72.86 | 227.91 | 50 | 22.12 | 740 |

No answer failed its check. The last run also asked for the median driver, and was stopped at its limit of 479 s, about a minute after the 99th percentile's answer. So that has no figure,
and the run printed no closing report. A wrong answer would have ended it sooner.

## What differs between the runs

- **The backfill.** Run 1 of `880adcd0` is the only one with no [derived columns](../docs/design/derived.md) in demand. Run 2 began with products for 59 batches, and the backfill went on between its lines.
  Run 3 began with 307. The number of all batches was not printed; the disk lost 11 GB from run 1 to the end, which is about what all the products take.
- **The pause.** Five seconds between lines is too short for the masks that a median spent to be made again, so the regression after it ran beside that work, in both programs.
- **The disk.** The two committees did not fit on it together. `bc11aa1`'s folders were in memory (tmpfs), and `880adcd0`'s on the disk, which if anything favours the older.
- **Other tenants.** The virtual cores waited for the host's 1, 5 and 19 s in all in the runs of `bc11aa1`, and 1, 38 and 175 s in those of `880adcd0`. Packets came 0.2 to 0.3 ms late in the five runs that reported it.
- **Memory** leaves out what nodes keep from loading, since they had restarted.

## What was guessed wrong

Four idle seconds were expected to mean that the backfill was over, so that runs 2 and 3 would both find every product stored. In run 2 the nodes were that long idle with at most a fifth of it done.
The mistake showed that a receipt can wait 6.4 s beside a backfill. That is one sample, taken just as the links were capped under work in flight, so the cause is not settled.

The median's bytes grew from 118 to 135 MB over the three runs, and those of `bc11aa1` from 154 to 162. Background work may explain the first; it was not looked into.

## Rules 4 against rules 3, at a fifth of the reference

This is `5bdaa8b` against `ed24ba1a`, three times each, by turns, on an AMD EPYC of 32 virtual cores: 22 seats with a core each, 260,000 trips in 512 cities, 50 Mbit/s and 60 ms. Every answer was checked.
Both had their summary, and the newer its running figures. The newer lab drove both, with a folder for each:

    B="ledgerline-lab bench home --committee 22 --rows 260000 --charter=--partition-rows=1000000 --seed 1 --extra-delay 0 --runs 1 --program PROGRAM --keep FOLDER"
    $B --derive --only median,driver-median --measure status
    $B --measure receipt,jobs --pause 15 --only median,median,driver-median,windowed-median,regression,dated-driver-median

| | `5bdaa8b`: wait, s | MB sent | `ed24ba1a`: wait, s | MB sent |
| --- | --- | --- | --- | --- |
| receipt | 1.14, 1.02, 0.98 | 0.2 | 1.10, 0.98, 1.03 | 0.2 |
| median by city | 11.75, 9.46, 9.15 | 8.6 | 8.46, 9.03, 9.17 | 8.4 |
| the same again | 9.52, 9.19, 10.65 | 8.6 | 5.89, 5.55, 5.73 | 6.4 |
| median driver | 34.49, 34.52, 36.59 | 70 | 14.42, 14.59, 14.70 | 17 |
| windowed median | 16.63, 16.31, 18.59 | 44, 40, 48 | 17.81, 17.29, **26.34** | 50, 50, 81 |
| regression | 2.34, 4.68, 4.56 | 2, 11, 14 | 5.41, 3.31, 4.17 | 16, 9, 12 |
| median driver from a date | 39.70, 40.29 | 91, 94 | 26.47 | 82 |

- **The windowed median was no faster, and once far slower.** Its third run sent 30 MB more than the other two. The cause was not found.
- **The last three lines most likely ran beside the making of masks.** A regression sends about 2 MB, and the pause was only 15 s. So their figures are not those of an idle committee, and the last may have lacked some stock.
- **Other tenants favoured the newer.** The cores waited 242, 95 and 138 s for the host in the older's runs, and 106, 3 and 18 s in the newer's.
- The last line was left out of the later runs for lack of time. Neither median driver was timed at the reference.
- Loading, and then making all that is stored, took 8.7 minutes with the older and 7.5 with the newer.

## The same at 200,000 trips, with windows

This is `5bdaa8b` against `e601b982` with the mends for masks, pauses and the last answer that end in `650dca5c`, three times each, by turns, on an idle AMD EPYC of 32 virtual cores, with the folders in memory (tmpfs). The cores waited 2 to 29 s for their host in a run.

    B="ledgerline-lab bench home --committee 22 --rows 200000 --charter=--partition-rows=750000 --seed 1 --extra-delay 0 --runs 1 --program PROGRAM --keep FOLDER"
    $B --derive --only median,driver-median --measure status
    timeout 410 $B --measure receipt,jobs,busy-repair --pause 12 --job-every 30 --only median,median,driver-median,windowed-median,regression

| | `5bdaa8b`: wait, s | MB sent | The newer: wait, s | MB sent |
| --- | --- | --- | --- | --- |
| receipt | 1.00, 0.99, 1.00 | 0.2 | 1.00, 1.02, 0.96 | 0.2 |
| median by city | 9.08, 9.14, 9.59 | 9.0 | 8.44, 8.37, 8.75 | 9.0 to 9.7 |
| the same again | 9.32, 9.73, 9.54 | 9.0 | **7.82, 7.65, 7.94** | **15 to 16** |
| median driver | 23.12, 23.98, 23.71 | 56 | 15.08, 15.25, 14.60 | 32 |
| windowed median | 16.09, 15.48, 16.30 | 44 to 48 | 14.50, 13.45, 12.87 | 32 to 35 |
| regression | 4.69, 3.66, 5.02 | 7 to 15 | 1.92, 2.10, 1.96 | 1.5 to 2.3 |
| a repair beside jobs and uploads | 164, 173, 173 | 826 to 849 | **cut off, three times** | |
| receipts in it: median; worst | 4.8; 9.3 and 4.9; 8.6 and 4.4; 8.9 | | | |
| the median driver in it | 114, 107, 106 | | | |

- **The newer's repair was never timed.** Its runs reached the limit of 410 s, which left the repair about four minutes, and they printed nothing of it. The older's whole runs took 386 to 402 s, so the limit was badly chosen.
  A repair that gives way to these jobs should take about five minutes (calculated). But nothing here shows that it would have ended. The answers of the idle jobs were checked before that.
- **The second median was slower than the 5.7 s of the run above,** which had no windows and paused for 15 s. Its home waited 1.2 s for masks in the run that we have the phases of, and it sent 9 MB more. So 12 s did not restock the first shelf,
  which takes about 7 MB. The job then made its own beside the refill, which [now goes on](where-the-time-goes.md). The median driver's extra 15 MB are probably the same.
  Why background work is still so slow on idle links among 22 is not known. The next step is to send the shelves in the repairs' class, or to let a job take over the refill that is under way.

Where the newer's time went, from one run each. The home's members ended every phase within 0.06 s of each other, so one committee has no tail.

| | Seconds in the log | Computing, % | Disk | Sending | Waiting for: the chunks and the transfer | the home's steps | the log | masks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median from the last answer | 7.35 | 7 | 0 | 31 | 18 | 27 | 6 | 10 |
| median driver | 14.16 | 11 | 2 | 19 | 39 | 24 | 5 | 0 |
| windowed median | 13.10 | 12 | 1 | 31 | 24 | 25 | 8 | 0 |
| regression | 1.56 | 5 | 0 | 1 | 22 | 44 | 29 | 0 |

## A small repair beside jobs

This is `5bdaa8b` against `78afa717`, three times each, by turns. The third run of each was on a noisy host.

    ledgerline-lab bench home --committee 22 --rows 15000 --only median --pause 3 --job-every 30 --measure busy-repair

| Seconds | `5bdaa8b` | `78afa717` |
| --- | --- | --- |
| the repair | 19.6, 18.6, 50.4 | **27.3, 27.8, 69.3** |
| the slowest job beside it | 15.9, 14.1, 20.4 | 8.1, 8.6, 19.3 |
| the worst receipt | 3.7, 4.7, 5.3 | 1.7, 1.6, 3.2 |

So the repair gives way: it takes 1.4 to 1.5 times as long, and on a quiet host the others wait about half as long, or less.

## Against the first version

This is `bb9df71` against `08c48623`, three times each, by turns, on an AMD EPYC of 32 virtual cores. The first version has no `bench home`, so this is loopback, with one committee of 13.
Each commit's own lab drove it, with a new seed each time, and checked every answer. Each job is the first of its kind, in a pool too small for a summary. The cores waited 1 to 3 s for their host in a run, and 16 s in the newer's third.

    ledgerline-lab bench --nodes 16 --rows 200000 --contributions 12500 --runs 1 --pause 3 --only median,dated-median,regression,filtered-regression

| | `bb9df71`: wait, s | Bytes a trip | `08c48623`: wait, s | Bytes a trip | Bytes in the 3 s after |
| --- | --- | --- | --- | --- | --- |
| median by city | 3.71, 3.62, 3.60 | 7,290 to 7,440 | 1.86, 1.88, 1.97 | 960 to 1,000 | 890 to 940 |
| the same, from a day | 6.18, 6.85, 5.60 | 23,500 to 27,400 | 1.98, 2.09, 2.05 | 1,570 to 1,620 | 900 to 950 |
| regression | 0.41, 0.39, 0.34 | 27 to 42 | **0.50, 0.51, 0.52** | 50 to 55 | 78 to 88 |
| the same, without one platform | 1.16, 1.23, 1.04 | 4,620 to 4,640 | 0.50, 0.51, 0.57 | 1,000 to 1,030 | **6,270 to 6,360** |
| a second's receipts: median | 0.12, 0.12, 0.11 | | **0.16, 0.15, 0.16** | | |
| their p95 | 0.32, 0.22, 0.20 | | 0.24, 0.26, 0.27 | | |
| loading | 21.5, 20.8, 20.7 | | **42.9, 42.3, 43.5** | | |
| a node's most memory, MB | 208, 209, 208 | | **374, 412, 399** | | |

The first version sends about 50 bytes a trip after each job. The newer then refills its stock of masks, and after the last job it most likely made the stored products that this had put in demand.
Medians are two to three times as fast here, on a quarter to a tenth of the bytes if what follows them is counted. **Loading takes twice as long, a node holds nearly twice the memory, and a plain regression takes 0.1 s longer.**

## A day in little, and repairs

This is `5bdaa8b` against `08c48623`, by turns, on an AMD EPYC of 32 virtual cores, with the folders in memory: 22 seats with a core each, 50 Mbit/s and 60 ms.
Six runs had to fit in an hour, so the pool is small: 40,000 trips, in 128 cities so that it has a summary. The newer lab drove both, and checked every answer of the runs that ended.

    B="ledgerline-lab bench home --committee 22 --rows 40000 --cities 128 --charter=--partition-rows=150000 --seed 1 --extra-delay 0 --runs 1 \
        --program PROGRAM --keep FOLDER --only median,driver-median,windowed-median,regression"
    $B --derive --measure status
    $B --pause 4 --job-every 15 --lull 12 --measure day
    $B --pause 4 --job-every 15 --lull 12 --measure repair,busy-repair

**The newer has two runs, not three.** Its third had only 259 s left of the hour, where its other two days took 305 and 309 s. It was cut off, printed no waits, and its answers were not checked.

| The day, s | `5bdaa8b` | `08c48623` |
| --- | --- | --- |
| how many jobs; receipts | 20 each; 130, 129, 133 | 22, 23; 145, 147 |
| jobs: median | 16.79, 13.72, 13.90 | 8.47, 8.58 |
| p95 | 44.01, 43.79, 43.53 | 14.17, 15.20 |
| median by city: median; worst | 18.01, 16.97, 13.90; 34.76, 31.92, 29.93 | 6.19, 6.25; 10.33, 10.39 |
| median driver | 39.07, 35.42, 39.99; 60.15, 55.09, 51.60 | 11.55, 12.34; 19.25, 18.93 |
| windowed median | 16.79, 13.72, 14.98; 40.70, 41.04, 43.53 | 8.87, 8.63; 13.16, 12.16 |
| regression | 4.16, 2.90, 3.73; 14.69, 10.90, 13.56 | 2.57, 2.57; 3.21, 3.15 |
| receipts: median | 1.78, 1.72, 1.84 | 1.27, 1.27 |
| p95 | 6.31, 6.01, 5.83 | 1.89, 1.82 |
| p99; worst | 8.58, 7.78, 7.63; 8.70, 8.14, 7.98 | 2.10, 2.14; 2.39, 3.26 |
| from the first draw until both dead members are replaced | 94.3, 96.1, 98.5 | 99.1, 94.3 |
| MB sent meanwhile | 316, 318, 335 | 248, 243 |
| the handoff of all seats | 76.6, 70.5, 94.1 | 67.5, 74.3 |
| MB sent meanwhile | 253, 243, 322 | 238, 252 |
| a node's most memory, MB | 409, 391, 377 | 340, 337 |

| Two members killed at once, s | `5bdaa8b` | `08c48623` |
| --- | --- | --- |
| until the draw | 36.9, 38.1, 35.0 | 38.3, 34.3 |
| the repair, idle | 33.0, 34.6, 31.7 | 33.7, 33.0 |
| MB sent | 127, 128, 126 | 130, 130 |
| the repair, beside jobs and uploads | 36.9, 37.0, 38.5 | **53.1, 53.9** |
| MB sent | 153, 150, 152 | 166, 164 |
| the worst job in it: median by city | 6.61, 6.45, 8.04 | 6.81, 6.77 |
| median driver | 18.31, 18.57, 18.72 | 10.25, 10.35 |
| windowed median | 28.18, 27.81, 29.49 | 8.45, 8.39 |
| regression | 6.41, 6.08, 5.47 | 2.26, 2.30 |
| receipts in it: median | 1.52, 1.32, 1.29 | 1.14, 1.17 |
| p95; worst | 6.43, 6.09, 5.96; 6.50, 6.45, 6.42 | 1.57, 1.71; 2.30, 2.71 |

- **A p95 of 20 jobs is the second slowest,** and all runs have the same seed, so the same arrivals. The pool is a thirtieth of the reference: a scan and a repair would take far longer there.
- Members are dead or moving for most of this day, and jobs overlap. The first 35 s or so of a repair's jobs and receipts come before its draw, which is why the older's median by city looks unhurt.
- **A busy repair takes 1.4 times as long as before,** as it did at 15,000 trips. At that ratio the runs at 200,000 trips needed about 240 s after a wait of 35 s for the draw, which is more than their limit left. That is calculated: none has been seen to end at that size.
- An idle repair keeps the links 59 to 64% full in both programs, where the target is 70%.
- The cores waited 103, 10 and 50 s for their host in the older's runs, and 3, 13 and 67 s in the newer's. Packets came 0.3 ms late, and 0.5 in the older's first day.
- A job with a member killed halfway, or with t stallers, was not timed.

## This release at 260,000 trips

This is `5bdaa8b` against `c236dca5`, three times each, by turns, on the same kind of machine, with the folders in memory. Every answer was checked. The last mends of pauses, top-ups and memory came after it.

    B="ledgerline-lab bench home --committee 22 --rows 260000 --charter=--partition-rows=1000000 --seed 1 --extra-delay 0 --runs 1 --program PROGRAM --keep FOLDER"
    $B --derive --only median,driver-median --measure status
    $B --measure receipt,jobs --pause 30 --only median,median,driver-median,windowed-median,regression

| | `5bdaa8b`: wait, s | MB sent | `c236dca5`: wait, s | MB sent |
| --- | --- | --- | --- | --- |
| receipt | 1.05, 1.00, 0.97 | 0.2 to 0.3 | 1.01, 0.96, 1.07 | 0.2 |
| median by city | 10.28, 9.51, 9.67 | 8.8 | 8.30, 8.32, 8.28 | 8.8 to 8.9 |
| the same again | 9.65, 9.18, 8.97 | 8.7 to 8.8 | 5.47, **11.31**, 5.70 | 7.7, **21.3**, 7.8 |
| median driver | 35.91, 34.65, 33.24 | 70 | 13.89, 14.63, 12.94 | 20, 27, 19 |
| windowed median | 16.82, 17.09, 17.59 | 40, 47, 45 | **20.18**, 16.56, 16.42 | 51, 41, 39 |
| regression | 3.72, 4.33, 3.46 | 10, 14, 7 | 1.99, 2.05, 2.05 | 2.2 to 2.6 |
| a node's most memory, MB | 377, 386, 386 | | 308, 311, 300 | |

- **One second median in three was slower than the first,** and sent 13 MB more than the other two, on a quiet host. Its phases were not kept. It may have made its own masks, or missed with the last answer.
- **The windowed median is no faster,** and its worst run sent 11 MB more than the others. The cause was not found.
- A pause ends after four idle seconds, or 30 s. After the two long jobs each member sent 55 to 92 MB in it, so the windowed median and the regression may have run beside the making of masks.
- The cores waited 157, 8 and 49 s for their host in the older's runs, and 4, 9 and 12 s in the newer's. Packets came 0.3 to 0.4 ms late.
- **This is still a fifth of the reference.** Loading and making what is stored took 12.9 minutes with the older and 11.3 with the newer, side by side on 16 cores each. At that rate the reference needs about an hour before its first run, which was all the time that one benchmark had.
