# TC1. Leaving out a thin cell changed what a coefficient means

**What happened.** A study fitted `log(hourly_pay) ~ I(treated AND after) + I(after) + factor(city)`. An earlier question had used up the pool, and no newcomer
drove in the treated city, so its "before" cell failed the audit and was left out. On the rest, the first term *is* the treated city's indicator. As R does, the later of the two
was dropped as aliased, and the first took over the city's level: 0.30 for an effect of 0.12, with exit 0. With `treated * after` and no trips before, `after` had one level left,
so it and the interaction had no column at all, and `aliased` was empty.

Every figure was exact for the trips that the answer listed, which is all that the tests asked. None asked whether those trips could answer the question.

**The rule.** `query/src/regression/meaning.rs`, when the outputs are finished.

1. Each aliased column that has trips gives a *dependency*: a weighted sum of columns that is zero on the fitted trips. It is tried on made-up trips in every cell of the regression's
   grid. If it fails in one that was left out, the fit is refused. A column with no trips may take up the difference, since it would have in the whole fit: otherwise any of the charter's empty cities
   would refuse `treated + factor(city)`. Driver effects may take up what is constant in a city, or failing that in a city, platform and service.
2. A lost reference level refuses the fit if the question names or codes it. Otherwise the answer says which level is the reference.
3. Terms with no trips are listed.

It reads the published sums, and for a lone fit which atoms are fat. Nothing more is opened, no node does anything new, and so old outputs are judged like new ones.

## Options

| Option | Why not |
| --- | --- |
| Refuse any aliased term once a cell is left out | An empty cell looks like a thin one, so nearly every audited fit has left one out. It refuses `treated * after \| city`, which is the usual way to write the design |
| Refuse any lost reference | The first of `factor(year(started_at))` is 2010, and the charter's first city is often empty. It cannot be told from a thin one without publishing that it has a trip |
| Refuse at the home, before the sums are opened | It would save a pass, but not the approval. Members of two releases would disagree during an upgrade, and stored answers would stay wrong |
| Compare ranks on the cells that passed, with no look at the sums | A study's outputs have those cells only as SQL, on another grid. Parsing that back would tie old exhibits to today's wording |
| Give the other coefficients, and blank the confounded ones | Which are harmless is the same linear algebra, but a table with its main term missing gets printed too |
| A note | The answer already listed the cells and the aliased city. Nobody would have seen it |

## What I had not expected

- **`--thin drop` has two paths.** Where nothing is reviewed it asks again with a longer `WHERE`, and that second question looked like any other to `result` and `verify`. Its filter now has the
  comment `/* thin cells */` before what was added. Nodes of any release ignore that. A second question that an earlier release asked has no such mark, and is shown as R would show it.
- **A grid has cells that no trip can be in,** such as March and after the 1st of July of one year. They refused `after + factor(month(started_at))`, so cells are checked against the calendar.
  Two conditions on different forms of one amount, such as `duration_s` and `duration_s // 900`, can still make such a cell. That errs towards refusing.
- **Amounts can be collinear by accident,** as when the distance is eight times the duration. That holds in no cell by construction, so it is not the omission's doing, and stays an alias.
- **The surge's least is 100.** With no surge among the fitted trips it is a multiple of the intercept, where a tip would be a column of zeros. That is only aliased, unless a reported term other than the intercept takes it over.

## Refusing any lost reference, tried

A script applied that rule to real answers: `base_pay_cents ~ distance_m` and one factor, with `--thin drop`, for the city, platform, service, year, month and hour.

| Pool | It would refuse | The lost level |
| --- | --- | --- |
| a week of the tutorial's | city, year, month | has no trip, in all three |
| 4,000 made-up trips | city, year | Atlanta has trips, and 2010 none |
| 40,000 | year | has no trip |

So six of 18 fits would be refused, after using up their uploads, and five of those have the reference that R gives on all the trips. The sixth is exact too, and names Chicago as its reference. The rule was not kept.
Telling the two apart takes publishing whether a thin level has any trip, which `--thin drop` exists not to do. Whoever needs a given reference names it in `WHERE`, and is then refused if it is lost.

## Stored answers

`result`, Python and the page refuse an old answer as they do a new one. Otherwise a network that is not yet upgraded would go on giving the wrong figure. An exhibit must still open, and whoever printed 0.30 must be able to show
where it came from. So `verify` exits with 0, prints that fit as `superseded`, and then the refusal.

**Tests.** `lab/tests/jobs/meaning.rs` writes the design in eight ways, and asks each alone and in a study.
