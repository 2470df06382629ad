# K20, K24, K25. Some jobs cannot outlast their handoffs

**Status:** open

A long driver's pieces must be summed within one tenure (K24). A job that has opened over 1 MB repeats its later rounds after each handoff (K25).
Two medians in 768 cells outlasted the checker's 180 s with a handoff every 20 s (K20).
No fix has been tried. Only `make check-history` shows any of it, now and then.
