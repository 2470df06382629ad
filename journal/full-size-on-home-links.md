# Full size, on home links

## The question

**What does a job wait for when it waits for the slowest of 32 partitions, each with 22 members behind a home link, while uploads, departures
and repairs go on?** And when 100 nodes vanish, how long do repairs take if links bound them?

One machine of 32 cores holds one such committee, with a core for each member. It shows the typical partition, and nothing of the tail, the tree, a council
of 31 under the whole intake, or a storm in which nearly every committee moves at once. [The last run at full size](full-size.md) had committees of 13, no caps on links,
and none of the summaries, running figures or throttles that the waits now rest on.

The smallest cluster that answers it has all 800 nodes and all 40 million trips: [a rehearsal with smaller partitions misled us before](separate-machines.md).
One partition of the full size, on a few machines, will say how many cores a node needs for the processor not to be the limit.
