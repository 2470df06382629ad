# What surviving bad disks cost

[Failed reads](failed-reads.md), [the log's files](log-files.md), [lost records](lost-records.md) and [rules 2](upgrades.md) add read-backs, a sync for each batch, and a record to the state.
Earlier fixes had made small jobs twice as slow unnoticed, so these were timed, together, before any work on speed.

    ledgerline-lab bench --nodes 23 --committee 22 --rows 50000 --runs 2 --only median,windowed-median,regression --seed 8101

The two commits ran by turns, three times each, on loopback on an idle AMD EPYC of 32 cores. Every answer was checked. Ranges are over all runs.

| | bc11aa1 | 621c647 |
| --- | --- | --- |
| median by city, s | 2.31 to 2.56 | 2.36 to 2.56 |
| windowed median, s | 2.44 to 3.04 | 2.49 to 3.27 |
| regression, s | 0.74 to 0.89 | 0.71 to 0.93 |
| a receipt, s; its p95 | 0.40 to 0.44; 0.63 to 0.69 | 0.40 to 0.43; 0.63 to 0.73 |
| loading, s | 12.5 to 13.9 | 13.5 to 14.6 |
| a node's most memory, MB | 198 to 201 | 200 to 208 |
| a whole run's CPU, s | 736 to 786 | 768 to 790 |

All the ranges overlap. Not timed: a handoff, slow disks, and the second copy of the blocks, which came later and doubles their writes. What reviewed questions now cost is in [overlapping-cells.md](overlapping-cells.md).
