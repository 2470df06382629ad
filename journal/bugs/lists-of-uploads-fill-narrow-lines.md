# Lists of uploads filled narrow lines

**Status:** fixed

**Found by.** The simulator's `narrow-bulk`: 450 drivers at once, and seven members at 2 Mbit/s.

**How it showed.** One seed had no receipts after 600 s, on a draft of [another fix](../blocks-on-home-lines.md). That trace did not survive the next merge, but of 124 seeds then, 13 took over 200 s and one 449.
Before that fix, one of 16 took 321 s. In the slowest, members sent 55 kB a second to each of the same three for minutes, out of a line of 250.

**Cause.** Twice a second, a member answered every open roll call again, with the names of all the uploads that it held. That goes in the most urgent class. The rate fits 449 names, but the messages themselves were not read.

**Fix.** The list is repeated half a second later for each 32 uploads in it. A change is still told at once.

**Test.** `a_bulk_load_that_fills_every_line_leaves_every_member_a_holder` in `lab/tests/world.rs`.

**Cost.** If an answer with 2,048 uploads is lost and the conductor does not call again, its repeat takes 32 s.
