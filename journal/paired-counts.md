# Two counts in an element

## The problem

A median by city made 3 products a row and 39 a logbook, or 63 with a filter. A logbook has about 21 padded rows, so the logbooks were 38% of the
products. On a link of 50 Mbit/s in a committee of 22, with 1.25 million trips, that is 6 s (calculated). Each of those products is a count that needs some 25 bits, and is sent in 64.

## What was built

Partitions multiply the rows in play by `above(a) + 2^32 · above(b)`, for two values that the home compares in the same go. The home already put two
comparisons under one mask, so it spends no more masks than before.

The home must also keep one of the two numbers, still shared, for the next go. The [first design](quantile-descent.md) guessed that this would take a second
mask, and set pairs aside for that. It takes nothing: with the top bit of each half clear, the carry out of a half is linear in the mask's top digit.

A first prototype worked out both cases of a sum that may have wrapped. That is needless. A wrap changes each half by one, and the low half's carry changes the high one by one more,
so two spare bits under each number absorb both.

The home used to open every comparison. It now opens their sum, which is the digit: a quarter as many values, at 3.7 kB each in a committee of 22.

Whether all counts are compared in one go used to follow from the number of cells. It now follows from those that are published, which in a small pool are few.

## Measured

`rehearse --rows 300000 --cities 512 --committee 7`, with masks of 64 bits made on the spot. The answers were the same.

| | Products a logbook | Chunks, MB | The home, MB | The home's steps |
| --- | --- | --- | --- | --- |
| median by city | 39 → 20 | 152 → 127 | 80 → 70 | 177 → 163 |
| without short trips | 63 → 32 | 217 → 173 | 80 → 70 | 177 → 163 |
| one platform, between two dates | 63 → 32 | 457 → 412 | 26 → 25 | 162 → 126 |

## What it costs

- Counts are paired only while the rows, times the larger of a quantile's two weights, are under 2^28. That is 268 million rows for a median, 30 million for a
  decile and 2.7 million for a 99th percentile. Beyond that each count has an element. My test of that edge first failed because the planner has a median as 5/10.
- A new home used to recall what its forerunner kept, with no step, from the totals and the opened digits. Parting a pair takes a mask, so it now concludes the earlier rounds again.
  That is some 30 steps a round, beside the summing that it waits for anyway.

## Set aside

| Option | Why not |
| --- | --- |
| three counts in an element | they overflow from about 2^17 rows |
| two rows in an element, since 2^32 is a sixth root of unity and one half of a product is then an inner product | it halves one product a row, but takes the room of the second count. At 21 rows a logbook the two gain the same |
| a sign as a blinded product of linear factors (Damgård, Geisler and Krøigaard) | on binary masks a prototype took the comparisons from 495 MB to 307, at 22 seats. With digits of radix 4 a tree has as few layers and about as many products, and it needs no blinds and opens an eighth as many values (calculated) |
