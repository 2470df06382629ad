# C1b. Crashes alone let a decree drop a new committee's receipts

**Status:** partly fixed

**Found by.** Reading the argument that [the rest of C1](C1-C2-C3-K1-decree-drops-trips.md) has no fix. A test with real nodes then showed it.

**How it showed.** The only committee was killed. Four others were drawn, and acknowledged 20 trips. They were killed with the council, the first committee came back, and a decree had every pledge. With all nodes up again, 20 of 40 trips were counted.

**Cause.** A new committee sat at once if none had a quorum to keep its draw from a decree.

**The wrong guess.** The argument was that a committee which waited could give no receipts after a rescue. But a rescue takes t+1 members, and so many who have the draw leave too few for 2t+1 pledges. Only the case with t or fewer need wait, and there no rescue is possible anyway.

**Fix.** Nobody signs for Seat while every sitting committee has at most t members present, and some trips have at most t holders present (`is_stranded` in `keeping/succession.rs`). That ends when members come back, or the groups give those trips up.
The log's rules are unchanged.

**What is left.** A decree can still miss a draw in these cases. Waiting in any of them could be for ever, since the other members may never return.

- Between t+1 and 2t members were present, and some of those lied, lost their disks, or had not written the draw.
- No trips were stranded, or the groups had given them up.
- The decree does without the only committee that saw the draw.

**Tests.** `a_committee_whose_draw_no_pledger_has_seen_gives_no_receipt_that_a_decree_drops` in `network/decrees.rs`, and the one before it for the way out. The ledger's expected failure stays.

**A fault test that it failed.** `with_too_few_holders_contributions_go_on_and_jobs_wait_until_one_more_is_back` killed three of the only committee, and demanded just the receipt that a decree can drop. P17 lets work wait there, and P102 lets no receipt be lost.
It now has two partitions, with the same steps and assertions. The test before it has the old network and fault, and demands the receipt once one member is back.

**Cost.** While 2t+1 members of every committee are away, uploads wait, as jobs did already.
