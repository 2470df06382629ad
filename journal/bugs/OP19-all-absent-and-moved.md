# OP19. Once every node was absent, none could learn its new address

**Status:** fixed

**Found by.** A test of the operator's tools, in which seven homes got new addresses and then needed a decree.

**How it showed.** The log grew, but all seven running nodes stayed absent, and `load` had no receipt in 240 s.

**Cause.** A node learns its address from those who fail to dial its old one. Only present nodes' word counted, and the first muster had closed with none.

**Fix.** If no present node fails, it goes by the absent. Counting both alike was not done, since absent liars could then outvote the present. Either way the address counts only once two have dialled it.

**Test.** `the_absent_say_where_a_node_is_only_if_nobody_else_does`, in `client/src/reach.rs`.

**Cost.** None.
