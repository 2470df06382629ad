# Long drivers

**The problem.** A job that sums by driver took each driver in one attempt, and was refused if anybody had too many rows. That was 262,144
for a light job, and about 64,000 with a mask on each trip, as clustered errors have. Intake allowed 2^20. So one enrolled driver could deny
every such job for good, and a long honest career could deny the costly ones.

| Option | Against it |
| --- | --- |
| leave such drivers out, or count their first rows | the answer is no longer that of the version |
| only lower the intake's limit | the costliest jobs take a few hundred rows at once |
| one long attempt, a slice at a time | an attempt keeps its steps for latecomers: some 2 kB a row with one mask, so 500 MB (calculated) |
| send subtotals to the home | it does not know how many long drivers there are, and a round's sums have one length |
| a chain of chunks, each taking the last one's sums | one at a time, and a member that misses one misses all the rest |
| **pieces, and a closing chunk that takes them all as inputs** | chosen; a new committee sums an unfinished driver's pieces again |

A piece is an ordinary chunk to the transfer, and leaves its subtotals beside its sums. By city, a driver with more logbooks than there are
cities has them sorted by city in each piece, so that the closing chunk stays small.

The intake's limit and the planner's bound were two constants, and are now one, 2^18. Raising the bound instead would have cost every sum by
driver two of its 61 bits, and refused `sum(hourly_pay) * 3600 // count(*)`. At 5,000 trips a year the limit is some forty years.

**What is left.**

- One driver's pieces must be summed within one committee's tenure, since a baton has no subtotals.
- Liars who hold a piece with only t+1 honest members might keep the closing chunk from the rest. The conductor takes the result that most hold,
  which may tie. No test mounts that.
- What is done to one driver's sums is not cut up. A driver with a logbook in each of 512 cities, under a subquery by city and month, is
  200,000 rows in one attempt, which a node has not the memory for.
