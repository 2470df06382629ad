# The median driver over all history

Figures are measured (m) or calculated (c). *The reference* is a partition of 22 seats with 512 cities, 37,500 uploads a day and as many drivers.

## The problem

[Running figures](running-figures.md) go with their rows, so on an archived pool the median driver decrypted and divided everything. Past 1.5 million retired rows in a partition, which is three days of full intake, it was refused.

A driver's next figure needs its sums so far in that logbook's city. How many cities a driver has is secret, so there must be room for all. And a job cannot read 19 million figures, so they must be counted by city and cent beforehand.

## Where the totals live

| Option | Why not, or why |
| --- | --- |
| In the key table's rows, erased with the keys. This was the plan | A row would grow from 4 elements to 1,028. The table is one batch, made twice for each object and held three times over while it is sealed: 0.9 GB of memory (c). The counts would still need the summary's erasure, and a withdrawal of part of a key's uploads would need a rule |
| With each upload, in the window | Nothing lasts for a driver who has left. But one who stays away for longer than the window, as a weekly one does, would have its whole history decrypted each time |
| Encrypted in the objects | 256 rows' worth of the cipher for each driver of each object |
| **Pages of the summary** | chosen. Generations, subtraction, erasure, the lasting generation and Release all apply as they are. The price is that each generation has its own copy |

The log does not know how many drivers there are, so it cannot know a generation's last page. Each page's signers say whether another follows. Every page of totals has one shape, so a repair needs to know nothing new.
A driver is a column and not a row, since the store reads by column: a job reads 8 kB for each driver that it needs, and not all 0.3 GB.

## Whose column is whose

| Option | Why not, or why |
| --- | --- |
| A list beside the pages | It needs a hash in the state, a call to fetch it, and its own scrubbing, as the key table's directory has |
| Pseudonyms in the pages themselves | After a handoff they are shares like any other. Each job would open 75,000 of them before it could cut a chunk |
| By the position of the first key | An upload that is erased or lost before it is archived gets no key, so its driver would move when it was retired, and all later ones with it |
| **By the position of the first upload** | chosen. An account now records that. The order only grows at its end, and needs no storage |

A mistake there would give wrong medians for good, and in silence. So each column has its driver's point times its seconds, and readers test that. It catches two drivers who change places, and not one who is sent to an empty column.

## What it costs

| For each logbook of an update (c) | Products |
| --- | --- |
| its driver's totals in every city | 1,024 |
| two divisions, and spelling both figures in digits of 128 and 64 | 1,200 |
| a one-hot of 8,192 cents | 8,192 |
| times the cities, for every 1,200 logbooks | 3,500 |

That is 14,000, beside about 16,000 for the pages about trips, or 0.9 Mbit/s a node with the lasting generation (c). The figure after and the figure before share a city, so their difference is one inner product for each cent, and not two products.
The earlier sketch had 5,800 a figure, by splitting city and cent evenly between the two sides. That needs all 4 million counts as one product, where an attempt has room for a page of a quarter of a million.
Counting to $163.83, as the figures' span does, would have taken 26,000 and 67 MB.

A generation has 34 MB of counts and 0.3 GB of totals at the reference, where it had 42 MB. A handoff moves two as a rule, so it grows by a third (c). That goes with the drivers who have ever uploaded.
**Those who have left stay for good, so this is not a flat cost.** The forecast has 2.8 million drivers in the first year, which takes a node from 19 to 23 Mbit/s (c), against a target of 20. Its 10 million of the tenth year
would take 41, but a generation has only 128 pages: at 182,000 drivers a partition the totals are dropped, and the question is refused again. A few cities a driver would do, if it could be opened who has more.

These pages begin only when a partition begins to archive. A pool of new drivers, such as the benchmark's, has 90,000 in a window, and would have paid 0.7 GB for nothing. One update cannot count a whole window into new pages, so the summary
is then made again from empty, before the first key table. Jobs are slower for that hour or two, once in a partition's life. Building the lasting generation beside it would avoid that, but a working one without totals could become lasting first, and nothing from empty can succeed that.

## Jobs

A job does not use stored figures. They would need the totals as of their own row group, which no generation keeps. It works out both figures of the logbooks since the summary, which is what it did for those after the last row group.
Those are its chunk's own columns, so the chunk keeps them for later rounds. A round's lookup reads other pages than the last one's, and that had renamed all its chunks. So results are now also kept under the name of the chunks that stay.

The tests for ten drivers are apart from the figures, on trips. Carrying each logbook's trips in its figure, as stored ones do, fails for a driver who is summed whole, whose earlier trips no total counts.

In the simulator, on four seats with some hundred rows, the median driver took 0.7 s and 282 hops, where decrypting those rows took 1.9 s and 712 (m). Beside a withdrawal that the summary had yet to follow it took 1.8 s.
**It has not been timed at the reference.** It divides as many logbooks there as a pool of returning drivers does with stored figures (c). An attempt at 300 logbooks in 505 places declared 41 MB, and held 44 (m).

One run of `bench life` with 512 cities, four seats and four small objects checked every answer, and retired nothing. Its handoffs went from 36 MB to 967 over all members once it had a summary, and memory from 201 MB to 448 (m).
So with so many cities even a toy partition has a heavy summary, and these pages are about half of it (c).

At first no round looked anything up, and every answer was right. A subquery's filter always asks whether its driver has rows, which the lookup took for a condition. So the test also counts the jobs that fetched nothing.

## Stages

Each of 22 pages had decrypted and unpacked the same rows. With 36 more pages, 17 of which would each have divided too, that could not stay. A part of a page may now take other parts' results as inputs, and *stages* keep theirs on disk from one page to the next.
A member that lacks one has it made again, as it does any part. If too few hold the same one, it is made again after the first, second and fourth time that this is found.

Making a summary again takes 40 minutes for 65,000 rows at the reference, where it took four hours, and they took three to come (c). Over half of that is now the pages about trips, which take one attempt after another for each stage.

## A long read under churn

A scan of 504 retired rows, on four seats with a liar and epochs of 60 s, took 22 s on lines of 4 Mbit/s, and 34 s on 2.5 (m). It also ends when a handoff falls in the middle.
**On 1 Mbit/s it had not ended after nine handoffs** (m). Each committee took 17 s to fetch, and was replaced before it had summed the only chunk. Partial sums carry whole chunks, so the least step is a fetch, a piece and a chunk.
That is about three minutes at the reference, where a committee sits for 75 (c). A trial with epochs of half a minute can meet it, and the job then runs into its deadline. Nothing was changed.

## Not built

- **A cheap split.** Giving one half the parent's summary S and the other nothing fails twice. The second would hold minus a withdrawn driver's trips and nothing else, so it takes S - R and R. And a partition that scans, or has lost its half,
  would make the others' sums wrong, so the log would have to tie all of them together, and name that in the tree's digest. Totals would need new columns anyway. The safer way is to make both halves' summaries before the split, and have it wait.
- **A least duration, and a trip's net pay.** One of each would add 76 MB to a generation and about 3 Mbit/s a node (c), and serve two of 24 standard wordings. They are refused with a bound on `saved_at` that fits.
- **Variances and correlations,** as [before](standing-summaries.md#not-done).
- The sums test was believed to scan the archive. It looks its totals up, and reads only new rows, which a test now holds.
