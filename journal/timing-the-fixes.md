# What the fixes cost in plain use

**The question.** Many fixes of losses and wrong trips had not been timed. Do they slow what users do every day?

This is `e3dd2c2e` against `570f687d`, three times each by turns, on 32 quiet virtual cores and new trips. The figures are seconds, through the command, and the answers were checked.

| Four local nodes | `e3dd2c2e` | `570f687d` |
| --- | --- | --- |
| `load` of 2,000 trips | 0.43, 0.43, 0.44 | 0.41, 0.39, 0.43 |
| of 100,000 | 12.1, 15.6, 12.7 | 12.5, 13.2, 13.3 |
| the same file again | 0.81, 1.08, 0.81 | 0.87, 0.85, 0.99 |
| median by city | 0.53, 0.69, 0.54 | 0.58, 0.62, 0.64 |
| the median driver | 0.79, 0.92, 0.78 | 0.82, 0.82, 0.85 |
| regression | 0.17, 0.19, 0.17 | 0.17, 0.18, 0.18 |
| a restart of all, until an answer | 4.2, 2.0, 5.8 | 4.1, 1.6, 4.6 |
| `contribute --dry-run`, 20,000 trips | 0.37, 0.58, 0.42 | 0.48, 0.38, 0.42 |

| Seven on home links, 40,000 trips | | |
| --- | --- | --- |
| median by city | 6.7, 6.9, 6.7 | 6.6, 6.6, 6.7 |
| the median driver | 17.5, 14.0, 16.1 | 13.4, 13.7, 13.5 |
| regression | 1.8, 2.5, 1.8 | 1.8, 1.7, 1.9 |
| a repair beside jobs | our limit of 170 s for the run cut it off | 28, 30, 28 |

**Large loads and local medians may be 4 to 14% slower.** Only the older build's second run, on a noisy host, puts them within its range. We did not look for a cause.

**Not timed:** the pages, Python, any fix by itself, and jobs beside a repair. One cost is known from a test: the page sifts 2,000 trips that differ only in their tips in 4.2 s, where it took 0.3.
