# The rounds for robust errors are never checked against the bound on gates

**Status:** not a bug, as far as was tried

**Found by.** A reading of the engine, at 49f3c0c. Past 32,768 gates a circuit gives zeros, and only a job's first rounds are checked when it is admitted.

**Why it does not happen.** A later round shares the first one's preparation, which is checked, and reads each variable from it. Its own circuits grow only with the coefficients, of which there are at most 40.
The widest fits of logarithms and of quotients that are admitted took 6,560 gates at most, with made-up coefficients, under either kind of errors and with cities or drivers absorbed.

**Test.** `the_widest_fits_stay_far_from_the_bound_on_gates` in `engine/src/tests/robust.rs`.
