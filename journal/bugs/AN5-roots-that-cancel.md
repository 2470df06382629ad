# AN5. Square roots that cancel were rounded wrongly

**Status:** fixed. [AN6](AN6-errors-that-cancel.md) has replaced the fix below.

**Found by.** A test of answers against exact arithmetic.

**How it showed.** `round(stddev(x) * stddev(x))` rounded a half down, and a division by roots that cancel gave a huge number where NULL is right.

**Cause.** A root was cut off after 256 bits, and then taken as exact.

**Fix.** `shown/real.rs` works everything out with 256 bits and with 192. The difference tells the error, and a value within that of zero, or of a half that is to be rounded, is taken for it.

**Not chosen.** Exact algebraic numbers need a field that doubles with each root. Intervals need a rule for each operation, and their bounds grow faster than the values.

**Test.** `roots_that_cancel_give_just_a_half_or_just_zero` in `query/tests/answers.rs`.

**Cost.** Columns with roots take twice the arithmetic, on the analyst's machine. A true value that is nearer to such a point than 192 bits can tell would be taken for it.
