# Quantiles above $100 an hour

## The problem

Hourly pay was indexed in three digits up to $100.80, and in 31 plain bits from there on. If one city's quantile lay among the bits, every row of every city took
12 rounds and about 80 products, for the usual 3 and 3. On home links a 99th percentile by city took 922 s where a median took 95. One driver could do the same to the median, with
205 trips of $25 in ten minutes in a small city: on four nodes and 40,000 trips, 12 MB became 150.

The aim was that no data should make a quantile cost over twice the usual, with nothing more opened.

## Why bits cannot meet that aim

If nothing more is opened, what is sent follows from the answer and the public sizes. So it must be enough for any data with that answer, such as every row lying in that city and among the bits.
Even to check an answer, each row must then be compared with it. The best circuits that I found take about a product for each bit, and a usual median has four for everything, counting its logbooks.
That is an argument from failed attempts, and no proof.

| Idea | Why not |
| --- | --- |
| gather the few rows that are in play, or the few logbooks of those cities, and go on with those | whether they are few is secret. So is whether a sketch of them has overflowed |
| pick two bounds from a sample, after Floyd and Rivest, so that the rows between are surely few | comparing every row with the bounds costs what the descent does |
| the general path | a mask a row costs more than all the bits |
| round such an answer, or withhold it | answers are exact |
| count powers of a digit in place of its one-hot | three bits take three gates, and splitting them takes two |
| dense gates, whose products span all 16 counts of four bits | still a gate a bit, and some 800 multiplications a row a round |
| put two rows in an element, where a gate is read only by a tally | the next round then needs a gate more to match |

## Cheaper bits

| Change | Products a row, by count |
| --- | --- |
| Of a round's three bits, one splits the rows in play and two are counted within each half. A tally has two sides, so there is no one-hot of eight | 4 become 2 a round |
| Those two gates are kept, so the next round matches two things and not four | 3 become 2 a round |
| Cities that all want the same digits match them for nothing | 2 become 1 a round, if one city is high |
| Cities in different tiers share the gates that match | 3 fewer in all |
| The second round supposes that the 16 highest bits are zero, and finds the next three or that it was wrong | 5 in place of about 18, and five rounds fewer; but 8 are wasted if it was wrong |

Sixteen bits are tested in four gates, because the constants 0, 14, 26, 36, 44, 50, 54 and 56 fall into two halves of one sum.

The first four also serve `duration_s` and computed numbers. They keep three columns a round in place of one, which go to a node's disk when its memory is short.

## A middle tier

That left a median of $150 at four times the usual. Only wider digits can do better, and a charter fixes its layout, so the standard layout of new charters has a third tier.
Tiers share their stored elements, so it costs few of those. But each has its own bits in an upload.

| Layout | Leading digit | Cheap up to | Elements; upload bits | A usual median, a logbook |
| --- | --- | --- | --- | --- |
| the first: 24 × 21·20 | 25 | $100 | 172; 433 | 20 |
| and 5 × 11·10·10·10 | 30 | $650 | 177; 479 | 20; but a mask more a city, and 3 products more with a filter |
| and 5 × 14·14·13, a round fewer | 30 | $228 | 177; 479 | the same |
| 21 × 23·21, and 3 × 11⁴ | 25 | $540 | 175; 480 | 21 |
| **19 × 23·23, and 5 × 13·12·11·11** | 25 | $1,044 | 178; 485 | 22 |
| 16 × 25·25, and 8 × 13·13·12·12 | 25 | $2,047 | 181; 492 | 24 |

Those are calculated. Wide digits for the whole range would take 70 more elements, and still 9 rounds. I kept the leading digit at 25, since two goes of two masks find that.
Digits of radix 4 among the last tier's bits would fit the same elements, and take its worst case from 41 products a row to 25. That still misses the aim, and adds 3% to every upload, so I left the bits.

## Measured

The simulator, with four members, 40,000 trips and 32 cities. The figures are megabytes, with the home's and its masks, and then rounds. Each answer was the same under both layouts.

| The high medians | The first layout | The new one |
| --- | --- | --- |
| none | 10.9; 3 | 11.1; 3 |
| $150 in one city | 46.5; 6 | 17.9; 5 |
| $150 to $300 in eight | 52.8; 6 | 22.1; 5 |
| $150 to $814 in all | 120.7; 12 | 21.6; 5 |
| $2,000 in one | 86.5; 12 | 52.7; 7 |
| $300,000 in one | 86.5; 12 | 86.7; 12 |
| $300,000 to $600,000 in eight | 104.1; 12 | 104.3; 12 |

So the aim is met here up to $1,044 an hour, and missed beyond. The chunks alone send 1.7 times the usual with one high city and 2.2 with several, and a larger pool tends to that.
A driver who invents trips of one second can still make a median cost ten times the usual.
