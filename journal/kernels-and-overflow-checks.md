# One overflow check took the kernels' vectors away

**The problem.** Release builds check for overflow, since [a number that wraps is a wrong answer](bugs/overflow-in-release-builds.md). Jobs became slower in the same release, and the checks were suspected but not measured apart.
Disassembly showed that `multiply`, `square`, `add_scaled`, `add_products` and `multiply_ext` had no vector instruction left. All end in `Fp::reduce`, whose `(middle << 32) - middle` cannot wrap. The compiler does not see that, and one branch in a loop is enough.

**The change** is `wrapping_sub` there. These are three runs each, by turns, on a shared AMD EPYC, in ns a product:

    cargo run --release -p ledgerline-sharing --example kernels

| | Before | After |
| --- | --- | --- |
| `times` | 2.6 to 3.6 | 0.50 to 0.56 |
| `add_scaled` | 2.7 to 3.5 | 0.44 to 0.45 |
| `dot`; `combine`, which delay their reduction | 0.17; 0.17 to 0.24 | 0.17; 0.23 to 0.24 |
| a scalar loop | 1.8 to 2.5 | 2.1 to 2.7 |

So the kernels had been *slower* than a scalar loop: they still made four 32-bit products for each element, one at a time. An earlier profile gave them 18% of a windowed median's CPU, so a job should use about 15% less.

Whole jobs bear that out, and their waits hardly move, since links and hops bound them. These are `5bdaa8b` and `ff2ace62`, three runs each by turns on 32 quiet cores, with every answer checked.
The second also has the split of the node and many fixes, none of them meant for speed.

    ledgerline-lab bench home --committee 7 --rows 150000 --cities 64 --seed 11 --extra-delay 0 --runs 1 --pause 3 --measure receipt,jobs --only median,windowed-median,regression

| | Wait before, s | After | A member's CPU before, s | After |
| --- | --- | --- | --- | --- |
| median by city | 8.10, 8.11, 8.23 | 7.89, 7.91, 8.02 | 1.11, 1.16, 1.14 | 1.01, 0.95, 0.99 |
| one platform between two dates | 10.39, 10.72, 10.32 | 10.31, 10.21, 10.65 | 1.58, 1.60, 1.65 | 1.41, 1.25, 1.41 |
| regression | 1.96, 1.96, 1.99 | 1.86, 1.86, 1.89 | 0.23, 0.24, 0.26 | 0.24, 0.24, 0.26 |
| a receipt | 0.88, 0.94, 1.00 | 0.95, 0.88, 0.94 | | |
| loading, with no caps | 32, 34, 33 | 27, 26, 25 | | |

| Not done | Why |
| --- | --- |
| no overflow checks in `sharing` | it also has lengths and offsets, which should be checked |
| a test that times the kernels, or reads their instructions | the first fails by chance on a busy machine, and the second with each compiler. The benchmark prints a scalar loop beside them |
