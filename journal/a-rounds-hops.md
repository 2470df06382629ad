# The hops of a round, and the size of a chunk

## The problem

On home links a hop takes 30 ms, and no round can begin before the last has opened its digit. A median of 2,000 trips sends next to nothing and still took 81 round trips among seven members.
A large median waits through the same hops with its links idle.

## What each change gained

| Change | Alone |
| --- | --- |
| The home asks the log for a round's opening once 2t+1 of each sending committee say that they have their total, so the log's hops overlap the transfer's | from a round's last chunk to its conclusion, 0.39 to 0.47 s became 0.21; a small median 5.2 s to 4.5 (one run, and the middle of three) |
| A regression tests its selection and its cells in one batch | the home's steps, with its masks: 52 to 37 |
| [One go where few cells are published](paired-counts.md) | with masks of radix 4 and shorter proofs, a later round's conclusion went from 0.59 s to 0.42 |
| A quantile's columns are combined into its pairs as a chunk is loaded, and dropped | a median's chunk has 98,000 rows for 74,000. At 300,000 trips and seven members, 135 steps became 109, and 128.2 MB 125.5 |

The waits are of `bench home --rows 2000 --cities 32`, with seven members on four shared cores. There `bc11aa1` took 5.65 s and 81 round trips, and the code with the first three changes 4.53 s and 73.
With 22 members and 512 cities it took 8.6 s, but their 23 CPU-seconds had the same four cores. So the aim of 5 s has been met for seven members, and not shown for 22.

Once the log has an opening, a job cannot be cancelled until that round is published. So it must not come early at a liar's wish. My first idea was to ask the log when the transfer's plan arrives, which takes no new message.
But a lying conductor can send a plan at any time. The senders' own word takes one hop, and t+1 of those who give it are honest.

## What is left

A round of a small median is about 36 hops: 13 for its chunk, 8 for the transfer, 14 for the conclusion and one for the vote. Nine of those are roll calls. The first round has 15 more, to test for drivers. A large one has a second go of about 12 in each round.

For a committee of 22 with 1.25 million trips in 512 cities, at 50 Mbit/s, a product a row is 21 MB for each member. This is calculated, with every member holding all values.

| | Products a row; a logbook | Their time on the link | Rounds |
| --- | --- | --- | --- |
| median | 3; 22 | 13.4 s | 3 |
| without short trips | 4; 34 | 18.6 s | 3 |
| one platform, between two dates | 8; 34 | 31.9 s | 3 |
| 99th percentile, with one city above $100 | 5; 44 | 23.4 s | 5 |

One real median, of 600,000 trips among 22 members on an idle machine, took 23.5 s and 62 MB a member. Its rounds were summed in 1.5, 5.1 and 9.0 s, and the home took 2.8, 1.5 and 1.4.
Its products need 6.4 s of the link, so about half of the link goes unused even while chunks run. That is now the largest loss, and the home's hops the next. At that pace 1.25 million trips take about 40 s, and the aim of 20 is missed.

I expected larger chunks to gain 5%. Chunks half as large again gained nothing in that run.

## Weighed, and not built

All these gains are calculated.

| Option | Gain | Why not |
| --- | --- | --- |
| the drivers' test beside the first go | 12 steps, or 2% of a large median | every withheld cell would be compared too, so a small pool gains nothing; and two gadgets would have to share their steps |
| the home's masked steps before the log's opening | none once the log overlaps the transfer | an attempt cannot wait for anything but a step without its members being struck |
| the determinant by Laplace's expansion, in 4 layers for 9 | 2 to 4 steps, for a few cells | four times the products |
| two wide digits in one round, in a pool under 16,000 rows | a third of a small median | small and large pools would run different circuits, and nearly all tests are small |
| no transfer where the home is the only partition | 8 hops a round | the log's hops would be in the open again |
| reading each column only for the step that needs it | chunks 1.5 times as large again, or 3 to 5% of the bytes | larger chunks gained nothing; headers would be read twice, and a read could fail in the middle of an attempt |
| masking the city's wanted digits beforehand, so that a round's first gate is made while the links are idle | none | opening 23 values a logbook costs more than the gate |
