# Derived batches, and which columns pay

Figures are measured (m) or calculated (c). *The reference* is a committee of 22 with 1.25 million trips, on 50 Mbit/s. There one product a row
is 3.3 s of every link, and so is handing over one stored column. A partition has about 22 handoffs a day. Call 3.3 s a *pass*.

## The problem

Two kinds of job did the same work again each time.

- A regression since a date took 99 s where one on all trips took 3 (m). Seven of its eleven products a row only applied the filter to each number.
- A take rate, net pay or a logarithm took hundreds of products and several masks for each trip: 94 minutes for a mean take rate (c).

## The dated regression

| Option (c) | Passes a job | Passes a day, whatever is asked | Why, or why not |
| --- | --- | --- | --- |
| scan | 10 | 0 | 33 s of the link, so 15 s is out of reach |
| **49 stored products** | **3** | 1,078 in handoffs, 30 for new trips | chosen. It serves any filter, and exclusions need nothing new |
| the 28 without the service | 6 | 616 | the same price for each pass saved, and too slow |
| thresholds for a year's months, and for days: 34 columns | 8 | 748 | a date takes three gates by now, and this saves two. It would pay from 370 dated jobs a day |
| cross-products by day, for four years, in each row group | 0 to 3 | 66, and 420 for new trips | making one takes about 700 products a row, since the day is secret. It serves only dates, the test for enough drivers still scans, and a withdrawn driver is in most row groups |
| a one-time pad r for each row, with the sums of r·x·y made ahead. The job opens filter + r | 3 or 4 | 220, and 10 a job | the cheapest that is fast, and needs no disk. But a pad must never serve twice, and only the first job of a burst has one. Not built |

**By the cost of a day, the scan wins.** Stored products pay only from 150 filtered regressions a day, and otherwise cost 2 Mbit/s. They are there for the
wait. That is why nothing is derived until a job has asked for it, and why a set is dropped after a week without one. The first design had a fixed list, made for every pool: 2.7 hours of
the link for the backfill, and a third more in every repair, for columns that most pools would never read. The price is that the first such job is slow.

## One type with the saved batches, and two sets of books

A derived batch has a number from 2^56 up, a seal, a place in the same store, and the same errands, scrub and erasure. Summaries and packs can take further series.

- **Holders are listed apart.** The first idea was to put the new numbers into each seat's ranges of missing batches. But the log forgets detail there in one
  *vague* range, which would then have covered every future saved batch. Also 20-odd callers ask who "holds everything", and each would have had to leave derived batches out.
  So a custody has a small exact map, which only questions about given batches look at.
- **Convoys are apart too.** With one loop for both, a derived batch that kept failing would have turned its leader to rescues and long pauses, and held the floor meanwhile.
- **Seat waits for them.** At first it was not to. But a job waits for the slowest of 32 partitions. If each lacked its columns for four minutes in 65, 86% of jobs would meet one (c).
  The sitting committee runs jobs meanwhile, and both have the saved batches. The wait is a rule of the log, or one liar could drop hours of work at each handoff.
- **They are not made in an errand.** An errand is forgotten after three minutes, and a row group's logarithms take longer than the usual gap between two jobs. Parts are ordinary tasks, and wait in memory while a job runs.
- **The first derivation fixes a row group.** The state has no batch's size, and could not cut an upgraded history. After a loss the group is emptied and its number is never used
  again, so that no sharing can come to stand for other rows.
- **A split drops them.** Dividing them would need each batch's list of drivers, as the papers are for a saved one. Splits are rare, and each half has half to make. Packs will need it.
- **Nothing is confirmed or retired.** Columns replace no saved batch, so a thin sharing costs only time.
- The store merges each series by itself. A segment with both kinds would span every number, and rot in it would put all later batches in doubt.

## How jobs read them

The plan was to fix a job's sources in the log when it starts. But then a job needs its derived batches, and must be cut again whenever one is lost.
Instead, chunks are cut as if there were none, and each attempt may take those that a quorum holds. A version is then covered once by construction.

Tables always read the column, and rows that lack it get it first from the circuit that makes stored ones. Two whole passes, one for each case, would have had to lay out their sums and kept columns
alike, with a wrong answer as the price of a mistake. Only a regression has a second pass, since making 49 products for a row that lacks them is far dearer than the seven that they save.

The price is small chunks. That is the next thing to mend: cut by the row groups that a quorum holds, and fall back to this cut after a deadline.

## Measurements

Bytes that a partition's members send each other, in kB a row: one committee of 4 in memory, 1,672 rows in 512 cities (m). Each gain is that of the stored columns alone.

| Job | Computed | Stored | Rows a chunk |
| --- | --- | --- | --- |
| regression of ten terms since a date | 0.46 (10 products) | 0.17 (3) | 39,077 |
| mean take rate | 15.9 | 0.025 | 4,344 |
| median take rate | 19.0 | 2.2 | 4,409 |
| median net pay by city | 19.3 | 1.5 | 4,286 |
| city by service, with `FILTER (tip_cents > 0)` | 2.4 | 0.25 | 29,575 |
| log-log, clustered errors | 43.2 | 7.9 | 1,648 |

Whole nodes on simulated home links, one seed each (m): `ledgerline-lab world --scenario backfill`. Bytes are over all nodes. A repair includes about 35 s to miss the member and draw another.

| | 4 seats, 131,072 trips | 13 seats, 4,096 | 22 seats, 8,192 |
| --- | --- | --- | --- |
| take rate and tips, computed | 153 s, 2,493 MB | 12 s, 394 | 23 s, 1,863 |
| their backfill | 324 s, 2,481 | 32 s, 437 | 46 s, 1,655 |
| the same job, stored | 14 s, 131 | 1.4 s, 12 | 1.6 s, 42 |
| backfill of the products | 27 s, 330 | 4.3 s, 45 | 5.6 s, 166 |
| repair, with nothing derived | 75 s, 803 | 40 s, 119 | 50 s, 472 |
| with the take rate and tips | 78 s, 821 | 43 s, 119 | 55 s, 791 |
| with the products too | 96 s, 1,053 | 43 s, 152 | 54 s, 563 |

So a backfill costs what one job did, and the products add 28% to a repair's bytes. The 791 MB are unexplained: five more columns cannot account for them.
Disk grows by 8 bytes a column and row (c): 400 for the products, 200 for each set of digits and 184 for all the rest, beside about 1,700.

Nothing has been timed at the reference. By the bytes, the dated regression there should take 12 to 15 s, the median of net pay about 150, and the mean take rate 20 to 60 against
a target of 10 (c). That last has 320 chunks, and up to 32,768 rows after the last row group.

## What went wrong

- An incoming committee could get no derived batch at all, since its index knew only those that it had had. **25 of 37 seeds passed even so,** because the handoff went on without them and they were made again.
  That is the design working, and a warning: the fault tests cannot tell a broken handoff from a slow one. A test now compares a job's bytes right after a repair.
- Storing only a quotient's value made its median dearer where nothing was stored, by a third (m): rows then got the whole quotient, where an estimate would do. So ranking has its own sets, which hold just the digits of that estimate.
- A reviewer found that each arrival gave a handoff another minute, so that liars could have added hours to a tenure. All the waits now have one deadline.
- On a pool of one chunk, stored products gain nothing, since the last rows lack them and the whole chunk is scanned.

## Not tested

No simulated network loses a saved batch, amends a history or goes through a decree while it has derived batches. The log's rules for a loss are in the ledger's property test.
By hand, on four real nodes, seven of nine batches were given up and sent again: their row groups were made anew, and the answers were as before. No job has yet been seen to read derived batches after a decree.
