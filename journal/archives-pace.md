# The archive's pace, and its cost over a life

The archive must outrun a partition's intake of 5.9 padded rows a second three times over, and cost no more late in a network's life than early. **The first has not been shown, and the second is missed for handoffs.** This is how far the measurements got.

## One committee of 22 on home links

    ledgerline-lab bench home --committee 22 --rows 14000 --measure archive --only median,regression --job-every 60

The groups resolve on a window of two thirds of the rows once the links are capped. An upload comes every two seconds, and a job every minute. The command then times archiving, a repair and retiring.
We ran it six times on 32 idle cores, but only for 160 s each, which saw the first object packed and keyed and no more. It has never been run to its end.

| | Seconds, in the six runs |
| --- | --- |
| packing an object of two row groups, and making its keys | 128, 124, 123, 119, 115, 116 |
| of that, the second row group | 44, 39, 42, 43, 38, 30 |

The object had 2,700 to 4,100 rows, depending on where its batches ended; we did not log which. So packing went at 22 to 35 rows a second, and kept the links 7 to 11% full with the nodes a quarter busy. The simulator had given about 90.
Packing is a third of a row's bytes, so at that use all the stages come to about 10 rows a second, before handoffs take their part of the day. `plan` now takes 9%.

Those runs were made before [windows came to heed only a standing queue](standing-queues.md). Background work was then held to a twentieth of an idle line, which fits these figures, so the pace should now be better. That is not measured.

| | Rows a second, calculated from 1.2 MB a row |
| --- | --- |
| full links | 115 |
| a third of them, as one attempt at a time gave [the cipher](archive-cipher.md) | 37 |
| 9% | 10 |
| the assured twentieth | 5.8 |

If more is needed, the next step is to make several parts of a pack or a page at once, which gave the cipher 2.3 times as much. A part of a pack takes nearly all the room of background work, so that needs smaller parts or another class.

**A committee that is behind retires nothing.** Tables and packs go before the summary's pages, and no object is retired until the summary counts it. Four members on an overloaded machine, with a window of 2,000 rows, took as long over each object
as the next took to arrive. In eight minutes they confirmed six objects and counted none.

## One committee of 7, and why the benchmark never ended

    ledgerline-lab bench home --committee 7 --rows 10000 --measure archive --only median,regression --job-every 60 --extra-delay 0 --runs 1 --pause 5

This is one run of 78afa717, with seed 1361360863, on four cores that compilers shared. It confirmed its first five objects after 102, 162, 214, 263 and 314 s. Each has at least a sixth of the rows,
so **packing, keying, encrypting and spreading went at 26 rows a second or more, and 32 or more over the last three.** That is over four times the intake, but for seven members, and without the summary, the repair and retiring.
Of an object's 50 s, its two packs took about 30, encrypting 18 and all else 2. After that the committee kept up with the uploads.

It then waited twelve minutes for a summary that nobody began, and we stopped it. We first blamed the jobs, since pages waited for those. **The fault is the benchmark's.** It waits for the summary before it starts the repair.
But a partition of under 524,288 rows keeps none until a table is settled, and that takes the repair's Release. So at any smaller size it waits for six hours and fails, the command above for 22 members included.
That was found by reading, and fits the nodes' logs. The mend should be to drop `is_counted` from `is_archived` in `bench/jobs/home/archiving.rs`, which has the summary timed with retiring.

With that mend it ended, in one run of a release build beside other work:

    ledgerline-lab bench home --committee 4 --rows 6000 --cities 32 --measure archive --only median,regression --job-every 60 --extra-delay 0 --runs 1 --pause 5 --seed 1

| Stage | Rows | Seconds | Of the link, % |
| --- | --- | --- | --- |
| packed, encrypted and confirmed | 4,928 | 179 | 7 |
| the repair | | 10 | 23 |
| counted into the first summary, restored, compared and retired | 3,712 | 143 | 15 |

That is **13 rows a second, or 2.2 times the intake, where the aim is three among 22.** The last stage also archived two more objects before it began the summary, so it is overstated. Links were mostly idle, so objects this small wait for steps and not for bytes.
Meanwhile a receipt took 0.93 s at the median and 1.46 at p99, a median 4.2 s and a regression 1.8. Every answer was checked.

## A long life

`bench life` is meant to reach 100 objects a partition. Two runs were made, on a machine with three to four times as much work as cores, so their seconds mean little. Every answer was right.

**Ten nodes in two committees of four** reached 11 objects a partition in 20 steps, with two storms, and retired 23,584 rows. A handoff took 53 to 62 MB from the seventh step on. Then the benchmark waited for a leaver whom the council
would not let go. It now leaves such a node running. It also fills an object in every step, and counts the leaver's fragments apart, since those must grow with the archive.

**Eight nodes with one committee,** at `--object-rows 512`, were stopped after nine steps of 20 to 47 s:

| Objects | Retired rows | Indexed | A handoff, MB | Its fragments, MB | Memory, MB | A seat's disk, MB | The state, kB | A median's traffic, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 1,152 | 2,312 | 29.4 | 0.7 | 187 | 6.5 | 11.8 | 1.7 |
| 9 | 2,884 | 2,316 | 29.8 | 1.1 | 177 | 6.5 | 14.6 | 1.9 |
| 13 | 5,200 | 2,292 | 29.5 | 1.6 | 163 | 6.5 | 18.2 | 2.0 |

The state gained 0.9 kB a step, in which there are two jobs, a withdrawal and a new node. Jobs and nodes are dropped from it in time, and withdrawals never. Nine steps cannot tell those apart.

Both runs were made before an archiving partition's summary had totals for every driver who has ever uploaded. Those are 8.2 kB a driver at 512 cities, in each of two generations, so **handoffs now grow with the drivers**, up to 182,000 a partition.
By `plan`'s assumptions that adds 1.5 GB to a seat in year 1 and 3 GB in year 5, after which the totals are dropped.

### A hundred objects

    ledgerline-lab bench life --nodes 8 --committee 4 --object-rows 512 --objects 100

Nothing in the nodes had held the earlier runs to 13 objects: they were stopped for lack of time. This one, of 78afa717 with seed 737121984, took 39 minutes for 96 steps and nine storms, retired 55,832 rows, and had every answer right.
It had a loopback interface of its own, and four cores that it shared with compilers and tests, so its bytes can be trusted and its seconds cannot. A first try with objects of 256 rows ended in its first step, since the regression had too few drivers.

| The median of a tenth of the steps | The second | The last | Change |
| --- | --- | --- | --- |
| a handoff, MB | 44.9 | 66.6 | **+48%** |
| memory, MB | 252 | 261 | +3% |
| a receipt, s | 0.13 | 0.13 | +4% |
| a median, s | 0.77 | 0.51 | -34% |
| its traffic, MB | 1.85 | 1.58 | -15% |
| a seat's disk, MB | 9.8 | 11.8 | +20% |
| the state, kB | 24 | 84 | +248% |

**The target of 10% is missed for handoffs.** The cheapest of each tenth rose from 43 to 55 MB, about as the seat did. The seat grew mostly in two steps of 0.7 MB, at 36 and 72 objects, which would fit pages of drivers' totals; we did not look.
The rest is in single steps of up to 99 MB. The figure has all that crossed the interface but the leaver's own fragments, so those may be fragments that were evened out or repaired meanwhile. That was not told apart.
The state still gained about 0.75 kB a step at the end, so 39 minutes cannot show whether it levels off. Afterwards the median driver took 1.1 s, and a median that read the archive 16.6 s.

## The forecast

`plan --committee 22 --trips-each 12`, for 800 nodes. It does not forecast memory.

| | Year 1 | Its target | Year 5 | Year 10 | Its target |
| --- | --- | --- | --- | --- | --- |
| a node's mean traffic, Mbit/s | 23 | 20 | 30 | 27 | 25 |
| its disk in a handoff, GB | 14 | 10 | | 40 | 27 |
| the yearly risk of losing any trip | 0.083% | 0.1% | 0.2% | 0.034% | 0.1% |
| archiving's pace, in times the intake | 0.8 | 3 | 0.5 | 0.8 | 3 |

Before the drivers' totals year 1 had 19 Mbit/s, 11 GB and 0.029%. The disk is that of a node with two slots, where the mean has 1.3. With a window of 45 million rows, which still holds 40 million trips, the traffic is 21 and 24.
