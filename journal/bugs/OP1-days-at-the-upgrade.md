# OP1. After the first switch, `saved_at` left out old trips, and nodes' states differed

**Status:** fixed

**Found by.** A test of upgrades.

**How it showed.** `saved_at >= yesterday` counted 30 of 1,030 trips. Nodes that had stopped just before the switch took no further snapshot.

**Cause.** The table of days was filled under rules 1 too, whose snapshots leave it out. So each node had there the batches that it had replayed since its last snapshot, and the switch added to those. All earlier batches got day 0.

**Fix.** Rules 1 no longer fill the table. The step to rules 3 makes one run of all that begin before the first switch, from that switch's day and the network's extent, on which all nodes agree.
A node that sees the council endorse another state than its own, for the same block, logs an error, fetches that state and applies the blocks since (`node/src/log/astray.rs`).

**Test.** The replay of the first release's traces demands after each step that the state survives its encoding, and so does every entry of the ledger's tests and every block of the simulator.
`misdated_trips_get_their_day_and_a_node_with_a_state_of_its_own_takes_the_certified_one` opens a network that the two earlier programs spoilt.
The first recording of it had no node astray: the one that was stopped early ended with the others' snapshot. It is now restarted between a snapshot and the switch.

**Cost.** None was measured. Wrong answers that are in the log already stay there, [with a caveat](RS18-misdated-answers-verified.md).
