# Reading columns late, and what a scan has left to gain

Figures are for the reference: 22 seats, 1.25 million trips, which are 1.39 million rows, 512 cities, and 50 Mbit/s. They are measured (m) or calculated (c). A product for each row is a *pass*:
20.3 MB a member, or 13.7 in crew-only attempts.

## Where the bytes went

`rehearse --rows 1250000 --cities 512 --committee 22` counts them exactly. It runs ordinary attempts, makes the home's masks on the spot, and has no transfers, log or TLS.

| MB a member, before (m) | Products a row (c) | A logbook (c) | The rest of the chunks | The home and its masks | Steps of chunks; of the home |
| --- | --- | --- | --- | --- | --- |
| median | 61 | 21 | 15 | 24 | 420; 139 |
| without short trips | 81 | 33 | 16 | 24 | 495; 139 |
| one platform, between two dates | 163 | 33 | 32 | 14 | 1,148; 139 |
| regression | 0 | 0 | 0.7 | 0.8 | 36; 37 |
| the same since a date, with nothing stored | 203 | 0 | 10 | 0.8 | 504; 37 |

The rest is each chunk's sums by city, 0.4 MB over three rounds, and some 20 kB of notes a step. **The regression's 10 MB on the reference were not its own.** It sends 1.6 MB on real nodes
with 250,000 trips (m), and had been timed while the 14 MB of masks that a median had spent were made again.

A windowed median of 250,000 trips on 22 real nodes took 6 CPU-seconds a member, in a test build on a busy machine (m). The kernel had 21% of the samples, allocating and copying 12, the council's pairings 11,
field arithmetic 10, Tokio and TLS 9, notes' and other signatures 7, and AES and BLAKE3 4. Two thirds fell on the threads that carry messages, and not on those that sum. So CPU goes by steps, and not by rows.

## The wrong guess: larger chunks

I meant to make chunks three times as large, for fewer steps. First I tried it in a fluid model of one round: 22 links, a core each, 30 ms a hop, rotating crews, and two gates a row (c).

| Chunks; at once | MB | Seconds | Crew-only |
| --- | --- | --- | --- |
| 28; 6 | 61 | 15.0 | 10.9 |
| 28; 18 | 61 | 12.2 | 8.7 |
| 15; 3 | 57 | 17.6 | 13.0 |
| 15; 5 | 57 | 15.1 | 10.2 |
| 15; 15 | 57 | 11.7 | 8.0 |
| 9; 3 | 55 | 18.9 | 11.7 |
| 9; 9 | 55 | 12.2 | 8.3 |

A chunk's size hardly matters. How many run at once does, since each loads the links unevenly and then waits for its slowest member. They share a window of memory, so the thing to cut is what an attempt holds for a row.

## What was built

- **No stored column is held.** A step reads its factors, multiplies, and drops them. After the challenge it reads them again, for the fold. Weighted sums are added up as their columns are read, and cities come 128 at a time.
- **Accounts are folded at once.** A king kept the weights and the crew's sums until the proof, though only 31 numbers come of them. An output now holds 4 elements meanwhile, for 9. That serves every attempt.
- **Terms with one left side are joined,** which shortens a window's proof by a fifth (c).
- **Each dealer finishes its proof alone from 2^17 terms,** and not 2^15. That is a step less in most proofs of chunks.
- A round never has a multiple of three chunks, after which a few members are in one crew more than all others.

| | Bytes held for a row, in each round (c) | Before, in the heaviest | Chunks a round (c) |
| --- | --- | --- | --- |
| median | 141, 231, 391 | about 750 | 15 → 10 |
| without short trips | 222, 295, 391 | about 750 | 15 → 10 |
| windowed | 619, 305, 401 | about 1,250 | 28 → 16 |

A first version gave such chunks two thirds of the memory, and so had 14, 14 and 23 of them. They took 378, 448 and 920 steps, and 95.9, 129.0 and 222.0 MB for 96.9, 130.1 and 227.9, with the same answers (m).
The model gave that no edge over the usual budget, with which the median without short trips takes 320 steps and 124.7 MB (m).

Nearly all of a round's chunks now fit at once. By the model that takes a fifth off the summing. **No wait has been timed with and without this change alone.**

It costs reading. A median reads the cities ten times for three, and most other columns twice: about 2.7 s of a member's CPU (m, a sixteenth of it, on a busy machine), which is about 1.6 s more. A machine whose cache
cannot keep a round's columns for some seconds would read them from its disk again. Circuits with masks, with over 32 gates or by driver hold their columns as before.

## Small batches

A sixteenth of a live partition is 6,500 batches of 12 trips. A store with those, and one with as many trips in 21 batches, were read as a filtered median reads them (m, three times each, in memory).

| CPU, ms | Finding the batches | Trips | Headers |
| --- | --- | --- | --- |
| in bulk | 1 | 49 to 72 | 96 to 133 |
| small | 19 to 23 | 63 to 73 | 169 to 185 |

So a whole partition takes 1.4 s more, beside 12 to 15. A selection now works out once which batches lie end to end, and not for each column.
Bytes grow with the logbooks and their padding, not with the batches. If uploads of about 12 trips come to 14 to 16 rows, a median has 1.2 to 1.3 times the products (c), so it is at the edge of the aim of 1.3.
No job has run on 100,000 real batches.

## What is left

The aims were 20, 24, 30 and 40 s for the median, the same without short trips, the windowed one and the 99th percentile. Their products alone take 9, 12.5, 21.5 and 16 to 20 s of the link in crew-only attempts,
and each round then idles for the home. So the windowed median cannot meet its aim with eight gates.

Wider digits of the date were tried in the planner:

| Layout, with 6 platforms | Elements | Gates: since a date | A platform and two dates | The same over a new year |
| --- | --- | --- | --- | --- |
| standard | 167 | 3 | 4 | 4 |
| the day as one digit | 187 | 2 | 3 | 3 |
| the year as one | 188 | 2 | 3 | 4 |
| both | 208 | 2 | 2 | 3 |

A gate is 2.2 s of a job. Twenty columns are a tenth more in every repair, and 440 passes a day in handoffs. Derived columns would cost the same while in demand. So the standard layout stays, and a pool with many dated questions can have another.

| Not built (c) | Why |
| --- | --- |
| keeping a filter for later jobs | rounds keep it already. Only a question that is asked again on the same rows would gain |
| a window in three gates, on today's digits | a second search on paper found none. The day's comparison has three values, and one gate cannot tell those apart by the month |
| the new layout's digits of pay, as derived columns for old charters | some 70 columns, a third more in every handoff, and any driver could put them in demand |
| a narrower second tier, so that a quantile near $150 takes four rounds for five | the dear path would begin at $743, and not at $1,044 |
| two rows in an element, for the first gate of each round | it saves 1.5 passes, and takes the room of the paired counts, which save 1.6 |
| maskers' dealings made while the home concludes | up to 30% of the bytes would leave the wait, but their proof would span two attempts |
| a Merkle root for a commitment's 22 hashes | a third of the notes, or 2% in all, for a new form of all evidence |
| link-time optimisation | not timed. Thin gained 2% before, and about half of the profile is the kernel, the C library or assembly |

**The one large gain in sight is packed sharing.** If neighbouring rows were shared at k different points, 2t+k members could reshare k products in one element, which is 2 to 3 times fewer bytes with 17 to 19 of 22.
It cannot be had on shares at one point: a packed gate times a stored column then needs 3t+2 members. So it takes a new store, crew and proof.
