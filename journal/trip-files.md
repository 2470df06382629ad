# Files of trips, and synthetic ones

## One parser

Parquet values are turned into the text that a CSV file would have, so both formats allow and refuse exactly the same, in
the same words. That needs only the `parquet` crate's column readers, and none of Arrow. On a shared Xeon, in the test
profile, a million rows took 1.4 s and 3.5 MB from CSV, and 1.9 s and 9.4 MB from Parquet, hashing them included. Sharing a
trip costs far more (an estimate), so a typed path was not worth having.

By hand, 100,000 rows were rewritten by DuckDB (Snappy, Zstandard, gzip, format version 2, enums, decimals, unsigned and
huge integers, CSV) and by pandas (categories, floats with gaps, quoted CSV with CRLF). All read back equal.

## Times

Queries see the driver's wall clock. A Parquet timestamp "adjusted to UTC", which is what DuckDB makes of RFC 3339 text
unless told otherwise, has lost it. Taking UTC for local time would put wrong hours in the pool for good, so such a file is
refused, with the remedy. A timestamp without a zone is a wall clock, and is given the offset zero; so the same trip sent
once in that form and once as text counts twice.

## What failed

Flipping bits in a Parquet file made the library's decoder panic. The reader catches that and reports a damaged file.

## Synthetic trips

All rates are invented. A million rows of seed 1 have 49,793 drivers, with a median of 12 trips, 126 at the 99th percentile
and 652 at most; 3.9% work in more than one city. The first city has a quarter of the trips. Median pay for an hour of paid
time is $25 to $32, by service. Offsets ignore daylight saving. A test pins the rows of one seed, since benchmarks of
different versions must run on the same data.
