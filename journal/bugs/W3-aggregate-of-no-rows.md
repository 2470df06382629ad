# W3. An aggregate over no rows was taken to be not NULL

**Status:** fixed

**Found by.** The review of answers at db05a7c.

- **How it showed.** `sum(rider_fare_cents) IS NULL` was FALSE for a city with no fare, and a `HAVING` on it kept or dropped the city with no word.
- **Cause.** A published sum is never NULL, so the condition folded to a constant. What is withheld was decided from the folded expression, which
  read no measure.
- **Fix.** Each column, sort and `HAVING` keeps the measures of the aggregates that the question names in it (`Reading`), and is withheld where one
  of those is.
- **Test.** `whatever_reads_an_aggregate_of_no_rows_is_withheld`.
- **Cost.** None. The tests that it reads were published already.
- **Second reader.** Put withheld aggregates under `coalesce`, deviations and lists. It only withholds more, and opens nothing new.
