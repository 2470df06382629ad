# K13, K70. The random comparisons missed whole classes, and accepted any number of refusals

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

- **How it showed.** Readers found wrong answers that `against_duckdb` never had, and a planner that refused everything as too large would have
  passed it.
- **Cause.** It drew none of those shapes, took logarithms from a copy of our own, and counted refusals without judging them.
- **Fix.** It now draws aggregates under `IS NULL` in columns and `HAVING`, NULL divisors, casts, `count_if`, `WITH`, and quotients and squares under
  fixed effects. It uses true logarithms, holds each rounded coefficient to its stated bound, compares what is printed, and fails if too many of a kind
  are refused.
- **Test.** `checks/tests/test_against_duckdb.py` is a short run of it.
- **Cost.** None.
- **Second reader.** Read the change and its tests.

## Careless SQL

- **How it showed.** Of 1,500 careless queries, 50 were answered though DuckDB refuses them. So were 397 of 49,000 with random words put in, left out or changed.
  `wait_s <> tip_cents = true` was read from the left, and `count(*) NOT` as a column called NOT.
- **Cause.** The parser serves many dialects and is lenient, and the comparison only counted such queries.
- **Fix.** These are refused: a condition that is compared without brackets; keywords as names, or without AS where DuckDB wants it; a name that is used before it is given;
  under GROUP BY ALL, a key mixed with an aggregate, or a sort by something of a key that is not selected; and some slips, such as `1L` or a comma before a bracket. The comparison now fails if only DuckDB refuses.
- **Test.** `what_duckdb_refuses_is_not_answered`, in `query/tests/answers.rs`, and `against_duckdb`'s kind `careless`.
- **Cost.** A few odd spellings that DuckDB takes are refused too, such as `sum(ALL x)`. No search can show that none is left.
