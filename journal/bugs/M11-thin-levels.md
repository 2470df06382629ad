# M11. Every member of a job's home learnt which absorbed levels were thin

**Status:** fixed

**Found by.** The review of the committee's protocols at db05a7c.

**How it showed.** Two pools that differed only in a lone driver's city gave the same outputs for `y ~ x | city`, but the zeros among the values that the home opened lay in other places.
A refused regression likewise showed the home which of the levels that it did not name were empty.

**Cause.** The home opened "enough drivers" for every cell, and "empty" for the rest, before it asked which of that would be published.

**Fix.** Whether a cell is thin is worked out in shares. It is opened for the cells that a refusal would name. If none is, one random sum shows whether any absorbed cell is thin,
which the outputs say anyway.

**Tests.** `fixed_effects_do_not_show_which_levels_are_thin` and `a_refused_regression_does_not_show_which_other_levels_are_empty` in `crates/lab/tests/jobs/secrecy.rs`. Both failed before.

**Cost.** The home spends a mask on each level and pair of levels of a regression.

**The second reader** followed what the home opens for empty, thin and secret cells, in both passes, and found nothing.
