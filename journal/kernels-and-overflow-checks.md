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
That is calculated. On home links a core is busy for under 40% of a wait, so the wait will gain less.

| Not done | Why |
| --- | --- |
| no overflow checks in `sharing` | it also has lengths and offsets, which should be checked |
| a test that times the kernels, or reads their instructions | the first fails by chance on a busy machine, and the second with each compiler. The benchmark prints a scalar loop beside them |
