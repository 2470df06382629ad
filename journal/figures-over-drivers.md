# Figures over drivers

## The problem

The audit wanted ten drivers in each atom. That protects sums over trips, which are linear in the atoms. But three kinds of figure multiply one of a driver's trips by another:
the meat of clustered errors, the sums of products within drivers, and a product or quotient of a subquery's totals. Such a sum rests on the drivers who are in *both* of two atoms, and nothing counted those.
A test of studies read one driver's trip from each, exactly, with one ordinary approved question ([ST1, ST9, ST10](bugs/ST1-ST9-ST10-one-driver-in-two-cells.md)).

## Every value that a job opens

"Ten" is the charter's threshold, and means new drivers unless it says otherwise. A revision and a sample are audited as a study is.

| Opened | By | A sum over | What protects it |
| --- | --- | --- | --- |
| whether a cell, an atom, an amount or a link has ten drivers | every test | | it is the threshold's own bit. An empty one looks thin |
| whether any trip lies in a thin atom; whether an amount is zero; whether anybody has an unjoined link | screening, amounts, links | | one bit, of a random sum, which names no cell. It is "What remains" 7 and 8 |
| which pairs of a platform and a service fall short | the sums test | | "What remains" 8 |
| counts, sums and sums of products of trips | tables, and a fit's first pass | trips | atoms and their elimination, over a whole study; a pass for each amount; the listed roundings |
| arithmetic on those in secret, and an outer `HAVING` | tables | cells | every aggregate in it must pass, opened or not |
| a quantile's digits, and whether it is far enough from an end | tables | | its atoms, apart from sums; four rows on either side. It is one row's value |
| the sums of products within an absorbed factor's thin levels | standard fits | levels | the sums test. An audited fit has no thin level |
| squared residuals times two columns | `--se hc1` | trips | the fit's atoms; and ten drivers with two surges, or all alike, and so for the bonus |
| each city's scores | `--se city` | trips | the city is a key, so each is a sum over atoms that passed |
| products of two scores | `--se cluster` | pairs of a driver's trips | **links**, over all the clustered fits that a study has published |
| the sums of the scores | `--se cluster` | trips | the fit's atoms |
| sums of products between drivers' means | `\| driver_id` | pairs of a driver's trips | **links**; and each number varies within ten drivers, old or new, or none |
| a second or third pass's words | robust errors | as the first | they are zero wherever the scores are |
| a weighted sum of a subquery's totals | tables | trips | atoms of the conditions on rows, times those on trips |
| the same under `CASE`, `FILTER`, `least`, or a key on totals | tables | trips | each condition on totals is a key, so "has both" is an atom |
| the subquery's `HAVING`, and `WHERE` over it | tables | | it narrows all figures alike, and the atoms are tested within it |
| a product, quotient, variance, covariance or correlation of totals | lone tables | pairs, or more | **kinds**: ten drivers who each have two trips of every kind that it reads, with each remainder of its counts |
| a quantile of totals | tables, and a study's subquery | | **kinds**: ten drivers with all that it reads |
| counts of a subquery's rows | tables | rows | atoms of the conditions on rows |
| `count(DISTINCT driver_id)`; the number of clusters or of driver effects | tables, fits | drivers | ten in each, and its trips' atoms. **Not** the overlap of two such counts |

## Regressions: links

Both kinds of fit publish a matrix, and any combination of its entries is a quadratic form. A driver adds to it by each two of its trips: the form of their two rows for clustered errors, and of the rows' difference with driver effects.
So trips are sorted into *kinds*, on which the columns are the same functions of the amounts, and a *link* is two kinds. The forms that are zero on every link with ten drivers must be zero on every link that anybody has.
Made-up amounts in the field stand for the real ones, so this is elimination in the clear, and only the tests are on shares.

| Option | Verdict |
| --- | --- |
| hide `cov` | the sums are in the log |
| ten drivers or none for each two levels of a factor | on paper: misses two factors that one driver parts, and an absorbed factor whose cities have different platforms. Both are tests now |
| ten or none for each two atoms | on paper: sound, but it refuses `\| city`, since some two cities always share a few drivers |
| leave out the drivers of thin links | a classical fit of the same study, less this one, would be just their trips |
| cluster those drivers by city too | another estimator under the same name |
| open only the standard errors | the bread would have to be applied on shares, in exact fractions, and two spellings of one fit give the rest back |
| the rank of a block Hankel matrix of the drivers' own products | exact, and needs no kinds. But it has ten rows for each sum, up to 8,200, to eliminate on shares |
| **elimination over links, with links in proportion tested together** | chosen |

Testing links together is what N18 lacked. Beside the weekday, Uber and Lyft on one day are a link of their own for each day, and each is thin. Once the single kinds are known, those seven are in proportion, so any form that is not zero on one is not zero on all, and ten drivers over all days will do. Power sums add, so the home makes such unions by itself.

A test with no part of the planner works out, for 60 fits on random pools, whether some combination is zero for all but one or two drivers. 26 had one, and all were refused. Of the other 34, two were refused.

Wrong guesses, and what they led to:

- *A kind with ten drivers needs no test with itself.* A study can ask the same fit with `hc1`, whose meat is the same-trip part. The difference rests on the drivers with two trips. So every clustered fit has the round, even with one kind.
- *Old drivers may count, as they did.* Sums within drivers subtract exactly between two approved fits, and leave the one newcomer who has both. Both trips must be new.
- *Each fit of a study can be tested alone.* `| city` on two cities, less the same on each, is the product of the driver who has both. A fit is tested beside those that have been published. Whether one was refused is a further bit of the study's tests, so that a revision can reword it.
- *A term such as `I(if(platform = 'lyft', duration_s, 0))` must be refused with one driver on both.* The test that said so was wrong. Uber's rows lie in the span of Lyft's, so no form parts them.

## Subqueries: kinds as marks

A figure over totals may be of any degree, so pairs do not do. But the audit already had a notion for "zero on the rich rows, so zero on the poor": the mark. A figure that is more than a weighted sum must pass with a mark for the rows that have two trips of every one of its kinds.
The kinds are those of all such figures of the table, since the variance of all trips less those of Uber's and Lyft's is their covariance.

- The first form had one mark, for two trips of every kind at once. It withheld a covariance where ten drivers had each made one trip on the other platform. That was taken for a fault, but it was right, and is the form now.
- The second wanted only one trip of each. Then `n * lyft_pay - uber * lyft_pay - lyft_pay` rests on those with two on Lyft, which in a narrow window is one driver.
- The third had a mark for one trip of every kind, and one for two trips of each kind in turn. Different drivers could pass each, so `(dashes - 1) * uber_pay` [gave a trip](bugs/PY1-covariance-gives-a-trip.md).
- Two of each kind in turn, beside one of all the others, was rejected on paper. `(uber - 1) * (lyft - 1)` is zero on all such rows, and is a test now.
- A lone rate needs no two trips, and `(n - 1) // seconds` looked like a way through that. A rule was written for it and taken out, since the listed roundings already refuse that quotient.
- At first a mark also cut the trips that add nothing to its figure, and the variance of Uber trips needed ten drivers who had other trips too.
- `covar_pop(n, coalesce(lyft_pay, 0))` has a cell of drivers with no Lyft trip, who can never have all its kinds. So a kind is not asked of rows that the figure sets apart for lacking it.
  I made that change for the share `coalesce(lyft_pay, 0) // pay`, and then found that the pass for amounts had always withheld that.

There is no "or none" here: a covariance of two platforms that nobody shares is withheld, as any empty cell is.

## What it costs

`ledgerline synth --rows 40000 --seed 7`, about 2,000 drivers in 32 cities, on four nodes, with `--thin drop`. Bytes are `--explain`'s count. For a fit whose kinds depend on which cities pass, that assumes a worse pattern than this pool has.
The times are one run each, of the release before and of a development build after, on a busy machine. They show only that none grew.

| `base_pay_cents ~` | Errors | MB before | After | Seconds | Now |
| --- | --- | --- | --- | --- | --- |
| `distance_m + duration_s` | cluster | 138 | 142 | 1.1, 0.7 | answered |
| the same `\| city` | cluster | 597 | 603 | 4.4, 3.5 | answered |
| `distance_m + factor(city)` | cluster | 1,055 | 1,154 | 5.6, 1.5 | **refused** |
| the same | hc1 | 472 | 472 | 4.4, 3.1 | answered |
| `distance_m`, in one city | cluster | 102 | 108 | 1.4, 1.0 | answered |
| two cities, before and after | cluster | 169 | 186 | 1.7, 0.4 | **refused** |
| `distance_m + service` | cluster | 178 | 190 | 1.8, 2.0 | answered |
| `distance_m + platform` | cluster | 233 | 249 | 2.1, 2.1 | answered |
| the same `\| city` | cluster | 731 | 1,285 | 6.4, 6.2 | answered |
| `distance_m + surge_pct + service \| city` | cluster | 820 | 1,907 | 8.7, 8.5 | answered |
| `platform + service` | cluster | 264 | 322 | 1.6, 1.5 | answered |
| `distance_m + duration_s \| driver_id` | classical | 204 | 207 | 2.4, 2.1 | answered |
| `distance_m + platform \| driver_id` | classical | 522 | 536 | 4.4, 4.4 | answered |
| `distance_m * service \| driver_id` | cluster | 1,499 | 1,510 | 18.3, 13.0 | answered |
| `service` and the weekday `\| driver_id` | classical | 856 | 910 | 11.8, 6.0 | answered |
| `distance_m + city \| driver_id` | classical | 2,341 | 2,329 | 2.5, 2.0 | refused, as before |

The next table, and the count after it, are of the third form of the marks. Its last two rows were asked again under the present form, and are still shown.

| Over drivers | MB before | After | Now |
| --- | --- | --- | --- |
| the average hourly pay | 43 | 43 | shown |
| two such rates | 162 | 168 | shown |
| the correlation of trips and pay | 17 | 20 | shown |
| the average share of Uber | 23 | 31 | shown |
| the covariance of Uber trips and DoorDash pay | 23 | 39 | shown |
| that beside the variance of all trips | 26 | 58 | shown |

Of eleven further spellings, on 20,000 trips, three were shown before and are withheld now, though nothing suggests that they leak: Lyft's hourly pay beside that of all trips; the correlation of two `coalesce`d totals;
and a deviation in the row of drivers with one trip, by `least(n, 3)`. The likely cause is that the grid does not know that some combinations of keys are impossible, and takes them for thin ones.

A clustered fit has one more round, and up to three products a trip for each kind, of which at most 128 are tested. The three ways on that the refusal names are the second, fourth and fifth rows.
The tutorial's study and its revision, and the pay study, are answered as before. A study whose fit had `factor(city)` was revised in all three ways on a real network, and each was answered on the same trips.
A refused lone fit has used up its approval and its uploads, as one with a thin atom has. So `--explain` and the reviewers' brief give the advice beforehand.

## What is left

Three narrower leaks were left at first. [Two are closed](bugs/ST1-what-all-the-others-have-alike.md): a count that all drivers but one share, and a third surge under robust errors.

**Counts of drivers** stay. Two counts less that of their union are the drivers who have both, who may be one. That has no amount, but by reasoning many such counts could narrow one down.
It is in `checks/prying/drivers.py`, with a test that is expected to fail. No rule that goes on counting drivers hides it:

| Option | Why not |
| --- | --- |
| test each pattern of a table's conditions, as a subquery's keys are | the same counts can be asked as a study's questions, or read from the numbers of clusters, which exact errors give away and which the tutorial's placebo needs |
| allow only counts of cells that do not overlap | the log shows how many pseudonyms there are. The counts by platform, less that, are the drivers on two |
| withhold unless ten drivers have both, or none | the withholding then says that a few have, which is what was to be hidden |
| withhold unless ten have both | no count of drivers by city would be shown, since two cities seldom share ten |

By reasoning only: a response that is zero under some condition is taken for one that varies, when fits of one study are set against each other; and second means publish remainders, which are zero for a driver whose trips number a power of two.
