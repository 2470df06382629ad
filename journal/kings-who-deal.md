# Kings who deal again

**The problem.** A product [through kings](kings.md) sent 20 elements while the researcher waited, and 14 more to refill a stock that was
made only while no job ran. So a burst of jobs had no stock. A handoff sent 45 elements for each one stored, and after a storm repairs
took over half an hour.

## Options

Elements sent at n = 13, calculated.

| Option | A product | A transfer | Why not, or why |
| --- | --- | --- | --- |
| dealing (kept, for under 4,096 elements and after a failed rescue) | 72 | 45 | one step |
| kings who state x + r, with r from stock and pairwise masks | 20 + 14 | | what we had; in a transfer its inquest would publish the data |
| ATLAS as published: 2t deal masks, and all 2t+1 are kings | 16 + 7 | | a step or a stock for the masks, a second inquest for transfers, and a type of mask that must never be used otherwise |
| followers as maskers, and all the crew as kings | 19.6 | | every member would have to answer |
| **each sender packs its points for t+1 kings and t maskers** | 22.4 | 19.4 | chosen |

We had meant to build the third for products and the last for transfers. But a product is a transfer whose senders are the crew, and
whose points have degree 2t. Seen so, the last is only packed secret sharing, summed and dealt again. One function now serves products,
transfers and rescues, with one inquest. It needs nothing beforehand, so the stock of random sharings went, with its files, its
forecast and its reservations, and so did the pairwise masks.

It is also easier to argue. A sender's pieces are hidden by its own seeds, so nothing rests on the others' masks cancelling.

**The inquest needs no special weights.** We expected to need fingerprints that weigh each slice alike. But unpacking is linear, so any
linear function of the result splits into one for each piece, and a product's own fold will do. A transfer's senders leave before an
inquest could begin, so they account for their pieces at once, for 18 elements each.

**A rescue names nobody,** since its senders are too few to tell who is wrong. So kings get one try, and then all survivors deal. At
first the choice went by the attempt's number. But a leader starts a new task after a failure, so one lying king would have had the first
attempt for ever. Now the leader says in the errand which way it goes.

## What it costs elsewhere

- **A random bit sends 44 elements, where it sent 34.** Its square is public, so the crew state their sums, and maskers have to speak too.
  The median driver is mostly random bits, and has gained little.
- With a full stock the old way sent 20 elements during the wait, and this sends 22.4.
- Kings receive twice what maskers do. Roles go round with the task.

## What went wrong

Both were found by [a second reader](review-of-kings.md), and neither by the simulator, which runs no node. The crew's parcels were put
in pouches that a node opened only from senders, so each waited for a timeout and a witness. And a rescue's senders stayed on into the
seal's test, and panicked.

The figures are in [where a job's time goes](job-time.md).
