# What the first release's fixes cost

These compare `db05a7c` with `388676e`, three times each by turns, on an idle machine of 32 cores:
`ledgerline-lab bench --nodes 30 --rows 200000 --cities 64 --runs 3 --pause 2 --only median --only regression --seed 1`. Each is the range of the three medians.

| | Before | After |
| --- | --- | --- |
| median by city | 1.01 to 1.07 s | 1.19 to 1.28 s |
| regression of ten terms | 0.20 to 0.22 s | 0.38 to 0.43 s |
| a receipt | 0.26 to 0.28 s | 0.26 to 0.29 s |
| loading | 20.4 to 20.7 s | 19.6 to 19.8 s |
| a node's memory, at most | 169 to 171 MB | 175 to 176 MB |

So a job waits about 0.2 s longer, most likely because each round now waits for the log before it is opened. Real links would add to that, and to a receipt.
These figures leave out the wait for an edition, and the committees of 22 that founding now chooses.

The same on `8b04a45`, with `bench handoff --rows 100000`. Other work held the machine's cores back in the third run of `db05a7c`, which is given apart, and a little in the last two of `8b04a45`.

| | Before | Its third run | After |
| --- | --- | --- | --- |
| median by city | 0.97 and 1.01 s | 2.00 s | 1.51 to 1.77 s |
| regression of ten terms | 0.21 and 0.22 s | 0.50 s | 0.52 to 0.58 s |
| a receipt | 0.26 and 0.27 s | 0.56 s | 0.30 to 0.32 s |
| loading | 20.2 and 20.4 s | 31.8 s | 22.3 to 27.6 s |
| a handoff | 5.2 and 5.4 s | 8.3 s | 7.0 to 9.0 s |
| a node's memory, at most | 171 and 172 MB | 172 MB | 177 to 178 MB |

The cost has not been divided among the fixes. Parcels now travel in pouches, freed memory is wiped, and accounts are given before a check is opened.

The same on `8aac65f`. Other work held the cores back in its first run, which is given apart.

| | Before | After | Its first run |
| --- | --- | --- | --- |
| median by city | 0.92 to 1.09 s | 1.61 and 1.75 s | 2.11 s |
| regression of ten terms | 0.22 s | 0.51 and 0.53 s | 0.79 s |
| a receipt | 0.26 to 0.29 s | 0.31 and 0.33 s | 0.39 s |
| loading | 19.4 to 21.1 s | 22.9 and 23.9 s | 27.6 s |
| a handoff | 4.9 to 5.9 s | 7.1 and 7.3 s | 8.0 s |
| a node's memory, at most | 169 to 171 MB | 179 and 180 MB | 176 MB |

The same on `a1db701`, which lacks the fixes of the testers' finds.

| | Before | After |
| --- | --- | --- |
| median by city | 1.06 to 1.12 s | 1.70 to 1.92 s |
| regression of ten terms | 0.22 to 0.27 s | 0.54 to 0.60 s |
| a receipt | 0.27 to 0.29 s | 0.31 to 0.33 s |
| loading | 21.1 to 23.1 s | 24.4 to 27.7 s |
| a handoff | 5.2 to 6.2 s | 7.3 to 7.6 s |
| a node's memory, at most | 170 to 175 MB | 176 to 178 MB |

What most of those add, on `13d9c14`. The median's gap is no larger than that between two sittings of `a1db701`.

| | `a1db701` | `13d9c14` |
| --- | --- | --- |
| median by city | 1.61 to 1.67 s | 1.73 to 1.84 s |
| regression of ten terms | 0.55 to 0.57 s | 0.56 to 0.57 s |
| a receipt | 0.31 s | 0.32 to 0.35 s |
| loading | 23.0 to 24.8 s | 22.1 to 24.8 s |
| a handoff | 6.7 to 7.7 s | 6.9 to 7.6 s |
| a node's memory, at most | 179 to 181 MB | 177 to 179 MB |
