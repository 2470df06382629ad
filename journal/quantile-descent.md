# Finding quantiles

This is the first design, with its figures. Partitions have since begun to [keep the rows in play](keeping-rows-in-play.md),
and the home to [stock its masks](stock.md). Counts are now [paired](paired-counts.md), and [high quantiles](high-quantiles.md) are cheaper.

## The problem

Median pay by city should cost at most 4,000 bytes a trip at n = 13, where a product with an output costs 576. The city is
secret, a cell's size is not published, and partitions keep nothing between rounds.

## How it works

Each round finds one digit for all cells. The digits that a row *should* have are linear in its logbook's one-hot city, so
the number that match is one inner product: one output, however many digits and cities there are. "All l match" is that
number choose l, which takes l/2 more, rounded up. A filter is one more thing to match. Rows in play are summed by logbook,
and only then multiplied by the 512 cities.

The four rounds of hourly pay so take 0 + 1 + 2 + 3 products a row, and 0 + 10 + 9 + 9 a logbook.

The home never computes a rank. It keeps `numerator · n − denominator · (rows below)` shared, and bisects the digit by the
sign of `denominator · count` less that. The first count that is not short is that of rank ⌈qn⌉. DuckDB 2.0.1 gave that
rank for every one of 14 fractions and 32 sizes tried.

## Measured

`cargo run --release --example rehearse -- --rows 1000000 --cities 512 --committee 13`, on synthetic trips. These are the
simulator's counts of the bytes between members, in their real wire form. They leave out TLS, the log, and the transfers
to the home.

| digits of the usual range | elements a trip | products a row | a logbook | partitions | home | bytes a trip |
| --- | --- | --- | --- | --- | --- | --- |
| 8·8·8·8·8 | 128 | 9 | 28 | 7,062 | 1,341 | 8,403 |
| **9·11·10·10** | 128 | 6 | 28 | 5,127 | 1,142 | **6,269** |
| 18·20·20, up to $72 | 146 | 3 | 38 | 3,641 | 1,138 | 4,780 |

I chose the fewest digits that fit. **It misses the target,** and so would the layout that does not fit: with padding, the six
products alone are 3,840 bytes. Products through a king, at 160 bytes, would bring the partitions' part to about 1,400
(an estimate), and stocked masks would take most of the home's off the job.

The run took 143 µs of one core a trip, on a shared and busy Xeon, against a target of 80. That includes the rehearsal's
own dealing of the columns. In a profile of a shorter run, 38% was vector arithmetic, 13% copying and clearing, and 9% the
square roots of random bits. With 100,000 trips the whole process peaked 600 MB above its data: 46 MB for each member.

## Other questions, counted

From `Job::cost`, with 512 cities and 6 platforms, over all rounds.

| question | products a row | a logbook |
| --- | --- | --- |
| average by city | 0 | 0 |
| median, not grouped | 3 | 0 |
| median by city | 6 | 28 |
| the same, on one platform | 8 | 37 |
| the same, from March to August of one year | 24 | 37 |
| the same, from 2023-03-14 to 2024-09-23 | 52 | 37 |
| the same, with `duration_s >= 300` | 68 | 37 |
| median duration by city | 43 | 35 |
| median by platform | 24 | 0 |
| median by hour | 94 | 0 |
| median by city and platform | 36 | 222 |
| median by year and month | 624 | 0 |

A quantile of $99 an hour or more takes 12 rounds and 141 products a row (calculated), and one such cell makes every row pay.

## What I guessed wrong, and what is left

- I expected the descent to be the cost. With a filter on dates or durations it is not: the filter is recomputed in each of
  the four rounds. Keeping that one column for the job would take 52 products to 19, and 68 to 23 (calculated). The same holds for the
  one-hots of calendar keys. This is the largest saving in sight, and needs partitions that keep state between rounds.
- Packing two or three counts into an element would shrink the sums by logbook and by city. It loses as things stand, since
  reading one count back costs the home a second mask for each comparison (estimated, not built).
- Keeping "in play" between rounds would save only one product of the six.
