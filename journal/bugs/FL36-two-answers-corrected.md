# FL36. A file counted twice if two answers about it were corrected at once

**Status:** open

**Found by.** A test of drivers' files.

**How it showed.** Four trips were sent with `clock=am` and `pay_has_tips=no`, and then with `pm` and `yes`: 8 trips, and $100 for $46. So it went with either of those and the order of the dates.

**Cause.** Every sign of a moved trip needed the same distance and base pay, and reordered dates also needed the same half of the day.

**Tried.** Notes were matched by their lengths, their times on a clock of twelve hours and their dates' numbers in any order, which none of those answers changes. If the amounts differ too, it takes three such trips.

That passed, but came with [a change of tags](FL27-equal-tags.md), and was undone with it.

One or two trips whose start and amounts are both corrected would still look like other work.
