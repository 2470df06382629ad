# AN6. A division by roots that cancel gave 0 for NULL

- **Status.** Fixed.
- **Found by.** A test of [AN5](AN5-roots-that-cancel.md)'s fix.
- **How it showed.** With R the root of a count S, `1 / ((R + S/R) * (R + S/R) + sqrt(4*S) - 2*R - 4*S)` gave 0.0 for 7 of 16 counts.
- **Cause.** The error was estimated by the difference of two precisions. That is no bound: where the coarser one's errors cancelled by chance, the divisor did not count as zero.
- **Fix.** Each value is an interval that surely holds it (`query/src/shown/real.rs`), so a true zero or half is never missed. AN5 had set intervals aside for needing a rule for each operation. That was wrong: the corners do for all four.
- **Test.** `roots_that_cancel_give_just_a_half_or_just_zero`, in `query/tests/answers.rs`.
- **Cost.** An operation on two roots is done four times, where it was twice. A value that 256 bits cannot tell from such a point is still taken for it.
