# TS2. A line that is narrow for good was sounded for ever

**Status:** fixed

**Found by.** A review of the fix for [SC3](SC3-once-slow-for-good.md). It was in no release.

**How it showed.** By reading. A volunteer who caps the node at 20 Mbit/s is slow by that cap, which no sounding can lift. It still filled its line for a second in every 15 while any job ran: up to 14 GB a day (calculated), against its own allowance and its fellows'.

**Cause.** The gap between soundings was fixed.

**Fix.** It is a quarter of the time that the line has been narrow, and an hour at most. A rule for capped nodes would have left out those whose line is really that slow.

**Test.** `a_line_that_stays_narrow_is_sounded_often_at_first_and_then_seldom`, in `tasks/src/line.rs`. It allows 60 soundings on the first day, where the fixed gap made 5,760.

**Cost.** A line that has been narrow for over a minute is found again later: after a quarter of that time, or an hour.
