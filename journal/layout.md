# The layout of a trip

## The problem

A stored trip was to have 128 elements, since each is paid for at every handoff. Within them, hourly pay must be ranked
exactly over 31 bits, durations compared over 16, and times compared to the second over 32 years. Adding up one-hot digits
for all of that gave about 180. Plain bits for all of it fit, but ranking by bits takes over a hundred products a row.

## What is stored

With 16 platforms. Each platform fewer saves one element. A digit of radix r takes r-1, because `present` implies the rest.

| what | digits | elements |
| --- | --- | --- |
| `present`, the seal | | 2 |
| platform, service | 16; 4 | 18 |
| year, month, day, hour | 2·4·4; 4·3; 2·4·4; 4·6 | 27 |
| second of the hour, weekday | 12 bits; 3 bits | 15 |
| `duration_s` | 15 bits and the value, [which imply the last](regression-speed.md) | 16 |
| seven other numbers, and "the fare is known" | | 8 |
| `hourly_pay` | a leading digit of 10; 31 shared elements; the value and its high limb | 42 |

The upload form had 294 bits, and has 366 with [its advice](valid-rows.md).

## Decisions

- **Tiers share their elements.** Nine values of the leading digit are $11 each, and are followed by digits of 11, 10 and
  10. The tenth means "$99 or more", and is followed by 31 plain bits. A trip is in one tier, so each of the 31 elements
  stores the *sum* of one upload bit of each. The whole range then costs one element more than the usual range would.
  The design left the rest of the range to the general path. That spends a mask a row, which is about 160 kB.
- **No shared one-hot entry is implied.** On a trip of the other tier, "`present` less the others" can be -9, and the
  descent's count of matching digits would take values that its polynomial does not expect.
- **Seconds stay.** They cost 12 elements, and nothing at all to a query whose bounds fall on the hour. Spending those
  elements on wider calendar digits would have taken a bound on a date from 7 products a row to 5 (calculated).
- **Only hourly pay has limbs.** See `exact-sums.md`.
- **A number and its index are sums of the same bits,** so they cannot disagree. Plain numbers get their range from the
  weights: the last is not a power of two, but tops the sum up to the maximum. A calendar part whose digits could
  overshoot is uploaded with the bits of its distance to the maximum, and one linear rule.
- **An empty header is the first city.** The validity test has no constants, so a row of zeros always passes. A logbook
  in no city would count in totals and in no group. The stored map adds `1 - present` to the first city.
- **The header is dealt in full,** 513 bits. As 16 by 32 it would be 48, but the committee would have to make 465 products
  of it, at 576 bytes each: 270 kB, against about 37 kB for the driver to deal it whole (both calculated).
- **Padding** is to a multiple of four with three significant bits. On a million synthetic trips it adds 11.2%.

## What a hostile driver can still do

Report trips that did not happen, as any driver can. At first it could also make columns disagree, which
[is now refused](valid-rows.md).

## The price

Bits are cheap to store and dear to compare: a bound on `duration_s` takes up to 15 products a row, in as many steps.
The layout is part of the charter, and the engine's tests run under a second, quite different one, so this can be traded
again. The standard layout assumes a currency in which medians are under 9,900 an hour.

## Wider digits

All the above is now the *compact* layout, less the stored value of a duration. Researchers nearly always filter, and it was cut for the
plain median. The standard one spends 44 more elements.

| Column | Compact | Standard | Elements | Products a row, by the planner's count |
| --- | --- | --- | --- | --- |
| hourly pay | 9·11·10·10 | 24·21·20 | +25 | a median: 5 become 3, in three rounds for four; but 28 a logbook become 39 |
| year, month, day | eight digits | 4·8; 12; 4·8 | +12 | from a day: 7 become 4 |
| duration | 16 bits | a leading digit that changes at each of the first five minutes | +7 | without short trips: about 15 become 0 |

At full size the round that tests dates took twice as long as any other, and read 150 MB/s from each machine's disk: a bound on a one-hot
digit reads every value on one side of it. So the clock's digits and the duration's are now stored as thresholds, "at least v", which is
the same number of elements and a linear map of the same upload. A bound reads two. That came after the run. On one machine, where the shares fit in memory, it made no difference to the dated jobs; on a machine short of memory it has not been timed.

Durations begin at 1, so the first minute has 59 values. That is prime, and takes two tiers of 32 and 27. We did not unindex seconds to
pay for this: that saves 11 elements, and needs the general path for times of day.

It is a real trade-off, between the researcher's wait and every volunteer's disk, so a charter may have either (`--compact`).
These are why the wider one is the default: 400,000 new trips in one committee, three runs of each at `f8d623d`.

| | Compact | Standard | Standard at `c968909`: larger chunks, no thresholds |
| --- | --- | --- | --- |
| median by city | 2.7-2.8 s; 2.1 kB a trip | 2.4 s; 1.6 kB | 2.8-3.1 s; 1.6 kB |
| on one platform, between two dates | 3.6-4.1 s; 4.3-5.0 kB | 2.7-3.0 s; 2.9-3.6 kB | 2.6-3.0 s; 3.0-3.5 kB |
| without short trips | 5.4 s; 6.1 kB | 2.5-2.8 s; 2.0 kB | 2.5-2.7 s; 2.0 kB |
| regression from a date | 1.8 s; 3.0 kB | 1.1-1.2 s; 2.4 kB | 1.0-1.3 s; 2.4 kB |
| loading | 48 s | 57-58 s | 56-57 s |
| a node's most memory, MiB | 316-332 | 305-312 | 352-362 |
