# P17. Trips that were sent again waited, with a false reason

**Status:** the message is fixed

**Found by.** [The checker's soak](../checking-summaries.md#the-failures).

**How it showed.** With over t members named and no spare node, trips that were sent again got no receipt, and the command said that they were being worked on.

**Cause.** The wait is right: the groups could give those batches up, so a receipt would promise too much. The search for a reason did not look at batches in doubt.

**Fix.** The command gives that reason, and says to add nodes.

**What is left.** The wait itself. A receipt says that 2t+1 members hold the trips, of whom t may lie. Here over t are known to have lied, and nothing shows that a named node is honest again.

**Test.** `cli/tests/network/giving_up.rs`, which goes on to the receipt, and has an expected failure for the wait.

## The check that asked for what P61 forbids

`make check-liars-1` names eight of its ten nodes. They turn honest again, so by the letter of P17 a repeat must then get its receipt. P61 gives one only while 2t+1 = 3 members hold the batch who are neither absent nor named, and the whole network has two.
No system keeps both there. The check did not mean to go so far: it had been cut in halves so that nodes would not run out.

| Not built | Why |
| --- | --- |
| Counting named holders who answer, as a first receipt does | it weakens P61. The groups may be signing to give that very batch up, and the driver, who has the file in hand, would be told that it is safe ([L11](L11-PB1-E14-stale-receipts.md)) |
| Also forbidding the groups to give it up | over t real liars could then hold a partition for good |
| Saving the trips anew | they would count twice, since the old batch may hold other trips too, and cannot be withdrawn for them |
| Pardoning a node after a time | a liar need only wait, against P23 |

So the checker now does what the command advises. After a strike that leaves fewer than 2t+1 unnamed nodes, it adds just enough. Each committee still has t named members, and the bound and the strikes are as they were. The wait keeps its expected failure.
