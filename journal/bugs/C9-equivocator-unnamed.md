# C9. A council member that was caught signing twice was never named

**Status:** fixed

**Found by.** The review of the council at db05a7c.

**How it showed.** An honest member's engine logged that it had caught the lab's `equivocator`. Two epochs later there was no verdict, and the liar still sat.

**Cause.** The engine's reports of conflicting votes were dropped. They would prove nothing to outsiders anyway, since a quorum can forge any member's.

**Fix.** Each vote travels with its member's own signature on a ballot, and counts only with it (`council/src/ballots.rs`). A member that sees a vote for another proposal than the leader gave it
shows the leader's ballot to all. Two that conflict go in the log, where anybody can recheck them.

A ballot names its voter's incarnation, which is drawn at each start. Two of one incarnation name the voter, as `two-faced`: no old disk can explain them. Two of different incarnations
only cost it its seat. A liar can choose that case, and no more can be done about it: [K47](C5-K47-old-council-disks.md) shows that an honest member may do the very same.

**Tests.** `network/traitors.rs`, `a_member_that_is_caught_signing_twice_is_named_within_an_epoch`. In `rules/council.rs`, `nothing_that_an_honest_member_signs_gets_it_named` and
`a_member_that_votes_twice_makes_way_and_is_named_unless_it_may_have_restarted_between`. The test that rival proposals fork nothing now allows that one verdict.

**Cost.** 96 bytes and an Ed25519 signature for each vote. A new channel between members, a new accusation, a new entry, and a set of suspects in the state.

**Second reading.** No way was found to frame a member, and none was named or unseated when put back on old disks. A liar can push its own ballot out of a member's memory with 128 others.

**Planted.** The ledger's two tests of ballots fail if a restart between the votes excuses nothing, and that of innocence also if any two ballots conflict.
