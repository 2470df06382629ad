# N15, N16. Liars who lead by turns delay a repair, and a leader that comes back doubles one

**Status:** N15 partly fixed, N16 open

**Found by** reading [the floor's rules](../two-leaders-in-one-handoff.md). Neither loses anything or gives a wrong answer.

**Cause of N15.** A member waits 35 s for a leader, and up to three minutes if its parts arrive. Each fellow had its own debt, so seven liars of 22 who took turns held the floor for 1,260 s.

**Fix.** The longer credit is shared. Once a member has waited three minutes for nothing, whoever led, each leader has 35 s, until loads that reach the log pay that off. The seven now get 390 s.

**A second fix.** From then on a member also gives way only to fellows of better rank. The best-ranked member that lacks anything then leads, and the others wait for it.

**What is left.** Each liar who outranks that member still gets its 35 s. In a handoff, where all lack the batches, k liars do so about once in 3^k. One debt for all would leave an honest leader no credit after a liar, and all would lead at once.

**Test.** `liars_who_take_turns_get_one_long_credit_between_them` and `after_the_long_credit_a_member_waits_only_for_liars_who_outrank_it` in `node/src/keeping/floor/tests.rs`, and an expected failure beside them.

**Cost.** After a liar's three minutes, an honest leader may be joined by one of better rank, or by any if its first load takes over 35 s.

**N16.** A leader that is out of reach for over 5 s cannot be told from a dead one. If it comes back, two carry the same batches for an entry or two.

The simulator's `interrupted-repair` now shows it, with seven members and 16,000 trips. A calm repair moved 221 MB. After cuts of 12 and 18 s the leader was not replaced, since links lagged, and it moved 263 and 277.
After cuts of 30 and 38 s it was, and the repair moved 582 and 445 MB. One run each. Little of that came of two leaders at once. The first leader's parts were lost, and all that its successor had carried without it was then dealt again.

| Tried | Outcome |
| --- | --- |
| A leader asks for the floor again after a gap in its view of the log | left out. In both runs with a successor, its convoy had failed within a second of its return, or before |
| A member that misses more than t fellows heeds all their claims | the two no longer led at once, but the repair moved 526 MB. Left out |

Only a successor that waited for a leader who may be dead would spare that. The expected failure is `a_repair_is_carried_once_though_its_leader_is_replaced_and_comes_back` in `lab/tests/world.rs`.
