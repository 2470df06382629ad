# A hostile review of jobs

Somebody who wrote none of it attacked the kept columns, the factor by run, the stock, and the node's jobs around them, as t
liars with restarts, re-sharings and racing conductors. No way was found to a wrong outcome, a leak or an honest member's being
named. Four ways were found to stall a job for good.

## The stalls

All start from *thin* sharings. A lying conductor runs a task twice, each time with t+1 honest members, so that every honest
member has a result and no 2t+1 of them have the same. Later the liars fall silent. [The remedy](running-jobs.md) was to run
the task again under an honest conductor, who "takes everybody who answers". But it takes only those who hold its inputs.

| The liars | Now |
| --- | --- |
| claim thin kept columns and play along, so that a chunk's result is thin however often it is made | kept columns are used only if they leave nobody out; else the chunk is worked out from the start |
| do the same with the totals behind a conclusion; no attempt fails, so nobody doubts them or has them made again | a result that is wanted again counts against its inputs, if some lacked them |
| claim an input that a laggard lacks, which then passes its turn for ever to members who have finished | so does passing the turn |
| answer each wish for another result with a thin one, before the member has sent its own plan | a member makes do with each other conductor's result once |

Only the first came with the kept columns. Each has a test in the simulator that is [red without its fix](attacks.md). They
hold one task each: no test mounts the whole chain on real nodes.

The first fix has a price. One member that lacks the kept columns, or says so, makes that chunk's round start from the stored
digits. An honest one that was left out used to cause that anyway, in an attempt of its own.

## What held

- **A lot opens once.** The argument is in [the protocol](../docs/design/protocol.md#stock). It needs n = 3t+1, which every task checks.
- **The factor by run** keeps a challenge for each row, so its proof is the old one with the terms regrouped.
- **Each chunk counts once.** A result is looked up by name in the slot of its own job, round and chunk, and a sender abstains
  unless there is exactly one for each chunk. A name is the hash of a transcript that starts from the task.
- **One progress a round.** A partition files results by the round's number alone. That is safe because an order has t+1
  signatures, what the home opens is a function of the version, and the log never admits one job twice.
- **The recap equals the kept chain.** An earlier round reads only digits that were open by then, and a floor never leaves its
  tier. A new test has three quantiles, several lanes and both tiers, and loses the columns always, in turn, and never. Its
  first version passed with a round missing from the recap, since the upper tier's high digits were all zero. It now fails.
- **Handoffs.** A role, a task and a shelf are each tied to a committee with its epoch keys, which are fresh at each draw. So
  nothing that one committee kept or stocked reaches the next. A total from a partition's old committee and one from its new
  are sharings of the same number, and may share a slot. This was checked by reading.

## Still open

- A lying conductor may start attempts without end. Those that succeed are now [rationed](../docs/design/protocol.md), and push only
  its own results out of a slot. Those that fail are not: each costs a member one step, and the liar a round trip.
- A remake goes back one task at a time, behind pauses that double. From deep in a job it may take many minutes (an estimate).
- A job starts afresh under a new home. One that needs longer than the home's tenure never ends. Since
  [mended](batons.md).
- Chunks are sized for quantiles in the usual range. Other tiers' rounds may take more memory than the budget.

## The benchmark's check of a regression

It demanded a coefficient for every service, failed, and was changed. The check was wrong, not the system: one platform alone
carries parcels, so without it no trip has that level, and a level that is not present has no term. The replacement is as
strict. It decides from the trips in the clear whether a level is present, demands a coefficient if so and none if not, and
still checks every normal equation exactly. Were the reference level ever absent it would fail wrongly, not pass wrongly; three
platforms offer that one.
