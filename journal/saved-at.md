# `saved_at`

With a year of trips, most rows are packed and slow to read, and a job that read them all would take more than a day's budget. A filter on `started_at` skips nothing, since that is secret.
The day on which a batch was saved is public, so a bound on that can skip whole batches.

| Where a batch's day comes from | Verdict |
| --- | --- |
| the time in its record | The first plan. But a record that is lost everywhere is made again from the shares' files, which have its position and no time. Its trips would silently change days. The log would need counts by day besides, to charge a job |
| the state, which keeps the first position and the size of each day | Chosen. One table gives both the meaning and the charge, and takes 10 kB a year |

At first the table's days never ran backwards. A tester put the council's clocks 40 days ahead for one upload, and every trip after it got that date. Now it is a list of runs, and only that upload had it, until the correction below.

Rules 1 kept no such table, so all that they saved has the day of the upgrade.

The log cannot plan a question, and a request's fields are frozen. So the first day is a new kind of `Declaration`, which the home checks as it does the class. An upper bound is obeyed, and earns no rebate: with editions
a window that stops short of the present has no new drivers anyway. The table is of the whole network. One for each partition would size a job exactly, for 32 times the bytes, so the widest is taken as twice the average.

The bounds are taken out of the `WHERE` before it is bound, so no later pass knows the column. A question with none is bound just as before, which keeps old exhibits' plans.

## Correcting a day

| Rule | Verdict |
| --- | --- |
| Members sign no batch while the log's date is far from their own | A fault in time service strikes them alike, as the tester's did. And saving would stop |
| When the date goes back, later days become today | Clocks that fall 40 days behind would misdate 40 days of trips, in place of one upload |
| A run that is out of order gets its neighbours' day | With an error of one day, nothing says which run is out of order |
| Note each jump of ten minutes between blocks, and pair a jump with the one that it undoes | Chosen. It takes 24 bytes for each jump or long outage |

What was saved between such a pair is moved by as many days as the second jump, and kept between the dates on either side. That is exact if the true date did not change meanwhile, or if the clocks were out by one whole number of days throughout. [C33](bugs/C33-midnight-under-wrong-clocks.md) later added parts of days. The first days are kept, and the pairs are worked out from the latest jump backwards,
so a correction that was itself made by wrong clocks goes when they are put right. A version sees only the jumps before it. Otherwise members of one job could read different batches, and one version would have two answers.

**What is left (C29).** While clocks are still wrong, the log has nothing truer to go by. And a step back to a date that the log has lived through, or to before its founding, is the same in every block whether clocks went wrong or were put right.
Nothing in the log can tell those apart, so it changes no day. `rules/dating.rs` has the tests, and an expected failure for that.
