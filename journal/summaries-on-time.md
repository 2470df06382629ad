# A summary that is late, or missing

[The run at full size](full-size-on-home-links.md#what-went-wrong) and [the checks of the archive](checking-the-archive.md) left five questions open.
Figures are from the simulator with four seats, one seed each, unless they say otherwise. Each "before" is the same program with that one change taken out.

## Room

A member wrote no derived batch unless three times its saved batches was free: 5.5 GB, for a summary of 42 MB. It looked once before it began a batch, and again as it stored the result.
One that had lost its room between the two went on sealing, and refused to sign. So the committee made the same page again and again, and nobody logged why.

| Option | Why, or why not |
| --- | --- |
| twice the seat, for every kind | The same fault on a slightly smaller disk |
| nothing but the batch's own size | Columns add over half to a seat, and could take the room that the next handoff needs. Nothing deletes them to make way |
| **a second copy of the seat for columns, and 48 MB for any batch** | chosen. The summary, the figures and the key table hardly change whether a copy fits, and packs make room |

A member now looks again before each further try, and stands down until it has room. Its log and its status page name the disk.

| `world --scenario cramped-summary` | Before | After |
| --- | --- | --- |
| 50 MB free, beside a seat of 21 MB | no page in ten minutes | the whole summary in two |
| two of the four have no room, for 240 s | 27 attempts, 53 MB | none, and 0.4 MB |

The log cannot know of a full disk, so `ledgerline status` does not say it. A committee without room for a set of columns also makes no figures or packs that are due after it.

## Giving way to jobs

Each page waited up to a minute for a pause between jobs, or a 64th of an epoch. It already runs in the lowest class, on the links and in memory. So the wait was deleted.

| `world --scenario summary-under-jobs`, with three jobs always open | Before | After |
| --- | --- | --- |
| the first summary, with epochs of four hours | not in ten minutes | 62 s |
| from the archive after a split, with epochs of 40 s and work 20 times as slow | 138 s | 98 s |
| the first few jobs of the first case | 3.4 to 6.5 s | 3.9 to 7.0 s |

So a job pays about a tenth while a summary is being made. The simulator has next to no processor time, and a node with one busy core will pay more. That was not measured.

We had blamed that wait for the seven minutes without a page after a split. With such epochs it is under a second, and the second line ends with it too. **That stall was not reproduced.**
The likelier cause is the jobs' own: rows that are restored for an update end with their committee, and on a saturated machine none sat for long enough.
Keeping them takes a transfer for each piece, which [is not built](reading-the-archive.md#not-built).

## What the first summary waits for

We guessed at round trips, since parts are made one at a time and the nodes were a tenth busy. This is a page of 131,072 rows in 512 cities, on links of 50 Mbit/s and 60 ms:

| Parts | At once | Products, calculated | Seconds a page |
| --- | --- | --- | --- |
| **5, as it is** | 1 | 5.0 million | 16.5 |
| 10 | 2, where they fit in memory | 6.3 million | 21 |
| 14 | 2 | 7.4 million | 23 |

The time follows the products, so the guess was wrong: it waits for bytes. Each part ends in a product for every count of the page, 271,000 of them, so smaller parts cost more, and two of the present size do not fit in memory.
The sealing and the log take 0.6 s of a page. The first page took 31 s, beside the top-ups that follow a bulk load.

Nothing was changed. At that pace 1,250,000 rows take about 50 minutes, where the rehearsal's pace gave over two hours. That rehearsal had the background's [earlier window](standing-queues.md), and real processors and 22 seats.
A row costs 23 products on each of 19 pages. Splitting the middle digit between the two sides would halve that, if one attempt made every page. It is not simple, since a page is what fits in memory.

## 814 MB

Five real nodes with 500 cities retired 22,000 rows or more, and then had twelve jobs at a time, with epochs of 40 s. The four members peaked at 752 to 808 MB. A second run counted every large allocation.

| At the fullest member of that run | MB |
| --- | --- |
| in use at the peak: the jobs' products, and a handoff beside them | 569 |
| resident then | 696 |
| in use 13 s later | 269 |
| resident then | 707 |

Nothing leaks, and restored rows are on disk as they should be. Jobs take the window that the budget gives them, however few rows they restore.
But the budget counts only what is in use, and the heap [returned its free pages](memory.md) only after six quiet seconds, which a queue of jobs never leaves. So those came on top.

A node that is past four fifths of its budget, which is 670 MB, now returns them every second.
In one further run the members peaked at 696 to 748 MB, and stood at about 620 between jobs, where they had stood at about 700.
That is a single run on a busy machine, and the instrumented one before it had peaked no higher, though it was stopped early. No test holds it, since only real processes near their budget show it.
What the change bounds is the free pages. What is in use is bounded by the budget alone, and attempts may hold half as much again as they declare.

## Tests that were missing

- **A forced retirement under a running job.** `world --scenario forced-retirement` loses an object's shares while a job runs. The job is answered within 20 s of the retirement, which itself takes two minutes.
  With the job kept to its first boundary it ended only after the next handoff in two seeds of six, and a minute later in two more. So that fault had already been mended.
- **The pages about drivers** were skipped when the simulator compared a summary with the disks. `world --scenario totals` now works out every driver's totals and rate again.
  Its first failure was the check's own: it passed over a page that the log had and the disks had yet to commit. It now waits for every page.
