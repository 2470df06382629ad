# A hostile review of packs and `saved_at`

[Packs](packs.md) destroy original shares. So somebody who wrote none of their code tried, for under an hour, to lose a trip, to count one twice, or to find a withdrawn one in a store.
None of those happened. `saved_at` gave one wrong answer. All figures are measured, on real nodes of one machine, and but for one run with row groups of 64 and pools of under 4,000 trips.

## How answers and stores were checked

Every upload was recorded with its receipt. Each answer was then worked out again, in integers and fractions, from the uploads that its version holds. There were nine questions: sums of every column with a count of drivers,
sums by platform and service, sums of the calendar's parts, a condition on tips, medians of hourly pay, of net pay and of drivers, and regressions with and without drivers' intercepts. In most runs 3% of trips had values from the whole of each range, and mostly from its ends.

A right answer does not show that a withdrawn trip is gone, since jobs skip its rows. So a script that shares no code with the store decrypted every file of every seat, recombined t+1 members' shares, and compared
the distances in them with those sent. Before a handoff it did find the withdrawn trips, in packs, sources and products, and found each packed trip twice. So it can see what it looks for. It does not read summaries.

## What was tried

| Network | What befell it | Right answers | Its stores, after a handoff |
| --- | --- | --- | --- |
| 4 seats, with trips saved on five of six days, by libfaketime | windows that begin and end inside row groups, lie within one, or are empty: with no derived columns, with three sets, and half packed. Then withdrawals, a replacement, a handoff, and every file sent again | 219 | none missing, twice or withdrawn |
| made by the first release, with two withdrawals | upgraded, partly summarised, packed under open jobs, handed over. Four of its old versions were asked at each stage | 188 | the same |
| 4 seats, epochs of 30 s, growing from 6 nodes to 19 | 17 faults in five minutes, beside uploads, resent files, 15 withdrawals and two analysts who never paused: kills of one node and of all, old, empty and rotten disks, and five kinds of liar. A split, and 15 handoffs | 201 | the same |
| two partitions, compact | 900 trips in one upload; cities added after packing; a decree while packs were being made; two of four stores emptied; a partition's records deleted everywhere; a pack lost, given up and sent again | 25 | there was no handoff. None missing before the pack was lost |
| 7 seats, epochs of 20 s | the same load, and two pairs of liars. 14 kills, of two members or of all nodes, most with old or empty disks. Each fell as a node logged a new pack, a confirmation, a re-sharing, a Seat or a Release. 25 handoffs | 42 | none missing, twice or withdrawn |
| ten drivers to a cell | cities of nine and of ten drivers, with trips both packed and indexed. The first stayed withheld, and the second was once one of its drivers withdrew | 12 | the same |
| a row group of the real size | 34,090 trips in one pack, two withdrawals and a handoff | 3 | the same |

At 7 seats packing fell behind: 1,196 of 3,404 rows were packed when the faults ended, and nearly all the rest three minutes later. Each handoff ends the pack under way.

## What was found

**A clock that had been wrong misdated trips for as long as it had been ahead.** The council's clocks were put 40 days ahead for one upload, and then put right. The next 16 trips had that far day too, so a count of their own day found none.
The table of days never ran backwards. It now keeps runs of positions, in any order of days. The upload that was saved under the wrong clock keeps the wrong day. The reviewer read that mend, and did not run it.

## Wrong guesses

- That a half of a split would stall on packs with few or none of its own rows. Both halves went on packing.
- That a driver with trips both packed and indexed would be counted as two.
- That a city which was added later would not fit the packed form.
- That `exclude --lost` was wrong to refuse a pack which three of four members had lost. Records had been lost just before, and [then it takes `--unrescued`](../docs/design/log.md#limits).

## What was not tried

- 22 seats, or faults with row groups of the real size.
- A decree with `--unpledged`, which is known to lose packed trips.
- A summary that is made from packs. The program under review still had [the panic](packs.md#what-the-tests-found) in that, which harmed no answer.
- A liar who lies about packs in particular. The lab has none.
