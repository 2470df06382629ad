# Reading the archive

Figures are measured (m) or calculated (c). Bytes are over a whole committee of 22.

## The problem

Once rows are [retired](../docs/design/archive.md), a seat has neither their shares nor their records. A question that the summary does not serve must get them back: 40 million trips are 1.35 million padded rows in each of 32 partitions.
The first plan took two hours for that, and we wanted one. Until this was built, nothing could be retired, since a job would have summed the window and called that the answer.

## The roofline

22 links of 50 Mbit/s carry 137.5 MB/s, so an hour has 367 kB for each of those rows. A product is 217 bytes [among a crew](crew-only.md), and 322 if all hold it.

| For a median by city with a bound on the date, in three rounds (c) | Products a row | kB |
| --- | --- | --- |
| the cipher | 282 | 61 |
| one element's mask, and its borrows | 158, and 51 random sharings | 42 |
| dealing its 62 bits to the followers | 62 | 20 |
| the city's mask, for each run of 13.5 rows | | 3 |
| the rounds' digits: 35, 75 and 100 gates | 210 | 46 |
| the rounds' cities: 511 gates a run, three times | 114 | 25 |
| all | | 197 |

That is 32 minutes on full links. The cipher cannot be cheaper without less margin, and a mask has 32 digits however few bits are wanted, since a field of 64 bits leaves no room to hide 62 statistically.

## Where restored rows live

| Option | Why not, or why |
| --- | --- |
| Derived packs that the log lists, made while the job is queued. This was the plan | They would need a demand, a directory, a place in the index below the boundary, sealing, top-ups, erasure, an expiry, and an order in handoffs. Nothing is derived during a handoff, which is a fifth to a half of the day. And a standard job that must subtract one withdrawn driver would wait for the log to take a pack |
| Each chunk decrypts and unpacks its own rows in every round | No state at all. But a median pays for the cipher three times: about 440 kB (c). It is what the summary's pages do, since they have a few drivers' rows as a rule |
| **Results of attempts, named by their uploads, on the spill disk** | chosen. A job already has such inputs, in its slices. They end with the process and the committee, so nothing is erased, handed over or listed |

The price is that a handoff loses them. Partial sums carry a round over, so a job of one round loses nothing. But with 32 partitions and a handoff in each every 75 minutes, some partition will nearly always have had one during a round of half an hour.
So under churn a median over 40 million trips should take nearly its calm time for *each* of its three rounds (c), which is no better than the plan's two hours. Over 5 million, a round is too short for that to matter much.
Handing the decrypted rows over would be 45 MB a seat, and would halve that. The fields too would be 750 MB, a sixth of a handoff. **Neither is built.** Either needs a transfer for each piece, and none for a piece with an upload that the heirs must not get.

## What is kept

The first idea was to keep the restored *columns*. We keep *fields*, which lie between the masks and the gates.

| Keep | Why not, or why |
| --- | --- |
| the packed rows only | the masks are four fifths of unpacking, and every round would pay for them |
| a question's one-hot columns | dealing one to the followers takes 40 elements, and making it again among a crew 27. A later round's columns depend on what was opened, and the next question's on that question |
| **each element's bits, and its plain numbers whole** | chosen. They are the same for every question: 62, 45, 3 and 2 for the four elements, and 10 for a city |

Only the crew keeping them would save the 20 kB, and lose two thirds of the pieces with each member that is late or gone.

## What each change gained

`ledgerline-lab bench reading` runs real workers and the real sender on the simulator's links, and checks every column's sum against the clear. These are single runs (m), of the median above, from packed rows, with 4 × 400 uploads in flight.

| | kB a row | % of the links | Minutes for 40 million |
| --- | --- | --- | --- |
| as packs were read: ordinary attempts, and each round unpacks | 340 | 66 | 84 |
| crew-only attempts alone | 228 | 58 | 65 |
| keeping the fields alone | 209 | 66 | 52 |
| both | 162 | 57 | 46 |

With the cipher, and 6 × 900 uploads in flight as a node has them, it is 225 kB, 68% and **54 minutes** (m), against the roofline's 197 kB and 32. Most of the gap is idle links: an attempt has 400 short steps, and memory bounds how many overlap.

We had expected crew-only attempts to gain nothing in the split, since dealing 62 bits takes just what the crew saves on them. That held for the split, but the rounds' gates are over a third of the bytes, and gained in full.
We had also put the whole median at 145 kB, having forgotten that later rounds spell the digits of every tier, and that each spells the cities again.

A place whose two bits are only ever read as a digit takes one product for two, since the other cancels. That is nearly all of the two plain elements, and 6 kB of each one's 42 (c). It is in every line above, and the median's element has no such place.

Chunks are cut for the columns that their question reads, and no longer for all. That was not measured by itself.

## Asking the log

A job must be charged, limited, and kept from holding up others, and the log cannot plan.

| Option | Why not, or why |
| --- | --- |
| The request declares it | A job is held for days, and the boundary moves. A standard question needs rows only if a summary is lost or lags, which nobody knows beforehand |
| The home attests it | Its members must sign one number, and would work it out from states that differ |
| **Each partition's members say what they need** | chosen. The log takes the least of t+1 words. Liars can make that too small, but the honest words stay, and raise it. They cannot make it too large, or refuse a job |

The limit is judged by an estimate that client and members both make from the state, so a refusal comes before review, and before 100 MB are fetched. The estimate goes by the width of a partition's range, and not by its present size:
members choose between a scan and the summary by it, and must all choose alike for as long as the job runs.

An analyst who is over budget by then goes into debt, and a job that finds the daily allowance spent waits. Refusing either would waste an approval, and the drivers that it has used up.

## Traps

- **Passing on partial sums cut every round for a scan,** in case one was needed. With an archive that alone would have restored all of it, or refused a standard job, whenever a handoff began. A scan is now passed on only once it has been cut for its own sake.
- **A boundary that is announced is ahead of the index.** A job that begins then finds those batches in both. The window is therefore cut at the job's own boundary, and so is the summary's part in it.
- **An upload may have 131,072 rows,** which is 600 MB in the cipher. So the keystream can begin at any block.
- **Pieces must not depend on what is erased,** or an heir would order the rows otherwise, and could use no partial sum. Objects are grouped by the catalogue's counts alone.
- **The test for ten drivers saw only the window** beside a summary, so cells whose drivers were all retired were withheld. The first simulated runs showed it, in five seeds of six. The summary now keeps the drivers' power sums.

## Not built

- Handing restored rows over, as above.
- Keeping the cities' one-hots through a job's rounds, which would save 12 kB of 225 (c).
- A job is charged, and takes from the allowance, even if its rows were kept. The log cannot know.
- A lost batch's drivers may send its trips again, and so count as old in an edition. That is known from records, and so no longer once the batch is before the boundary.
