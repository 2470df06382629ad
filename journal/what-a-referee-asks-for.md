# What a referee asks for

A researcher could get exact coefficients, and not test whether two were equal. A frame had dates as text and no N, a withheld week vanished from it, an answer could not be kept, and a study held the notebook until its reviewers signed.

## The covariance

The published sums already determine it, so it is worked out where the answer is finished, opens nothing, and is there for every earlier fit.

- Only the *correlations* are worked out anew, and multiplied by the standard errors. So the diagonal is exactly their squares, and an error that rounding leaves uncertain makes its row NULL with no second rule.
- Robust ones stay exact fractions until the last step, since nearly collinear terms cancel there. That is up to one and a half times the products that the errors take.
- Nodes finish answers for the page within a budget, which that could tip over. So only the command, `verify` and Python ask for it (`Plan::in_full`), and the page has none.
- With 512 cities it would be 5 MB in each line of JSON. It stops at 200 coefficients. A flag was the other way, but `result`, `verify` and `study` would each have needed it.
- It is a list of terms and rows, not a map of maps, which would repeat each name once for every other term.

It agrees with statsmodels to four digits for all three kinds of error, with a factor absorbed and not: `python/tests/test_client.py`.

## Errors clustered by city

A policy is set for a city, so a referee asks for that. Drivers' clusters are secret and many, so their scores are multiplied on shares. Cities are public and few.

| Way | Why, or why not |
| --- | --- |
| Open every first-pass sum for each city, and work the scores out exactly | It needs cells of three keys for two factors, and publishes k²/2 sums a city: each city's own regression |
| Keep the cities' scores secret, and multiply them at the home | It would let thin cities stay. But with a few cities the sums of products give the scores anyway, and a thin one's is a few trips' residuals |
| **Sum each score by city in the second pass, and open those** | It is the pass that absorbed factors take already, in two words, with no sums by driver. It opens 2k sums a city |

The city is made a factor with no column. So the audit, the test of thin cells, `--thin drop` and the count of clusters all follow with no new rule. The price is that a thin city must be left out, and that each city's count and sums are published.
The errors are within 10⁻⁵ of exact fractions, with logarithms and with `| city`, and equal statsmodels' on a real network. The kind is a new byte in a request, so earlier rules take it for rubbish.

## Frames

Dates are timestamps in `to_pandas()`, and stay text in `rows`, on which programs rely. A withheld cell is known by its keys in the order of `GROUP BY`, which need not be any columns that were selected. So Python does not match them up:
the planner works the selected columns out on a cell with no figures.

Withheld rows are asked for, and not the default. An empty cell is withheld like a thin one, so a table by city on a pool with three cities would be nine tenths blank, and every program that sums a column would meet NaN.

The page's CSV has neither units nor withheld rows, and programs read it as it is. So those are in a second file. The node that finishes an answer for the page does not work out
the selected columns of a withheld cell, so there its keys have a column of their own.

## Pickles

An answer held its connection, for `export`. Fetching the exhibit while pickling would have made `pickle.dumps` wait on a network, and connecting while unpickling would fail on a colleague's machine.
So a pickle has the folder's path, and only `export` connects.
