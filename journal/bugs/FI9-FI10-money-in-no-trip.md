# FI9, FI10. Money on a line that made no trip was dropped

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** A cash tip on the line under its trip was lost, and its column listed as not needed. A second order with no time was dropped as a total of the first.

**Cause.** Lines were set aside by the guessed columns of money, and never looked at again. A row with no time was a total if it equalled any run of rows, even one.

**Fix.** Every title, caption, total and unused row is kept, and searched for amounts once the columns are settled. One that is no sum of the trips must be agreed to, as any lost row is.
A total that is not called so must add up a distance or a length of two rows, or else have no date and add up three. It may not name a store. Totals by app, which were refused, are now checked.

**Test.** `crates/trips/tests/notes/guesses.rs` and `web/test/guessing.test.ts`.

**Cost.** A title such as "Goal: $500" needs `leave_out`, and so does a short total with no label.
