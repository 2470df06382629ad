# Overlapping cells, and the audit

## The problem

Editions keep two answers from differing by a trip. The guarantee then said that no other cell of an edition can cancel an approved cell, "since it has one approved job".
That forgot that one job's own cells can overlap. Each of these ordinary questions read a trip on a real network with the default rules (bc11aa1), after two groups had approved it.
They are in `checks/prying/overlaps.py`.

| Question | The trip is the only one | It gave |
| --- | --- | --- |
| `sum(x), sum(x) FILTER (WHERE platform = 'uber')` by city | on Lyft in its city | its amounts |
| the same two sums under a subquery | on Lyft | its amounts |
| `pay ~ city + platform + service` | with its three levels, though each pair had ten drivers | its pay |
| `pay ~ platform \| city` | on Lyft in its city | its pay, less a published mean |
| `pay ~ I(year(started_at) - 2023)` | of 2023 | its pay |
| `pay ~ surge_pct + city` | with a surge | its pay |
| a regression on city, platform and the calendar | in its city | its levels, in the refusal |

## What was built

Chin and Özsoyoğlu's audit, on public data. All that a plan tells trips apart by cuts them into atoms. The home opens which atoms have ten drivers, and Gaussian elimination then withholds any figure that would
complete a combination with no such atom. A regression is a single figure whose cells are its atoms, so it needs no elimination, only a round to find them.
The figures, keys, grid and elimination know nothing of which question a figure came from, so that several questions could share them.

The first design was tried in a model, on 31,000 small random histories and a threshold of three: a quarter leaked without the audit, 5% without a key for the surge, and none with everything.
`lab/tests/jobs/overlaps.rs` searches the real planner and engine instead, by ranks over single trips. Of 150 random pools and tables, **82 leaked without the audit and none with it,** and it showed 468 of the 770 figures.
Quantiles are audited too, because percentiles of two cells of 61 trips that shared one had singled it out 69% of the time.

## Where it departs from the first design

These faults were reasoned out, and the first design was never built.

| First design | What was wrong with it | Now |
| --- | --- | --- |
| each condition is a key | `FILTER (WHERE platform = 'uber')` beside `GROUP BY platform` makes atoms that cannot have trips. They look thin, and withhold harmless figures | one key for each thing that is compared |
| atoms are the whole product | a condition on one city split every city | combinations that no figure tells apart are one atom. Power sums add, so that is free |
| "is NULL" is a key | no `WHERE` could rule it out, and a driver's total time "might" be zero, which withheld `avg(rate)` beside `count(*)` | NULL is put in terms of its cause, such as a divisor of zero |
| both sides of "has a wait" must be fat | next to nobody waits zero seconds, so `stddev(wait_s)` was never shown, nor a clipped average | the side on which an amount is constant passes if the other is fat: a polynomial that is zero where the amount varies is zero there too. The surge and the bonus, which often have two values, keep both sides |
| a figure needs a fat atom | six drivers on each of two platforms lost their city's plain total once a `FILTER` stood beside it | a group with no fat atom has a test of its own, and then shows its totals only |
| nothing on subqueries or quotients | the first hole works under a subquery, and `duration_s // 3600` is a factor by another name | a subquery counts its new trips in each inner atom, and quotients are keys |
| a figure is one aggregate | a withheld `stddev(bonus_cents)` still put the sum of the bonuses in the log | a variance's sums share its keys |

`--thin drop` had to be part of the question: asking again with a list of cells takes a new edition, whose fat atoms are others, so it need never end. A new kind of `Question` would have touched the log, the pages and
Python. Text after the formula, `, thin = drop`, touches none, and reviewers see it. Audited outputs are new variants, and only running a question builds its grid, so old answers are read with no knowledge of the rules.

## Wrong guesses

A second reader attacked the first working form, on paper, and was right five times.

- I took `hourly_pay` for an amount of its own. Spelt out beside it, it cancels, and leaves the one clipped or tipped trip.
- I took only a product for a product. `1000 * tip_cents // base_pay_cents`, beside the sum of tips, gave the only tipped trip's base pay.
- I took every trip to have a distance. A key for that costs a mask a trip and half the grid, in nearly every regression. So there a driver's power sums are weighted by the distance instead, for one product.
- I cut a narrow quotient only at its least. `WHERE duration_s >= 3600` moves the least.
- A square beside a surge of three values reads the trip with the third. So do a condition on the surge beside it, and a logarithm. A key with all 924 values would leave no room for cities, so a reviewed regression may have the surge or the bonus in one form only. A table of products can still do it, and arithmetic can imitate any condition. Reviewers must still judge what is summed.
- The first check of forms excused every condition beside a logarithm, and did not look inside `CASE`. A third reader read a trip by each. Both are now refused, and with them a surge that is only clipped.

I had also hoped to delete the older tests of cells, and the secret levels of `| city`. Standard questions and networks without reviewers still use both.

## What it costs

512 cities, committees of four. Bytes are the simulator's on 100,000 synthetic trips. With no audit the engine is bc11aa1's. CPU is that of four real nodes on 300,000 trips, on a busy machine,
the median of three runs but for the last audited one. bc11aa1 is a release build and the other two are test builds, which take twice as long, so compare those with each other. Regressions drop thin cells. These were taken before the wrong guesses were mended.

| Question | Combinations | MB, no audit | audited | CPU s, bc11aa1 | no audit | audited | Shown, no audit | audited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the median by city, which is standard | none | 37.7 | 37.7 | 7.1 | 16.2 | 13.9 | 262 | 262 |
| a count and an average by city | 512 | 4.3 | 4.3 | 1.7 | 3.6 | 3.8 | 524 | 524 |
| a sum and its `FILTER` by city | 1,024 | 9.9 | 16.2 | 2.4 | 6.4 | 6.0 | 404 | 396 |
| the same by month too | 12,288 | 156 | 236 | 16.6 | 57 | 63 | 492 | 482 |
| a count and five conditions by city | 12,288 | 107 | 585 | 13.4 | 26 | 105 | 1,097 | 656 |
| `pay ~ distance + duration \| city` | 512 | 83 | 23 | 7.0 | 9.9 | 6.8 | all trips | 90% |
| `pay ~ distance + surge + month \| city` | 12,288 | 443 | 1,979 | 21.5 | 51 | 261 | all trips | 56% |

A combination costs what a cell does: 19 power sums in every chunk, and some 200 products at the home. The last row also compares the surge in both passes, at a mask a trip each time.
Keeping that bit between the passes would save one. It was left, since such a job waits for two signatures and an edition anyway.

## Set aside

| Option | Why not |
| --- | --- |
| no elimination, and only the fat atoms' trips in every figure | simpler, but on a fine grid it moved the typical city's median by about a dollar, in simulation |
| taking empty atoms as harmless in tables | it would show far more, such as `avg(fare)` beside `count(*)` where all fares are known. But what is withheld would then name the thin atoms, which is the refusal's hole again |
| one bit for a whole table, as a regression has | safe enough, but one stray trip among 512 cities would decide every city's figures |
| an audit for each amount | `sum(x + y)` ties them together, and so does any identity between two spellings |
| auditing only the margins that a regression opens | it would keep more trips, but robust errors open far more, and leaving trips out needs the atoms anyway |
| keys for plain sums of tips and bonuses | every city without bonuses would lose its total pay. What is summed stays the reviewers' to judge |
