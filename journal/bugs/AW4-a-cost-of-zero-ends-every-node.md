# AW4. A first cost of 0 ends every node, and a large one is refused or stored wrongly

**Status:** fixed

**Found by.** A test of jobs' answers on real nodes. The large costs were a lead from a test of derived data, and were followed up by planning the net rate for 21 costs from 0 to 2^32 - 1.

**How it showed.**

| First cost | What happened |
| --- | --- |
| 0 | every member panicked as it began a summary with totals, or the net figures, and again at each start |
| from about 10,000 | the documented spelling of the median driver was refused as too wide, though `18 * ... // (5 * ...)` was answered |
| 64,000,000 | the figures' circuit did not fit the field, and nothing looked. A narrower spelling of the question was admitted, and would read those figures. No wrong answer was seen: it would take a driver near the most rows |

The lead had guessed at a panic from about a million on. There was none: the figures fit up to 16,000,000 at least, and beyond that they failed in silence.

**Cause.** The span of a quotient's digits starts at 1 if its dividend can be negative. Stored net figures assume that, and with no cost it cannot be. A division kept both sides' constant factors, so 3600 over 1000 needed eight bits more than 18 over 5.
And the deriver ran in the task that keeps a seat, whose panic ends the node.

**Fix.**

- The net rate's span starts at 1 whatever the cost, in the figures and in any job that ranks it. So nothing stored changes its meaning, and with a cost of 0 the rate online is served as the net one.
- A division cancels the factor that its sides share.
- Above a cost of 2^24 the net rate has no figures and no totals, and no job reads any that earlier rules stored. A job divides, or is refused as too wide if its own spelling does not fit.
- A member that panics at a derived batch, or whose worker dies there, passes over that batch for as long as it holds the seat, and goes on to the next. A panic in choosing, confirming or spreading ends only that loop of that seat.

Refusing such charters was no option, since networks have been founded with them.

**Test.** The three of `jobs::shortcuts`, and `network::poison::a_panic_in_the_making_of_a_derived_batch_costs_the_node_that_batch_once_and_no_other`.

**Cost.** With a cost of 0, a quantile of exactly 0 begins again with whole quotients, as it does with any other cost.
