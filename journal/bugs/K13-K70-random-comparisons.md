# K13, K70. The random comparisons missed whole classes, and accepted any number of refusals

**Status:** partly fixed: some careless SQL that DuckDB refuses is still answered

- **How it showed.** Readers found wrong answers that `against_duckdb` never had, and a planner that refused everything as too large would have
  passed it.
- **Cause.** It drew none of those shapes, took logarithms from a copy of our own, and counted refusals without judging them.
- **Fix.** It now draws aggregates under `IS NULL` in columns and `HAVING`, NULL divisors, casts, `count_if`, `WITH`, and quotients and squares under
  fixed effects. It uses true logarithms, holds each rounded coefficient to its stated bound, compares what is printed, and fails if too many of a kind
  are refused.
- **Test.** `checks/tests/test_against_duckdb.py` is a short run of it.
- **Cost.** None.
- **Second reader.** Read the change and its tests.
