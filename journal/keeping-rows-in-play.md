# Keeping the rows in play between rounds

**The problem.** A median's p95 is set by its filters. Each of its four rounds worked the filter out again, and matched every
digit opened so far. On 30 nodes with 100,000 trips, a median from a given date sent 30,100 bytes a trip against 9,400 for a
plain one. The proof was the other cost: the gate that matches digits has a term for each value of each digit, up to 30, and
each term put a whole column into the proof.

## Options

| Option | For | Against |
| --- | --- | --- |
| recompute everything (the first design, commit bb9df71) | no state; any round can be served at any time | the filter is paid four times |
| keep the columns, and redo the job if they are lost | simple | a restart or a handoff costs the whole job, on the path that is already slowest |
| **keep them, and recompute one chunk's chain inside one attempt if they are lost** | no new way to fail | chunks must be cut alike in all rounds, so the costliest round sizes them all |
| pack several counts of a logbook into one element | fewer outputs a logbook | the home needs a second mask to read one back; not built |

The fallback needs no history of what was opened. An earlier round reads only the digits that were open by then, so the
present progress rebuilds its circuit.

**A factor by run.** The digit that a row should have depends only on its logbook. So the proof can sum each logbook's rows
under their challenges first, and that term is as long as the logbooks are many: a twentieth of the rows.

## Products a row, by `--explain`, with 512 cities

| Question | Before | After |
| --- | --- | --- |
| median by city | 6 | 5 |
| the same, on one platform | 8 | 6 |
| the same, from March to August | 24 | 10 |
| the same, from 2023-03-14 to 2024-09-23 | 52 | 17 |
| the same, with `duration_s >= 300` | 68 | 21 |
| median duration by city | 43 | 33 |
| median by hour | 94 | 93 |
| median by city and platform | 36 | 44 |

The last got worse on paper. The count now assumes digits of every value where it assumed two, so that lanes share fewer
gates; we did not separate that from the change itself. The one-hots of calendar keys are still recomputed in each round.

[Earlier runs](earlier-runs.md) have the measured waits. The cost elsewhere is memory: 8 bytes a row for each
quantile and round, until the job ends.

## What we guessed wrong

- That the bytes were the wait. On one machine they are not: dealing a median's products is about a tenth of its CPU, by the
  core's own figures. So products through a king, which the design expects most from, were left for later. They are still what
  the target of 4,000 bytes needs, and what slow links will need.
- That a conductor could use the kept columns whenever 2t+1 members held them. Liars can then keep a chunk's result with too
  few honest members for ever; see [the review](review-of-jobs.md).
