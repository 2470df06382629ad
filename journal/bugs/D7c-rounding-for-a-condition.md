# D7c. Rounding in an approved sum stood in for a condition

- **Status.** Fixed. An odd amount among round or equal ones is still [D7](../../docs/design/privacy.md#what-remains), and by reasoning a `WHERE` can make the others equal. Quantiles are not covered.
- **Found by.** A test of [D7b](D7b-lone-bonus.md)'s fix.
- **How it showed.** Over drivers' totals, `sum(pay // (1 + 20000 * pow(n - 4, 2)))` was one driver's pay exactly. `sum(x - x % 2100)` was 71400, of the one trip above 2100.
- **Cause.** That fix listed what could be zero on nearly every trip, and missed quotients of totals and the quotient inside a remainder.
- **More of the kind.** No longer list would have done, since the other drivers need not add zero. In `10^11 * x // (1 + (d - 123457)^2)` all of them add something, and one trip dwarfs the rest.
  By reasoning, `(K - x) // 2100` is one constant on all the others, `d // k - d // (k + 1)` picks out one distance, and two logarithms of `1 + K * abs(d - 123457)` differ by a constant but on one trip.
- **Fix.** A reviewed sum or regression may round only in listed forms, which have no free number to aim with (`query/src/audit/plain.rs`). Those that pass still get D7b's test, as quotients of a subquery's totals now do too.
  The check is made when a question is planned to run, and not in the audit, which must still finish old answers.
- **What failed.** The first list let any constant be added under a logarithm. With a huge one, the logarithm's first digits are a coarse quotient again.
- **Test.** The last three of `crates/lab/tests/jobs/amounts.rs`, and three attacks in `checks/prying/overlaps.py`.
- **Cost.** Some honest questions are refused, such as `sum(duration_s // 3600)` and `avg(tip_cents // (base_pay_cents + 1))`. The refusal says to use `/` or a key.
  Six cases of the audit's older tests had such a quotient, and now have an allowed one. A second reading found four of those weaker, so two new tests hold that a quotient is a key.

These were set aside on paper.

| Option | Why not |
| --- | --- |
| a quotient's own amount for each remainder | it mends the two cases that were seen, and none of the others |
| ten drivers with an odd quotient, and ten with an even one | it stops a constant, but not a trip that dwarfs the rest, and a mean over drivers would need some thirty |
| a test of the difference of each two quotients | three can cancel too, and the bit that says whether a difference is zero is the leak itself |
| a test of the rank of all the summed values, on shares | it would be complete for exact cancelling alone, and takes a matrix for each atom |
| no quotients in sums | the mean of hourly pay, and the take rate, are what studies are for |
