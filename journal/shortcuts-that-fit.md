# Taking a shortcut only where it fits

**The problem.** [AW1](bugs/AW1-filter-skips-the-ten-drivers.md), [AW2](bugs/AW2-unused-sum-stalls-the-median-driver.md) and [AW4](bugs/AW4-a-cost-of-zero-ends-every-node.md) each came from a shortcut that looked at the parts of a question or a charter that its author had thought of.
Each had tests that compared it with a scan, on questions that the same author had chosen.

## How a shortcut knows that it fits

| Option | For | Against |
| --- | --- | --- |
| Add the guard to the summary's tests | one line | small cities were missed in the same function, and the next clause would be |
| Take the plan apart with no `..` | a new field stops the build | it proves that a clause was named, and not that it was understood |
| Run the round's own circuit on what the shortcut has | it knows of no clause, so it can miss none | only for sums that are simple functions of the wires |

**Chosen:** the third where it can be had, and the second elsewhere. The summary's moments already worked the third way, on polynomials, and no bug was found in them. Its tests for enough drivers now do, on a value for each city. That deleted the two functions that went by clauses.
A quantile's counts, drivers' totals and running figures go by `Table::clauses`. `Table` has private fields, so the engine cannot take it apart itself. `Clauses` does that once, and says which fields only show an answer.

A guess, derived columns and stored products were read, and not changed. A guess only adds tallies to the same round, and the other two are looked up by expression, inside the scan's circuit.

## The seeded tests

One test could not do it. `jobs::shortcuts` runs the engine alone, at about 6 s a charter, and compares every sum of every round with a scan's. It has no log, and does not cut chunks as a node does, so it cannot see AW2 or AV1.
The simulator's `shortcuts` scenario runs whole nodes through returns, withdrawals, lost batches, packing and retirement, at 15 to 55 s a seed. It compares answers, withheld cells too, with the same worked out in the clear. Its test also demands that no job waits out its three minutes.

Each fix was taken out by itself, in a build with a switch for each:

| Without the fix of | `jobs::shortcuts` | the scenario |
| --- | --- | --- |
| AW1 | seed 5: other totals than a scan | seeds 0, 3 and 4: a median of 0 for a city that the `FILTER` leaves out |
| AW2 | | seeds 2, 4 and 8: a job takes three minutes |
| AW4 | seed 0: the panic | seed 6: the panic |
| AV1 | | seed 6: 14 drivers in a city that has 10 |

With the fixes, the first passed 104 seeds of 16 questions, and the scenario 24 seeds, ten of them in its first form. Neither found anything more. CI runs 8 seeds and 4.

**Wrong guesses.**

- The scenario's first two forms did not find AV1. In the first, the figures were made before the retirement, and those are right after the boundary has moved back. In the second the table was lost 15 s after the question, and the committee was still busy with its summary.
- We expected wrong totals from figures that do not fit the field, at costs of 64 million and more. Sixteen seeds without that fix gave none, since no made-up driver comes near the bound. So that has a plain test, that no such figures are read.

## Cost

In the simulator, with a committee of four on home lines, seed 0:

| | Before | After |
| --- | --- | --- |
| quartiles by city from a summary of 2,048 trips | 4.04 s, 2.7 MB | 4.04 s, 2.7 MB |
| the median driver over 1,024 trips, dividing | 6.84 s, 12.6 MB | 6.89 s, 12.7 MB |
| the same from figures | 3.44 s, 1.1 MB | 3.44 s, 1.1 MB |

The simulator does not count processor time, and real nodes were not timed.
