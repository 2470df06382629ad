# Timing comparisons and ratios

Figures are measured (m) or calculated (c). *The reference* is 22 seats with 1.25 million trips in 512 cities, a core a node, 50 Mbit/s and 60 ms. Bytes and CPU are the mean member's.

## The problem

[Masks in radix 4](one-hot-masks.md), [clamped quotients](ratios.md), [the stock](masks-on-disk.md) and [derived columns](derived-batches.md) had been judged by simulated bytes alone. The first waits were of `84cdb186`,
at 22 seats and 150,000 trips on 32 idle cores, one run each (m):

| Question | Wait, s | MB | CPU, s |
| --- | --- | --- | --- |
| median driver | 22.5 | 50 | 5.6 |
| the same since a date, with the floor, 25 s after that | 43.0 | 131 | 10.9 |
| the same with a full stock, on a busy machine | 35.2 | 83 | 6.3 |
| count under a floor | 72.9 | 245 | 14.0 |
| mean take rate with nothing stored, on links with no cap | 46.6 | 1,130 | 42.2 |

So the dated median driver would send about 470 MB at the reference, and the count under a floor 2 GB (c). The second row most likely met a rack that was not yet refilled; its logs were not kept.

**The profile** of six members through the median driver's first round: kernel 30%, half of that in switching threads; allocating and copying 12; signatures of notes about 7, and of the log about 6; field
kernels under 10. No function of the gadgets or the engine has 0.3%. The CPU goes by messages, as the wait does. A chunk has about 165 steps (c), and four fit in memory.

## The median driver

A driver costs about 320 products' worth: 225 gates, 64 for the date on 21 rows, and the rest for openings and tallies (c).

| Option | Gain (c) | Verdict |
| --- | --- | --- |
| [Crew-only attempts](crew-only.md) that open masks | a third of the bytes and the messages, and followers hold no memory | **built** |
| The same, with the digits left to the crew | 15% fewer bytes again | One member's loss between two rounds would repeat two thirds of the divisions, with no stock. At 5% an hour, about one of 704 seats goes in each job. So 39 columns a driver are dealt to everybody, and later rounds are ordinary |
| Borrows two digits a layer | 12 steps fewer, for 6 gates more | too small to measure on a shared machine |
| Two sums of products joined by one gate, in the borrows' tree | 10 gates, or 3% | not built |
| A narrower leading digit | 16 gates and 15 columns | a fourth round takes it back |
| Opening the estimate beside the remainder, and correcting it as a borrow | 22 steps | the lowest place can then borrow two |
| Stored sums for each logbook or driver | nothing with a date, which is secret and cuts through logbooks. Without one, sums by logbook are free already | rejected |
| Stored digits of each driver's quotient | most of the job, but only with no date and the charter's cost | an upload makes its driver's stale, and they belong to no row group. Not built |

Crew-only attempts had been barred from opening anything, because one liar can spoil an opening and not be named. But that holds for their checks too, and the same fallback serves. It is off unless a program asks for it.
It also mends a weakness of the stock: a member without a lot can follow, so one restart no longer makes every lot useless.

Alone, it took the dated median driver from 83 MB to 55, 57 and 55 at 150,000 trips (m). Those runs shared their cores, and waited 38 to 43 s.

## Chunks for stored columns

A chunk was cut as if no row had its columns: 4,344 rows, and so 320 chunks for a mean take rate that needs one matrix product.

| Option | Against it |
| --- | --- |
| Keep the cut, and run 32 small chunks at once | 11 s of CPU in signatures alone, and a median by city pays for its 512 cells in every chunk (c) |
| Cut by what the log says that a quorum holds | Liars can be logged as holders and offer nothing. A large chunk must then be worked out whole, in gigabytes. And a new cut loses the round |
| Work a large chunk out a part at a time, in one attempt | An attempt keeps what it sent for latecomers: about 11 kB a row |
| **Always cut large. Rows without columns are worked out in slices, whose results are inputs of the chunk** | chosen. A handoff undoes up to twelve slices of each chunk, and slices stay on disk until the job ends |

The rows after the last row group are still worked out by every job. Their slices get the stock, and begin at once. Keeping their columns between jobs would need parts that no version moves, and a place for them outside any job.
Smaller row groups would multiply the log's state.

With stored digits, the one-hot of the two leading digits was 19 of about 31 products a row (c). Leading with one takes a round more. At seven seats and 2,000 trips it lowered the ceiling from 115 MB to under 99, and raised the home's steps from 97 to 106 (m).

## A count under a floor

Reading the stored digits takes about seven gates, and comparing takes 19 and half a mask. But a row that lacks the digits would have to be divided first, at six times the cost of comparing. So this is a second pass with the same sums,
for chunks whose every row has them, as for stored products. `a < k * b` is recognised as `a // b < k` only where neither can be NULL, which leaves out the take rate.

## The stock

- It is refilled once every running job is three minutes old. No test covers that.
- A job on stored columns borrowed the rack as if it had none, and lots that a plan passes over are dropped. So it would have emptied the rack without using it. Now only its last rows are given lots.
- **An incoming committee still has none.** Seat follows the last batch at once, so filling before it means holding Seat back for 400 MB, by a rule of the log. With 32 partitions and 22 handoffs a day, more than half of all jobs meet a partition that is still refilling (c).

## Measured afterwards

`a09add4e` with crew-only attempts, at 22 seats and 400,000 trips on 32 idle cores, one run each (m). Followers were still counted as holding a chunk's memory. No node held over 478 MB.

    ledgerline-lab bench home --committee 22 --rows 400000 --seed 1 --extra-delay 0 --runs 1 --measure jobs --pause 0 --derive --only KINDS

| Question | Wait, s | `--explain` | MB | CPU, s | At the reference (c) | Target |
| --- | --- | --- | --- | --- | --- | --- |
| median driver since a date, with the floor | 58.8 | 59.8 | 132 | 13.4 | 160 | 130 |
| the same in ordinary attempts | 59.6 | 59.8 | 160 | 16.1 | 160 | |
| median driver | 55.1 | 40.0 | 111 | 13.0 | 150 | 100 |
| one city by month | 11.7 | 11.6 | 44 | 2.6 | 33 | 30 |
| mean take rate, stored | 20.2 | 10.1 | 25 | 2.8 | 22 | 10 |
| a table with `FILTER`, stored | 19.8 | 9.4 | 26 | 3.4 | 25 | 15 |
| count under a floor, stored | 19.8 | 18.7 | 56 | 4.1 | 40 to 55 | 45 |
| median net pay, stored | over 88 | 47.8 | | | 250 | 150 |

The last was stopped by the run's limit in its fourth round, so its answer was not checked. Its first three were summed in 38, 27 and 14 s. All the other answers were right.

**Crew-only attempts saved 17% of the median driver's bytes and CPU, and none of its wait.** Its first round took 44 to 49 s whatever it sent, on about a third of the link. So the limit is how many drivers are in flight, at some 15 s for a chunk.
In the crew-only run the cores also waited 60 s for other tenants, at unknown times. Next to try: fewer steps; and chunks of under 77 MB, of which seven fit where followers hold nothing.

The take rate's wait is most likely one slice's steps, for the rows after the last row group. The table with `FILTER` also spent 6.8 s at its home. Net pay's rounds are ordinary ones, of about five products a row each.

The median take rate and both robust regressions ran only at four seats, on 36,000 trips, and were right. So were 60 mixed jobs asked at once, at four seats, 40,000 trips and 500 Mbit/s: the last came after 312 s, receipts beside them
took 1.5 s at most, and no node held over 570 MB (m).

## Wrong guesses

- I took the median driver to be bound by its links, and spent the work on bytes.
- The first run on idle cores was given 170 s to store three sets for 150,000 trips. One set of ratios alone takes each core 42 s, or six minutes at the reference. So that run timed no stored column.
- The benchmark's "one city by month" was a median, of three rounds and 114 MB. The target is for a year's counts and sums, which send 28 (m). Both are now lines.
- I expected to find the gain in the division's gates. No change to them that I found is worth over 5%.

## Not done

- Subqueries by driver and month, with no bound on the date, are still refused on a full partition. Lifting the bounds would let one run for half a day (c). They need a driver's periods to be as few as its trips, by an oblivious sort.
- Drivers of over 1,024 rows take 4.5 masks a logbook, and comparing the cities of one driver's logbooks is quadratic up to 512 of them. No pool of such drivers was timed.
- No job of 10^9 products was run.
