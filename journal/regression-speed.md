# A regression's speed

**The problem.** At most 3 µs of CPU a trip, over all members, may grow with the rows. Two networks had put it at about 18, though
the core's cross-products need 0.85. At full size a regression took 22 s, in 11 chunks a partition.

Figures are CPU-seconds of one job of ten terms, summed over 15 nodes with one committee of 13 and 730,000 trips (about 810,000 rows),
which is a partition at full size. They are medians of three to seven jobs on a shared Xeon at a load of 40 to 110, by the kernel's counters.
[Those of a quiet machine](../journal/earlier-runs.md#growth-with-the-rows) are elsewhere.

## Where it went

Of 7.0 s in a profile: vector arithmetic 1.8, the kernel 1.3, allocating, clearing and copying 1.0, Ed25519 0.8, and decrypting and
unpacking the store 0.6. There was no peak, but there were three causes.

- **26 columns were read for 11.** `duration_s` was stored only as 16 bits, and added up again by every member.
- **The proof was three times as long as the rows.** The totals, the sums by level and the cross-products were three products, each
  with its own fold and its own halvings, over the same numbers.
- **Chunks were a quarter of what fits.** The count of a row's memory took every column for a copy, and gave a proof to the test for
  enough drivers, which makes no product here. An attempt costs some 130 ms whatever its size.

## What we changed

| | 100,000 trips | 730,000 | µs a trip between them | Filtered, 730,000 |
| --- | --- | --- | --- | --- |
| before | 2.0 | 8.2 | 9.7 | 27.1 |
| levels as a *border* of the cross-products, so one proof term; memory counted as it is; the two changes for filters | | 4.3 | | 19.5 |
| the duration stored as itself | 1.35 | 3.25 | 3.0 | |
| a level's sources summed as they lie; one block of hashing for a driver's point; larger filtered chunks | 1.07 | 3.0 | 3.1 | 14.6 |

The last line ran at half the load of the others, so its gain is not shown.

**The duration takes the place of its last bit,** which the value and the other 15 imply. A trip still has 128 elements and the upload
is as it was. It is a kind of storage in the charter's layout, so a network keeps the one that it was founded with. The price is that
whatever reads the last bit reads all 16 columns; a comparison did so anyway. Adding the bits up while reading would have saved the
memory and none of the decrypting, and was not built.

We had guessed that the test for enough drivers, with its 19 power sums, would be a large part. Without a filter it is about 6%.

## A filter

A filtered sum of products has three secret factors. **We found no way to take it without traffic for each row,** so each of the seven
numbers is still multiplied by the filter. Two things around those products did change:

- Gates with a common factor are one product, whose proof has one term a row and not seven.
- The power sums of each level's chosen rows were 19 columns of weights. Now the crew sum by logbook first and weigh those sums, which
  is a public linear map on a product's outputs (`Runs::Weighted`).

| Not built | Products a row (by count) | Why not |
| --- | --- | --- |
| all 3t+1 members deal the sum of degree 3t, and prove it by a cubic sumcheck | none | one absent or slow member ends it, so today's way must stay beside it; and it needs a second kind of crew, proof and verdict |
| the same, checked by multiplying the filter into one random combination of the numbers | 2 | the same, and a failed check names nobody |
| filtering one side only | 7 | each number is on both sides of its own square |
| two numbers packed in one product | 4 | their sums of products do not fit one element side by side |
| a filter on the city, applied to each logbook's matrix | 56 a logbook, or 2.5 a row of the benchmark | logbooks of 4 rows would pay 14; it helps no other filter |

## What is left

Of 3.3 s: the kernel 0.8, vector arithmetic 0.7, Ed25519 0.4, the C library 0.4, the store 0.3, and the log's signatures 0.2. About a
second does not depend on the rows. By estimate, in µs a trip:

| Option | Saves | Why not |
| --- | --- | --- |
| one chunk a partition, not three | 0.4 | over 100 MB an attempt, and a node runs four |
| folding both sides of the cross-products with the same weights | 0.1 | a second argument for soundness, for 3% |
| no proof when all n members deal, and check each other | 1 | a second way to multiply, which one slow member defeats |
