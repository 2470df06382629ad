# What a standard question waits for

**The problem.** [At full size](full-size-second-run.md#where-the-time-goes) a median from the summary took 14 to 37 s, and a regression 6 to 23. One moving partition with 17 or 18 members was last in most jobs.
The home took 5 to 7 s from the totals to a median, and its stock of masks stayed under half.

All figures are virtual seconds on 50 Mbit/s and 60 ms, unless they say otherwise. Every answer was checked. Each "without" is the same program with that one change switched off.
The simulator has three cities, and next to no processor time. For 512 cities we used a stand-in, which is not kept: ten or eleven drivers with a trip in every city, planned as 40 million rows, and scanned near the last answer.
Its home does all that a full-size one does. Its partition has two chunks, as many rows outside a summary would make.

## The path from the question to the answer

One calm median among 22, with 512 cities, one partition and a full stock, before any change. The limit is 30 ms a hop, and then the bytes at the line's rate.

| | Hops | MB that one of the crew sends | Took | Limit |
| --- | --- | --- | --- | --- |
| the log takes the question | | | 0.25 | |
| two chunks, side by side | 14 | 3.9 for each | 1.86 | 1.7 |
| a transfer, and the log's leave to open beside it | 8 | 0.6 | 0.42 | 0.35 |
| the conclusion | 44 | 6.3 | 2.69 | 2.3 |
| the vote, the log and the analyst | | | 0.23 | |
| in all | | | 5.45 | |

A regression with a filter has 31 hops and under 1 MB in its conclusion, which took 1.1 s. Kings are spread evenly, and nothing on this path polls. Above eight partitions there is a second transfer, with five or six into each committee.

On real processes with seven members (`bench home --rows 200000`), planning took 0.03 to 0.06 s of a processor, and a median's first conclusion 0.15 to 0.2 s. So the calm path is near its limit, and the time went elsewhere.

## The masks

A median's take 9 MB from each of the crew. A stock was used only if *every* member at the roll call offered it. So one that had restarted, or was late once, had all make them on the spot, after the totals had come.
Nobody knew that beforehand, since each saw only its own shelf. And each job's end cancelled whatever was being made for the stock.

| Change | Case | Without | With |
| --- | --- | --- | --- |
| A roll is called as the round begins. If too few have the stock, masks are made while the partitions sum | 7 seats, two restart before each median of three rounds | 4.3 to 4.9 | 3.8 to 4.0 |
| A round that is likely to be the last spares those who lack the stock, up to half of those beyond a quorum | 7 seats, one restarts before each median from the summary; 1.9 in calm | 2.3 to 2.5 | 1.8 to 1.9, and one of 14 took 2.5 |
| Members leave the posting of the answer only to those whose signatures they have | the same | 8 of 14 took 2.4 | as above |
| An attempt for the stock is seen through, for up to a minute | 7 seats on 2 Mbit/s, and a small job each 0.7 s | two of three shelves stay empty for 40 s; the tries slow jobs to 10.6 | full in 5 s; 3.6 |

Three smaller changes have no figure of their own. A member answers the conclusion's roll call only once it has the masks that are being made: one that was a hop later than the rest used to answer without them.
Stock that arrives while a round makes its own masks is kept for the next job. A regression's small shelf is filled first, and not after a median's three.

Together, with 512 cities, one run each:

| | Before | After |
| --- | --- | --- |
| 22 seats, a full stock | 5.39 | 5.41 |
| one member has restarted | 8.8 | 5.4 |
| seven have | 11.0 | 7.3 |
| 10 seats, a median and three small jobs by turns, a second apart | 6.0, 6.4, 6.0 | 6.0, 4.6, 5.9 |

**It costs** an attempt of one step in each round that takes masks, off the path. Liars gain nothing: they could always deny the stock, and only a member's first attempt at a conclusion leaves anybody out.

## The thin partition

We gave a committee of 22 five dead members, an upload each 2.3 s, and four members who pause for 1 to 3 s (`world --scenario everyday --seed 7`). Jobs of 1.1 s took up to 15, **with no handoff at all.** With one, the worst of nine took 8.4.
So it was last for being thin, and not for moving. In the traces of two slow jobs:

- **5 to 8 s:** under 15 members held *all* the newest batches, though 15 held each. Top-ups came from one leader at a time, 3.5 s apart.
- **Up to 3 s at a time:** a pause was borne, in a transfer or a conclusion.
- **2 s:** the senders had their total, and went unheard. A caller repeats itself only every 1 to 4 s, and a member whose sharings had changed waited for that too.

| Change | A staged case: without; with | Ten seats, 108 jobs, without it: mean; p90 |
| --- | --- | --- |
| A member answers a chunk's callers again after each top-up, and goes for the chunks that it had no rows of | from the top-up to the answer: 1.2 to 1.7; 1.2 | 2.95; 6.0 |
| A sender that is dealt a chunk's sums late says so | the same: 1.5 to 2.6; 1.2 | 2.97; 6.0 |
| A member that lacks a chunk's batches, by the log, has no turn at it | 2 jobs of 14 took 3.2; none over 1.13 | 3.09; 6.1 |
| those three | | 3.38; 7.8 |
| A sender answers the first t+1 in turn unasked. It cannot know whom the receivers have passed over | ten partitions, each with a slow member: 1.9 to 2.2; 1.3 to 1.5 | 2.87; 5.9 |
| with all of them | | **2.57; 5.3** |

Such runs are chaotic: among 13, 36 jobs showed next to no gain, 2.65 for 2.73, and the worst was slower. So trust the staged cases more.
With the same release's changes for slow members and lines, 27 jobs among 22 took 2.1 s at the median and 8.5 at worst.

## The log

| Change | Without | With |
| --- | --- | --- |
| A branch says that it has summed once the partitions below have said so, and not once it has their totals | ten partitions: 1.38; with blocks 1 to 2 s late, 5.84 on average | 1.33; 5.66 |
| The client takes the outcome from the block that it has applied, and asks no node for the record | 1.09 to 1.14 | 1.03 to 1.13 |

The first hides as much of the log's time as the lower transfer takes, which is 0.4 s or more for a median by city. A job can no longer be cancelled from that much sooner, and still only once 2t+1 of every partition have summed.

## What failed, and what we guessed wrong

- **Sparing members in every round.** One that is left out of a conclusion lacks its ranks. The next round's roll call waits for it, and it has the conclusion done again. A median of three rounds took 4.3 to 7.3 s so, and 3.8 to 4.2 with new masks.
- **The roll call for masks bore no pause at first,** so one pause cost it a second attempt. A test that counts attempts found that.
- **A coordinator that lacked the stock** had all make the masks on the spot. We thought that too rare to mend, until one draw had it in four jobs of seven. It now passes its turn, which costs 0.1 s: 21 medians took 1.8 to 2.0 s.
- **Members went on to the next occasion as soon as an attempt had failed.** Its coordinator knows that first, so the others waited in it alone. They now stay for a retry. On 2 Mbit/s the stock was full after 5 to 13 s in six runs. Without that it took 5, 7, 25 and 25 s, and once over 28.
- **Bearing no pause in a transfer** ([the patch](the-homes-wait.patch)). One staged case went from 4.5 s to 2.9, and two did not change. The 108 jobs had 2.76 without it, which is within their noise. It was in the last column's runs, and is not kept.
- We expected planning, or a king's link, to show in the home's time. Neither did.

Weighed, and not built:

| Option | Why not |
| --- | --- |
| Cutting the newest batches into chunks by their holders, so that no job waits for a top-up | All must cut alike, and the holders change every few seconds. Each further chunk of a median costs about 1 MB a member |
| A regression's carrying beside its test of drivers | about 12 steps or 0.4 s, calculated, but the gadgets that split would have to be rewritten in layers |
| All members post the answer at once | 22 copies with different signatures, in one block on the leader's line |
| Asking the log's leave as the round begins | a job that waits for a rescue could then not be cancelled |

## What still stands in the way

- **The calm path is about 6.5 s at full size, before any processor time:** the first table, and a second, fuller transfer. The target of 6 needs fewer steps or bytes in the conclusion, which is arithmetic.
- **Top-ups.** A thin partition's job still waits until 2t+1 hold every new batch. The worst of the 27 took eight times its calm wait.
- **Medians that follow each other at one home** still make their masks beside the sums, which added 1.2 to 2 s. With 32 partitions a home has 31 jobs' time to restock.
- A job's earlier rounds use masks only if all have them. The chunks' masks on disk are still made only between jobs.
- None of this has been timed on real processes, or at full size.
