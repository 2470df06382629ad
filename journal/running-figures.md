# Running figures for the median driver

Figures are measured (m) or calculated (c). *The reference* is 22 seats with 1.25 million trips in 512 cities, on links of 50 Mbit/s and 60 ms.

## The problem

The median driver by city took 107 to 150 s at the reference, where links and hops allow 8 (m). On four seats, its first round's chunks took 32.2 s of 40.5, and each later round's 1.6 (m).
That round divides once for each logbook, in 165 steps, and memory lets only four chunks wait at once. [No change to the division](timing-comparisons.md) was worth over 5%.
But a driver's quotient changes only when that driver uploads.

## What to store

Which of a driver's logbooks are in one city is secret, and so is how many cities a driver has.

| Option | Against it |
| --- | --- |
| One figure a logbook, and each job finds a driver's last in each city | That compares every two of a driver's logbooks, in every job. The plan therefore divided all who have over 32 |
| A table with a row for each driver and city, rewritten at each upload | Its size would tell how many cities each driver has. With room for the worst case it has as many rows as logbooks, up to 512 a driver, and each upload rewrites them all: 23,000 elements (c) |
| **Two figures a logbook, after it and before it. A job adds the one and subtracts the other** | chosen. It takes twice the room, and a second division for each logbook but a driver's first |

The sum telescopes, so a job compares nothing, and a stored row never changes. Any prefix of the log is a valid sum, so old versions and an upper bound on `saved_at` are free.
A summary's rounds already subtracted chunks, and a row group's columns were already handed over and erased by run, so there is no new entry in the log and no new state.

The sign cannot be a weight on the row, since later rounds join two bits by s(s - 1)/2. So the figures before are chunks of their own.

**The test for ten drivers does not telescope** for free, since which trips are new depends on the job. But a driver has a rate in a city just if it has a trip there.
So a figure stores its logbook's own count of trips, and the test is that of a query on trips. Its sums are the same as a scan's, element for element. That fails where a driver counts only if the last figure passes a condition, and such questions divide.
Counting each logbook as 1 would have let a logbook of padding make an old driver new.

**A figure stores the 19 buckets that the search leads with,** besides its digits. Without them each job would make 19 gates a row, or 13 MB a member (c), or take a fourth round.
Every column is zero where a figure is absent, so a figure is read just as a trip is, and the first round multiplies nothing on any row.

**Cities are compared in two digits of radix 23.** That takes three products a pair where the headers take one, but a logbook holds 46 elements and not 512, and the proof's terms shrink alike.

## Drivers who come back

At first a driver with any logbook after the last row group was summed and divided whole. That suits a pool of new drivers, such as the benchmark's. But take 1,000 drivers who have each uploaded weekly for two years:
a row group is then under three weeks of uploads, so nearly every driver has such a logbook, and all 100,000 are divided as before (c). So a job works out the two figures of each such logbook itself, and reads the stored ones of the rest.
That is about 2,700 divisions there (c). It goes through the query's own circuit, with the earlier sums carried in, so the later rounds need nothing new. A chunk's runs then do not tell how long its drivers are, so it takes the circuit for any driver.
No pool of such drivers was timed.

A stored figure is read only if every earlier upload of its driver's is in a batch that the job reads, or was withdrawn. That rests on each filter of uploads going by position alone or by driver alone.

## With a secret date

Figures cannot serve that, and its wait goes by how many drivers are in flight. A chunk held its trips' columns until it ended, and its headers twice. Now the rollup reads the columns and frees them, and the headers are shared.
A chunk of 2,336 drivers declares 75.7 MB, and held 80.6 on four seats while making its own masks (m). Seven such fit where crews go round.
Reading each column for the step that needs it, as scans do, would hold less still. But a returning driver's rows lie all over, so each reading is one of the whole partition.

By the bytes of earlier runs a member sends about 360 MB at the reference, which is 58 s of a full link (c): 218 for products, 40 to deal the digits, 45 for later rounds, and 60 for sums and notes. So 80 s needs links that are three quarters full.

## Measured

At 22 seats and 260,000 trips the median driver took 14.4 to 14.7 s and 17 MB, where `5bdaa8b` took 34.5 to 36.6 s and 70 MB, in [three runs each](reference-runs.md#rules-4-against-rules-3-at-a-fifth-of-the-reference) (m).
From a date it took 26.5 s once, against 39.7 and 40.3. Those compare two releases, so they include other changes to a round.
By themselves, in the simulator on four seats and 1,024 trips, the figures took the job from 9.0 s, 277 hops and 7.9 MB to 3.7 s, 113 hops and 1.8 MB (m). Freeing the trips was not timed by itself.

## What went wrong

- The simulator's test of a new committee's bytes counted that committee's first stock of masks, and failed when other work redrew the run. It now asks later.
- The one run at the reference timed nothing. A partition had begun to make its summary unasked, which takes 20 minutes there, and the benchmark waited for that until its limit.

## Withdrawals

A batch's number must mean the same whenever it is made, and the log records no more about it. We first meant to log the position as of which a group's figures were made.
But the exclusions already tell whether a withdrawal had been logged when an upload was saved: it was in effect, or had been replaced. That never changes, so it defines what a figure counts.
A test plays all 279,936 histories of seven events for one driver, with held-back withdrawals, revocations and erasures.

## Why they do not outlive the archive

The plan was to keep each driver's last figure in each city for ever, at a size that goes with the number of those pairs. **That cannot be done without opening something.** The size is public, and must do for
any cities that the logbooks may be in, so it is at least the lesser of a driver's logbooks and the 512 cities. A partition at full size has 37,500 uploads a day. If those are of drivers who upload daily (c):

| Kept for ever | A seat, at most | A job |
| --- | --- | --- |
| every logbook's figures, with its city | 10 GB more each year | 27 million rows more each year |
| a figure for each driver and each city | 6.6 GB, where the window is 2.1 | 19 million rows |
| only two sums for each driver and city | 0.3 GB | 19 million divisions, or 12 hours |
| those sums, and a count of drivers for each city and cent | 0.4 GB | a look-up |
| four figures a driver, opening whether any driver has a fifth city | 0.1 GB | 150,000 rows |

The last opens more than today. The one before is the way, and is made of just the differences that are stored now: add each row group's to the counts, and its sums to the drivers'.
It takes about 5,800 products a figure, or 0.4 Mbit/s (c). Its counts cannot be given zeros, so they must be pages of the summary, with its generations and its erasure. [It was built later](drivers-totals.md), without the stored figures.
