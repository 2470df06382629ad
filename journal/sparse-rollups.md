# Pay by driver and week

Figures are measured (m) or calculated (c).

## The problem

A subquery by driver and week had a row for each driver and each week, since nobody may learn which weeks a driver worked. Each row was divided, at some 500 products with its masks.
A year has 53 weeks, and a question with no bound on the date has 1,670. On 20,000 trips that took over a minute on loopback, and used up hours of the analyst's budget.

## The limit

A driver has no more weeks than trips, and half of all drivers have under 12. So without opening anything, the least is one division for each trip or each week, whichever are fewer.
Telling a trip's week takes a gate for each week besides.

| Option | Verdict |
| --- | --- |
| **A row for each trip. The first trip of each week gets that week's sums, found by comparing a driver's trips in pairs** | chosen for each driver for whom it makes fewer products. It is what a subquery by city does with logbooks, and the same code |
| An oblivious sort of each driver's trips | It would replace the pairs, at 1.5 products for each other trip of the driver's. Those pass the division's cost only at over 300 trips, where a year's 53 rows are cheaper anyway |
| Test the weeks first, and divide only in those that are published | It opens no more, and would suit long drivers too. But it takes another round, and the budget is charged before the test |
| A week as a year and a week of that year, which would spare most of the 1,670 gates | The tallies take one key as a side of a matrix product, so the other would be 32 lanes. Not built: a bound on the date does the same, and `--explain` asks for one |

Such a row's week is a secret, so its one-hot is kept for the later rounds with the digits. A trip that is not chosen is given the first week, since the circuits count on each row's having one.
Subqueries that are also by city keep the old way: their cells allow only 24 periods, so few drivers would gain.

## What it gains

A driver of up to 45 rows is taken by trip for a year's weeks, and one of up to 318 for all weeks.

| Median net pay by week | Products a row, by which it is charged | Trips | Products made, on four seats (m) |
| --- | --- | --- | --- |
| a year | 690 | 4,000 | 2.8 million |
| any date | 5,484 | 600 | 2.3 million |

With any date, 1,000 trips [had taken](ratios.md#what-a-node-keeps) 35 million.

A year's weeks of 20,000 trips took 6.0 s and 924 MB on loopback, where `5bdaa8b` took 11.9 s and 1,803 MB: one run each of `ledgerline-lab bench --only driver-week`, with four nodes on four cores, and the answers checked (m).
The question with no bound on the date was not timed again.

The charge is by the row now, at the dearer of the two ways, where it was by the logbook. A long driver costs what it did.
