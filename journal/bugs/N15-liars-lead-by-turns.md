# N15, N16. Liars who lead by turns delay a repair, and a leader that comes back doubles one

**Status:** N15 partly fixed, N16 open

**Found by** reading [the floor's rules](../two-leaders-in-one-handoff.md). Neither loses anything or gives a wrong answer.

**Cause of N15.** A member waits 35 s for a leader, and up to three minutes if its parts arrive. Each fellow had its own debt, so seven liars of 22 who took turns held the floor for 1,260 s.

**Fix.** The longer credit is shared. Once a member has waited three minutes for nothing, whoever led, each leader has 35 s, until loads that reach the log pay that off. The seven now get 390 s.

**A second fix.** From then on a member also gives way only to fellows of better rank. The best-ranked member that lacks anything then leads, and the others wait for it.

**What is left.** Each liar who outranks that member still gets its 35 s. In a handoff, where all lack the batches, k liars do so about once in 3^k. One debt for all would leave an honest leader no credit after a liar, and all would lead at once.

**Test.** `liars_who_take_turns_get_one_long_credit_between_them` and `after_the_long_credit_a_member_waits_only_for_liars_who_outrank_it` in `node/src/keeping/floor/tests.rs`, and an expected failure beside them.

**Cost.** After a liar's three minutes, an honest leader may be joined by one of better rank, or by any if its first load takes over 35 s.

**N16.** A leader that is out of reach for over 5 s cannot be told from a dead one. If it comes back, two carry the same batches for an entry or two. Nothing more was tried.
