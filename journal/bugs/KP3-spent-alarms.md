# KP3. One member's restarts used up its fellows' alarms

**Status:** fixed

**Found by.** A test of repairs on 49f3c0c. That nobody watched an outgoing committee was found there by reading, and then shown in the simulator.

**How it showed.** One member of four restarted six times, and then two vanished. The redraw took 281 s, and not 7. In the simulator, after an hour of restarts, neither one lost member nor two were absent ten minutes later.
Nor were two who vanished from an outgoing committee during its rescue.

**Cause.** A node's k-th alarm in an epoch bars its next for 4^k grace periods, true or not. One shaky member so spent everybody's. Members and councillors looked only at sitting and incoming committees.

**Fix.** Under rules 3, a node whose ration is spent raises a *joint* alarm. t+1 of a committee, or f+1 of the council, open a muster. One of those is honest, so the log needs no ration for them, and honest nodes keep one themselves (`node/src/siren.rs`):
six grace periods after the last muster, or at once for a lost quorum, but that only once in as long. Outgoing committees are watched like the others. A member that is waiting for its turn to raise the alarm stops waiting when the quorum goes.

A cap on the single ration was not built. Every liar in the network could then call a muster at that pace, and each costs every node an entry.

**Test.** `members_who_have_spent_their_alarms_open_a_muster_together_and_never_alone` in `ledger/tests/rules/lost_quorums.rs`, and seeds 2 to 4 of the scenario `aftermath` in `lab/tests/world.rs`.
In the first case the redraw now took 6 s. After an hour of restarts, work went on 9 s after two vanished, and a single one was absent in 75 s.

**Cost.** A new kind of entry. A member that ignores probes and answers musters now causes a muster every six grace periods, for as long as it sits. One that so costs its committee the quorum can cause a few.
