# FI18, PG48. A copy counted twice, and a second order not at all

**Status:** fixed

**Found by.** Tests of drivers' files and of the driver's page.

**How it showed.** One Argyle ride under two ids, with two starts, was saved twice. Two stacked orders of $6.00 with equal cells were saved as one, and the second could not be kept.

**Cause.** An export's overlaps were never asked about. Equal rows were always taken for copies.

**Fix.** A record that shares over half its time with another of the same app is in doubt, if it is a ride or has that one's pay or distance. Equal rows need `copies`, unless an id shows that they are one.
A no adds the pay to the first row's trip, since two equal trips have one tag, and would be saved once.

**Test.** `crates/trips/tests/notes/guesses.rs` and `web/test/{guessing,verdicts}.test.ts`.

**Cost.** A question. Such a pair counts as one trip, as it does in Uber's export.
