# C32. The fix of C29 misdated trips after an outage, and gave waits the wrong time back

**Status:** fixed. It never was in a release.

**Found by.** A test of that fix, on real nodes with shifted clocks.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Clocks were six hours ahead for a moment. After an outage of a day, 50 of 80 trips had the next day | the outage passed the date from which the clocks had gone back, so right clocks were taken for slow ones | a jump forward ends a slow spell only if it is long enough to, and fits the step back better than the error that this step had ended |
| Clocks that were put right in two steps gave effect to a lone withdrawal | only the last step's length was given back | each jump notes what the waits gained on the date, and a spell's sum is given back |
| Three leaps of five days put a withdrawal off by ten | the log's clock had counted only the first | the same |

A test of this fix found three more orders. Clocks that were 16 minutes fast before they fell 400 days behind were not mended, since the jump forward was that much too short: a tenth is now allowed.
Clocks that went ahead during an outage made a spell that fitted badly, so the next outage still won: that must now fit within the same tenth. And a jump forward was taken for the step back.

| Other ways, none built | Why not |
| --- | --- |
| A jump that has undone one is never undone | Slow clocks just after a real outage would misdate for good |
| Waits follow the date, in both directions | One that began under slow clocks would end when they are put right |

**Left.** Clocks that were ahead from the founding are put right, and an outage that is longer than their error begins before the old date comes. The blocks are those of a slow spell, so this is part of C29. So are clocks that fall back into the time of one outage, and are put right in another.

**Tests.** In the ledger's `dating.rs`: `an_outage_that_passes_a_date_which_wrong_clocks_once_showed_changes_no_day`, `a_batch_gets_its_true_day_though_the_clocks_were_a_little_out_before_they_went_far_wrong`, `clocks_that_are_put_right_in_two_steps_end_no_wait` and `clocks_that_go_ahead_again_and_again_make_no_wait_longer`.

**Cost.** A jump takes 41 bytes of state, up from 24.
