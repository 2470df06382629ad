# Never without a summary

Figures are measured in the simulator (m), or calculated for [the reference](summaries.md) (c).

## The problem

A job waits for the slowest of 32 partitions, so whatever one lacks for a few minutes a day is missing at the p95. The summary had been built as a cache, and there were five ways to be without it.

| | Because |
| --- | --- |
| at first, and after a quiet week | it was made on demand |
| beside packing, or under steady jobs | its pages came last, and only while no job ran. A long run of a packed pool never got one, and its median went from 1.5 s to 219 |
| in every handoff that erased something | no job could read it until the sitting committee had subtracted |
| after some such handoffs, for hours | the subtraction lost its race with Seat and Release ([K80](bugs/K80-repairs-lose-the-summary.md)) |
| in a storm | it travelled after the last batch |

With an archive it is no cache at all: the rows that it counts are gone, but for their ciphertext.

## Erasure

| Option | Why, or why not |
| --- | --- |
| keep confining it, but let the sitting committee's jobs read it | the plan. It closes the third hole and leaves the fourth. The summary cannot travel first if it must be updated first. And the archive needs the next option anyway, since a key that is erased cannot be subtracted |
| let the outgoing committee subtract after Seat | jobs would scan meanwhile, and Release would wait for one more thing |
| **a draw erases only what has been subtracted** | chosen. One rule serves both kinds of partition, no update is made in a handoff, and what travels never changes on the way |

[The first design](summaries.md#erasure) rejected this, as putting erasure off by one or two handoffs. That assumed that updates waited for a row group. If a withdrawal starts one at once, only those in the last minutes before
a draw, or during the handoff before it, wait for the next. A summary that can be made again is dropped if it has held an erasure up for half an epoch, so a promise to drivers never hangs on it.

It costs an update for each crowd of withdrawals that has a driver in the partition, at 85 MB a member (c), where it cost one for each draw that erased any.
Demands, their expiry, confinement, the threshold of excluded rows, and starting from empty after a rush of withdrawals are all gone. The log keeps the first three only to replay old blocks.

## Giving way to jobs

Pages that never paused would share the processor with every job of the first hours after a bulk load. Pages that always pause starve. So each gives way for a minute in all, and then goes on in the lowest class.
Under unbroken jobs an update then takes about 40 minutes, for six hours' intake (c). A subtraction does not give way at all.

## The order of travel

The plan gave the summary one try of a minute before the saved batches. Any wait is something that liars can use, so here nothing waits. Derived batches already had their own floor and their own failures. The key table, the summary and the
running figures now start at once, under another leader, and have about half of the links until they are there: 22 s in place of 11 (c). A member that must lead for saved batches drops its other pipeline on the spot.
Both floors had ranked the members alike, so the same member would have won both, and could have led only one.

Batches go newest first among those with equally few holders, since a job that has the summary needs only the last. After a split they go oldest first, which is how the senders copy their stores.

The measurements are [below](#measurements).

## The lasting generation

It may count only batches that can be restored, or the loss of one indexed batch would cost it.

| Option | Why, or why not |
| --- | --- |
| the working generation stops at each object's end, and that one is kept | the plan. An object is made two hours after its rows, so the summary would have to foresee its end, and subtract withdrawals from three generations meanwhile |
| two chains, which each count every row | twice the products |
| **the working one, less its last rows** | chosen. An update already adds and subtracts any difference. That tail is about two row groups for each object of eight, so it costs a quarter more (c) |

The log tells the two kinds apart by where a generation ends, so no entry changed. Nor is there a confirmation: a generation is confirmed when every member has signed for it, which is all that a saved batch ever has, or else by the
Release that reads it back. Liars can only make that take a handoff longer.

Release demands the confirmed generation alone. A fresh one may have t+1 honest holders, and if one of those vanished, liars who claimed it could block every Release for ever.

It costs 42 MB more on each disk and in each handoff, which is 1.5% of a seat, and as much again while a successor waits.

## The tests for ten drivers

Without editions they read every logbook's header, and on an archived pool they would have seen only the window. That is safe and wrong: a city that has its ten drivers would be withheld.
Power sums add and subtract as counts do, so they are now a page of 160 kB. That takes points that are the same for every job, which [had been rejected](summaries.md#the-tests-for-ten-drivers) since they can be ground.
But no points let a thin cell pass. A collision only merges the grinder with another driver. To make a determinant zero one needs every other driver's exact count of trips in that city, and about 2^47 keys, and learns only that the guess was right.

In an edition only new drivers count, which no summary can know. Their rows are in the window as a rule. If not, they are decrypted while the archive is small, and left out once it is not.

A summary of earlier rules lacks the page. It is kept, and the next update counts every row into that page alone.

## More rows

A version may now have 2^40 rows. The plan was to give the moments a third place. But the high place of the worst moment has room until about 2^36.6 rows, which is 19 years of intake, so the lookup only checks that.
Stripes are sized for the 2^32 rows that a job can scan, and not for the version: at 2^36 rows the home would else have spent 32,768 masks on sums that are nearly all zero.

A quantile above $100.50 used to scan, and past 1.5 million retired rows that would have refused the whole job. One driver could have stopped every median so. The plan gave the range in place of the value. A number that is not the quantile
would be read as one, so the cell is withheld, with that reason.

## Measurements

`world --scenario summary-day --trips 4096 --epoch 400` has a day's events in 2,391 s, among seven seats: 26 departures, 30 withdrawals, 300 jobs and 51 handoffs. One run of each (m):

| | Seconds without a summary that has half of the batches | Bytes in all |
| --- | --- | --- |
| before | 684 | 6.6 GB |
| after | 137 | 6.5 GB |

## Not done

- **A least duration, and net pay.** The standard questions have six least durations and four kinds of pay, and each pair would be a summary of its own: 42 MB and 1.5 Mbit/s a node, of a budget of 20. None was obviously the usual one.
- **Variances in a large pool.** Their circuit splits each row's square under a mask, which the lookup cannot follow. The summary has the two places that it would need.
- **Decrypting once for all pages,** which was [built later](drivers-totals.md#stages). Each page decrypts and unpacks its own retired rows, so they cost about seven times what the plan assumed (c). That is minutes for a withdrawal, but a summary that is lost or split takes
  about as long to make again as its trips took to come. Giving the halves of a split S - R and R would avoid that for splits, and needs a rule that ties their losses together.
- **A petition** to give up a confirmed generation that t+1 members are said to hold and cannot rescue. It takes damage to one page at over t honest members, and liars among the rest. Release would then wait for ever.
- **Former sharings** of its pages are not kept, so a holder that was passed over as silent is of no use when it comes back.
