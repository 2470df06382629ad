# A budget for planning

**The problem.** `sum(nullif(nullif(...1..., 7), 7))`, 44 deep, is 600 bytes and was still being planned after ten seconds. So was a
nested `CASE x WHEN`. Anybody can have a node plan a question, through `/v1/testimony`. There were limits on depth, on an expression's
parts and on a circuit's gates, but each was checked after the work that it was meant to bound.

| Option | Against it |
| --- | --- |
| more limits, one for each way to blow up | the two that were found were not the last: 3,000 values in one `IN` took 3.6 s, and the parser backtracks |
| a deadline | nodes would disagree about what is refused; and a thread cannot be stopped from outside |
| a counter that is passed down, with a `Result` from every function | derived `Clone` and `PartialEq` do most of the work, and can take neither |
| **a thread's counter, charged where expressions, filters and wires are copied, compared or walked; running out unwinds** | chosen. It needs `panic = "unwind"`, which the build checks |

The parser pays through its dialect, which it consults at every expression and type that it tries. A hash map compares keys by
chance, so the maps of expressions charge one walk of the key and count nothing else: a question takes the same steps everywhere.

A plan has 2^24 steps, and its circuits, for all rounds, 2^26. A stranger who asks a node to finish an answer gets 2^27.

**What I guessed wrong.** With 2^24 for both, two honest questions were refused: a list of 256 cities, since each comparison listed
all 512 anew, and a histogram of 1,000 bins. The first is now cheap. A test holds the largest questions of a study within the budget.

**Fuzzing.** Under libFuzzer, with the planner and the engine instrumented, 58,950 questions in 3 × 300 s gave no panic, none that took a second, and
225 MB at most for the whole process.

**Not metered.** The exact solution of a regression, at its home and at the analyst's own machine. Only an admitted job brings that
about, and the number of columns bounds it.
