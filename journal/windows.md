# Windows of time

## The problem

A median for one platform between two dates took 10 products a row, or 12 over the new year of 2026, where both digits of the year change. Four are the median's own. On home links a product a row is 3.3 s.
The filter was a decision diagram, with a gate for each digit that an end cuts through, and one more for the platform.

## What was built

A gate is any sum of products. So two bits that are such sums need no gates of their own: their sum s is one gate, and s(s − 1)/2, their AND, is again a sum of products and goes into the next gate for nothing.

- With one end, a gate then serves two digits, and a further condition is one more leading digit.
- With two ends, a trip is near one at most. Once a digit has told which, both ends share a gate for each later digit.
- If no month comes twice, the month tells which end is near, and which year it has to be.

| Products a row for the filter, by the planner's count | Before | Now |
| --- | --- | --- |
| since a date | 4 | 3 |
| the same, on one platform | 5 | 3 |
| one platform, between two dates of one year | 6 | 4 |
| the same, over the new year of 2026 | 8 | 4 |

With `rehearse --rows 300000 --cities 512 --committee 7`, the chunks of a median over that new year went from 412 MB to 294, with the same answer. Proofs became two steps shorter between those runs, which is about 1% of that.

A prototype took whole days only, and five gates over that new year. Times to the second need no case of their own, since a digit after which an end is all zeros leaves nothing tied.

## Tried on paper

Three gates for a platform and two dates. I gave the day's comparison four values and looked for a quadratic of those, the year and the platform that takes only two values on the trips that fail. The best took four, which is two more gates, and so four in all again.

## What it costs

Filters that have one window and differ in another condition no longer share all of its gates. Each further one takes two or three, where it took one.
