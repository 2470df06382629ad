# W6. Dividing by a NULL gave a number

**Status:** fixed

**Found by.** The review of answers at db05a7c.

- **How it showed.** `tip_cents // CASE WHEN surge_pct > 2000 THEN 5 END` was a fifth of the tip.
- **Cause.** The divisor's wire was the constant zero, while its bounds, which say nothing of NULL, were 5 to 5. The short way for a constant divisor
  took the bound.
- **Fix.** The short way is taken only if the wire is that very constant.
- **Test.** `dividing_by_a_null_gives_null_though_the_divisor_could_only_be_one_constant`.
- **Cost.** None.
- **Second reader.** Read the change and its test, and found nothing.
