# Where a job's time goes

**The problem.** At full size a median took 42 to 51 s, and filtered ones had never been timed there. On one committee a median between two
dates cost twice the plain one's CPU, and one without short trips three times. The profile was flat: the program 43%, links 17%, signatures 9%,
the allocator 9%, and nothing inside the program over 12%. So we cut products and steps, which shrink all of those at once.

## What was done

| Change | What it saves, by count |
| --- | --- |
| [kings who deal again](kings-who-deal.md) | 34 elements a product become 22.4, and nothing is refilled |
| [wider digits](layout.md#wider-digits) | a round in four; 2 products a row of a median, 3 of a date, about 15 of a least duration |
| proofs that fold by eight, and end alone from 2^15 | a chunk's five or six steps of halving become one or two |
| the home cuts a digit's range in five, with two comparisons to a mask | two goes a round, where bisection took four |
| partitions count each value, and the home adds up from above | no running sums on every row |

They were not timed one by one. Together, `2dac901` against `c968909`: one committee of 13 on an idle machine of 32 cores, 730,000 new trips in 512
cities, three runs each, alternately. CPU and bytes are a trip, and count the 8 s after the job, in which stock is refilled. That adds about 5 µs of the
idle council's to both. The last two lines had 60,000 trips.

| Job | Wait, s | CPU, µs | Times less (target) | kB (target) |
| --- | --- | --- | --- | --- |
| median by city | 4.6-5.1 → 4.0-4.2 | 120-132 → 89-98 | 1.4 (2) | 2.9 → 1.6 (2.5) |
| on one platform, between two dates | 8.0-9.7 → 4.7-4.9 | 251-324 → 126-127 | 2.4 (3) | 9.5 → 3.1 (4.5) |
| without short trips | 11.6-12.6 → 4.2-4.5 | 365-388 → 103-115 | 3.4 (3) | 9.4 → 2.0 (3.5) |
| regression | 0.40-0.45 → 0.44-0.49 | 13-15 → 11-12 | 1.3 | |
| regression from a date | 4.1-4.4 → 1.6-2.2 | 118-126 → 47-62 | 2.1 (3) | 4.4 → 2.26 (2.2) |
| the median driver, from a date | 36-39 → 30-32 | 1,058-1,133 → 807-848 | 1.25 (3) | 30 → 22 (14) |
| a count by a comparison | 2.9-3.2 → 2.8-3.2 | 1,277-1,418 → 1,063-1,109 | 1.3 (3) | 65 → 46 |
| a median of a ratio | 26-27 → 23-25 | 10,232-10,723 → 8,488-8,760 | 1.2 (3) | 350 → 276 |

Hops in sequence were not counted. By reading, a chunk has about 16 and a partition takes its chunks in three or four waves, so 160 is missed.

## Tried, and taken back

- **Other allocators.** A tenth of the time was glibc searching its one heap, mostly for TLS records. These are single jobs on six cores of a busy machine.

  | Allocator | A windowed median: user + system, µs | Most memory |
  | --- | --- | --- |
  | glibc, one heap | 65-74 + 13-16 | 430 MB |
  | mimalloc | 43-58 + 35-46 | 760 MB |
  | jemalloc | 59-61 + 31-34 | 860 MB |
  | mimalloc under 32 kB, and glibc above | 74 + 19 | 600 MB |

  What they save in searching they lose in page faults.
- **Larger chunks,** of 96 MB for 72, and with masks of about twice the rows. We had counted what an attempt holds, and it was less than before. But at full size two
  nodes in five passed 500 MB, and a median driver took one to 700 MB. The table above and [the run at full size](full-size.md) have the larger ones.

## Not built

- **One streamed attempt a round.** A proof's challenge comes after the products, and then needs every column again. So streaming reads the store twice, and reading is
  as dear as all the signatures (10% and 9%). It would still cut hops, which matters on slow links. That is reasoned, not measured.
- **Two counts in one element.** Counts have 26 bits, and the home already compares two under a mask. It would halve the products for each logbook, which is 12 to 22% of
  a median's bytes (calculated). A new home could then no longer recall its ranks without a step.
- **Two rows in one product.** In this field 2^32 is a sixth root of unity, so (g₁ + 2^32·g₂)(e₁ − 2^32·e₂) has g₁e₁ + g₂e₂ in its low half. That halves a round's last
  product, if the round keeps nothing: about a tenth of a median.
- **A cheaper general path.** The median driver is seven masks and 870 other products for each driver and city. Rows sharing a mask, a sign test that merges four digits
  at a time, and square roots taken only by kings each promise 5 to 30% of it. None comes near three times.

## What we guessed wrong

- That half the bytes would be half the CPU. A plain median has few products, and reads 512 city columns in every round at all 13 members.
- That wider digits cost only disk. At full size a machine's working set passed its page cache, and a plain regression was no faster.
