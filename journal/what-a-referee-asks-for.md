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

## Frames

Dates are timestamps in `to_pandas()`, and stay text in `rows`, on which programs rely. A withheld cell is known by its keys in the order of `GROUP BY`, which need not be any columns that were selected. So Python does not match them up:
the planner works the selected columns out on a cell with no figures.

Withheld rows are asked for, and not the default. An empty cell is withheld like a thin one, so a table by city on a pool with three cities would be nine tenths blank, and every program that sums a column would meet NaN.

## Pickles

An answer held its connection, for `export`. Fetching the exhibit while pickling would have made `pickle.dumps` wait on a network, and connecting while unpickling would fail on a colleague's machine.
So a pickle has the folder's path, and only `export` connects.
