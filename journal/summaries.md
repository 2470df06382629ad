# Summaries: a median that does not read old rows

What this says of demand and of erasure held under rules 2 and 3. [Rules 4 changed both](standing-summaries.md).

Figures are measured (m) or calculated (c). *The reference* is a committee of 22 with 1.25 million trips in 512 cities, on 50 Mbit/s. A *pass* is one product for each of its rows, or 3.3 s of every link.

## The problem

The median by city took 40 to 46 s at the reference, against a target of 20 (m). Its products alone need 13 s of the link, and the home's part comes on top. Every median did the same work on the same old rows,
and that grows with the pool: at a year's intake no scan is tolerable.

## What to keep

Hourly pay is stored in three digits, 19 × 23 × 23 below $100.51, and a logbook's city is secret. So a count is a sum over rows of four secret factors, and a product has two sides.

| Option (c) | Products for each row | Why, or why not |
| --- | --- | --- |
| two one-hots of about 2,270, and one inner product | 4,500 | too dear |
| **leading × middle digit on each row, × the last for each logbook, × the city for each part** | 437, and 10,051 a logbook, and 5.1 million a part: about 760 in bulk, 1,660 with logbooks of 13.5 rows | chosen |
| the same, with the middle digit cut in two, so that each side is about 100 wide | 164 in place of 437 | 88 of them serve every page, and would have to be kept between attempts. It saves 37% in bulk and a sixth on a live pool |
| only the first two digits | 437 a logbook | the third round would scan, and take as many products as both later rounds do now |
| two counts in an element, as the home wants them | half | fails from 2^28, which a decile of 40 million trips passes. Parting them in a job takes 6,000 masks, or 2 s of every wait |
| only the pages that answers have lain in | a third to a half | each page needs its own generations, and a city that drifts into another page falls off a cliff. Not built, and the best next saving |
| a summary for each row group | | 41 MB each, where the group itself has 55 |
| the middle tier too, up to $1,044 | ten times as much | so a quantile there scans |
| a summary for each least duration | six times as much | so the trimmed median scans |

## Pages and generations

The first design had one batch of 43 MB, made in one go. A member keeps each conductor's last result of each part and of the sealing, so seven liars could have made it hold 600 MB (c), and a restart would have lost all of it.
Twenty-one pages of 2.2 MB at most go through the machinery of derived columns as they are, and each is safe in the log once it is made.

A generation has new numbers. With one number for all, a top-up that reached the log just after an update would have put old counts under the new description.

The first design also had a sweep, with two positions of exclusions, to bound an update after a rush of withdrawals. Here a generation has one position, and an update that would subtract over eight row groups starts from empty.
That is right while the rows are there to read. With packs it is days of the link, and an update should then step through the exclusions one position at a time. The log already allows that.

## How a job chooses

Derived columns are chosen by each attempt, which works because the chunks stay the same. A summary replaces chunks, so all members must agree.

- Fixing a job's sources in the log would make the job need them, and keep old generations alive for it.
- Letting the lookup stand as a baton for the scan's chunks needs no agreement. But nothing then says when to stop waiting for it and scan.
- **The choice is a function of the state,** and a member begins the round again when that changes, as it does when the tree does. The fallback is a deadline by the log's clock. A member's own timer would not do:
  those who had the result would never give up, and the rest would scan without a quorum.

Paired counts were expected to need a fallback, since a summary's terms are signed. They do not. The lookup is linear, so the total is a scan's element for element, and the bound rests on that total alone.

## The tests for ten drivers

They stay a pass of their own, over the edition's new rows. For a quantile it reads one column and the cities, and has no product a row. Power sums could be summarised under fixed points and fresh random weights, but "new" moves with
each edition, and fixed points of 64 bits can be ground to collide. So a charter without editions still reads every logbook's header, as the benchmark's does.

## Erasure

The plan was to put an erasure off until the summary had caught up, by one or two handoffs. That weakens a promise to drivers for the sake of speed. Dropping the summary at every erasure keeps the promise, but a live partition
has a withdrawal in most tenures, and would never have a summary. Updating at each withdrawal costs 85 MB a member (c), and still loses the race with a redraw.
So the summary is confined to the committee that still has the trips, which subtracts them during the handoff. That is at most one update a draw.

## Sums and cross-products

Is scanning even a regression's cost? With 600,000 trips and four seats, a plain regression took 0.5 s of CPU in a wait of 2.5, and totals 0.28 in 1.9 (m). So it is a fifth, and about a third at the reference. That is no reason to make
a summary, and such jobs do not demand one. They read it where there is one, since the page costs 28 products a row and four for each platform, and packed rows could not be scanned at all.

The lookup runs a round's circuit on polynomials, so it covers totals, regressions, the sums test and any filter by platform or service without knowing of any.
Stripes were the trouble: they cannot be subtracted from, and a partition's sum of squared distances can pass 2^64. So each part's moments are split under masks, a subtracted chunk splits its own stripes, and the home lends each place 2^58 before it carries.

## Measurements

`bench home`, on a machine that was busy with other work, so bytes say more than waits (m). Each is the wait in seconds, and a member's megabytes.

| | Scan | With the summary | Making it, with no caps |
| --- | --- | --- | --- |
| median, 4 seats, 600,000 trips | 15.4; 34.5 | 8.5 and 9.6; 6.1 | over 326 s |
| median, 7 seats, 500,000 trips | 17.4; 36.7 | 11.1; 10.1, and 9.3; 7.3 | 676 s; 9,520 MB; 186 s of CPU |
| regression, likewise | 2.33; 0.42 | 2.35; 0.38, and 4.7 beside a refill of masks | |

So the making cost as much as 260 scans, which is about 1,400 products a row and nearer the live pool's figure than the bulk one. The moments gained nothing that could be seen at that size, in a charter without editions.
Seven generations left 41.7 MB on a member's disk.

**A day** (c), at 450,000 trips a partition: updates take 710 passes, and 22 handoffs 90 more. That is 1.5 Mbit/s. A scanned median takes 5.6 passes, so by bytes the scan wins below 150 quantiles a day.
The summary is there for the wait. That is why it is made only on demand, and only from half a million rows.

## What went wrong

- Pages differ in width, and an errand's columns run through all its batches. A transfer of mixed pages worked by luck, and a rescue of them ended the node. The first eight simulated runs passed, and adding a page made one of them fail.
- A filter such as `NOT city = 'x'` was looked up over the spare places too, where a scan takes only the version's cities. A job on an older version would have counted a city that was added since. Reading the scan's code found it.
- The page of moments came to lie where the twentieth range of pay would, so a high quantile read it. The test that holds each lookup against a scan caught that.
- At seven seats, two pages in five waited four idle seconds. A member would answer the sealing's roll call a moment before it had the last part, be left out, and then be waited for as a signer and topped up. Derived columns had
  the same fault. It now keeps silent until it has every part, and all seven signed all 21 pages of one run. The benchmark had taken such a pause for the end, which wasted a first run at the reference.
- With four seats a repair leaves no holder to spare, so Seat does not wait, and an erasure then always costs the summary.

## Not tested

No simulated network loses a saved batch or goes through a decree while it has a summary, and none has editions. The log's rules for a loss have a test, and old and new rows are mixed in the engine's.
