# Estimating a wait on home links

`--explain` priced only CPU and steps of 2 ms. On home links the wait goes by bytes and hops, so it was far too short until some jobs had run.

Each round now has three times: its bytes on the link, its CPU, and its steps one after another. One attempt takes their sum. With k side by side it takes the longest, and the others over √k. That rule is a guess between
the two ends, and k follows from the memory that jobs may have. Masks in stock and derived columns are left out of the work.

The waits are single runs of `bench home`, with 7 members on three busy cores, and 100,000 trips in 512 cities.

| Question | Measured, s | First guess | Now |
| --- | --- | --- | --- |
| totals | 2.2 | 4.0 | 2.8 |
| median by city | 10.1 | 15.1 | 11.5 |
| median driver, with stock | 18.7 | 26.8, without | 19.0 |
| the same since a date, with the floor | 28.3 | 26.8, without | |
| count under a floor | 38.8 | 29.7 | |

The first guess gave the log eight hops and an attempt twelve steps. They are now four and eight, fitted to the first rows, which a test holds. **No wait of a committee of 22 has been held against it.**
There the first guess was 185 s for the median driver without stock, 234 since a date, and 400 for the count under a floor without derived columns.
