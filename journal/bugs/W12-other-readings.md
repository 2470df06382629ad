# W12. Four spellings were read otherwise than DuckDB reads them

**Status:** fixed

**Found by.** The review of answers at db05a7c.

- **How it showed.** A comment swallowed the line after a lone carriage return; two texts beside a time in `BETWEEN` or `IN` were compared as text;
  `ORDER BY - -2` sorted by nothing; `pool(key, 2.0)` pooled level 20.
- **Cause.** The tokenizer ends a comment only at a new line. Each pair of a comparison was typed alone. Only a bare number was a position. A pooled
  level was matched by the text of its numerator.
- **Fix.** The first three are refused, in `GROUP BY` too. A level is pooled by its value, which also mends a date such as `2024-1-2`.
- **Test.** `spellings_that_duckdb_reads_otherwise_are_refused`, and `a_level_is_pooled_by_its_value_however_that_is_spelt`.
- **Cost.** None.
- **Second reader.** Tried other comments, and `pool` of NULL.
