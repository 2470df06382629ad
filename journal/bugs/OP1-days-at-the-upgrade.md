# OP1. After the first switch, `saved_at` left out old trips, and nodes' states differed

**Status:** the cause is fixed, and the step to rules 3 mends the table of days. That has been shown on the ledger alone, and not yet on real programs.

**Found by.** A test of upgrades.

**How it showed.** `saved_at >= yesterday` counted 30 of 1,030 trips. Nodes that had stopped just before the switch took no further snapshot.

**Cause.** The table of days was filled under rules 1 too, whose snapshots leave it out. So each node had there the batches that it had replayed since its last snapshot, and the switch added to those. All earlier batches got day 0.

**Fix.** Rules 1 no longer fill the table. The step to rules 3 makes one run of all that begin before the first switch, from that switch's day and the network's extent, on which all nodes agree.

**Test.** The replay of the first release's traces demands after each step that the state survives its encoding, and so does every entry of the ledger's tests.

**Cost.** None was measured. Wrong answers that are in the log already stay there.
