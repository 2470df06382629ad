# C35. After a decree under fast clocks, no other could be signed

- **Status.** Fixed.
- **Found by.** A test of the core, which made a decree with all clocks 40 days ahead, put them right, and lost the council again.
- **How it showed.** `recover sign` refused every draft as made by a wrong clock, so the log stayed stopped.
- **Cause.** A draft's era is its time, or one more than the last era. Signing knew only the first.
- **Fix.** Both go by one function.
- **Test.** `a_draft_is_signed_just_if_its_clock_was_right_whatever_the_last_decrees_was`.
- **Cost.** None.
