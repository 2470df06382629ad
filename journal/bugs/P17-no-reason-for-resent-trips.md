# P17. Trips that were sent again waited, with a false reason

**Status:** the message is fixed

**Found by.** [The checker's soak](../checking-summaries.md#the-failures).

**How it showed.** With over t members named and no spare node, trips that were sent again got no receipt, and the command said that they were being worked on.

**Cause.** The wait is right: the groups could give those batches up, so a receipt would promise too much. The search for a reason did not look at batches in doubt.

**Fix.** The command gives that reason, and says to add nodes.

**What is left.** The wait itself. A receipt says that 2t+1 members hold the trips, of whom t may lie. Here over t are known to have lied, and nothing shows that a named node is honest again. Nothing was built for that.

**Test.** `cli/tests/network/giving_up.rs`, which goes on to the receipt, and has an expected failure for the wait.
