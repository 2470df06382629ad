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

## Read once more

No fix was found. These were thought through, and none was built.

| Idea | Why it fails |
| --- | --- |
| A committee without witnesses sits only once a majority of the groups has signed for its draw, since they sign decrees too | It is sound. But the rescue from t+1 members would then wait for people, just when those are the last holders. That trades a loss which needs a decree for one which needs only one more crash. |
| It sits, and rescues, but gives no receipt until witnesses or the groups have its draw | The same wait, for every upload after a storm. P17 promises progress there. |
| Take such a committee back as an heir after any decree, and append its batches | The log would trust the old council's key for ever ([K46](K46-old-councils-forge.md)). Versions in between would still lack the trips, and drivers who had sent them again would count twice. |
| A decree needs pledges from most of the roster too | All who saw the draw may be a minority, and P49 promises a decree with the committees alone. |
| A driver's client sends again whatever a decree has dropped | It mends only for drivers who come back with their files, who can already do so. |

## Witnesses who are asked, and the sound rule tried

**Crashes alone could still do it.** "Present" was the log's word, which a member earns by answering the registration, *before* the draw. Two members die, the other two answer and then die too, and the new committee sat on nobody's disk.
It now asks, and needs t+1 members of one sitting committee to vouch for the draw. It does without only once no trip is with sitting committees alone: there are none, or they have been sent on, which takes t+1 who have seen the draw.
`nor_does_one_whose_predecessors_died_between_their_answers_and_the_draw` in `network/decrees.rs` shows it. It costs such a Seat one more round of calls.

**The first idea above was then tried,** as far as its waiting goes: no Seat without 2t+1 witnesses. The simulator's `rescue`, in which the only committee loses t+1 members, gave this at seed 0.

| | Rescue | Seat and Release |
| --- | --- | --- |
| t+1 witnesses | 5.4 s | 0.3 s later |
| 2t+1, or the groups | 5.3 s | not in 600 s, and the run fails |

So the objection was wrong: the rescue does not wait for Seat, and no trip is put at risk. What waits is every upload and every job, until a majority of the groups has met and signed, whenever no committee has a quorum. In a network of one partition that is any t+1 deaths.
The fault tests demand that such a network goes on by itself, and the rule was taken out again. The groups' command was not written.

**Why nothing in between can do.** Take t+1 witnesses, of whom one lies. The other 2t members were only away, and with the liar they are 2t+1 who pledge. If all who saw the draw are silent, the groups hold the same bytes as if there had been no draw, when P49 says that they may go on.
So one of three must give: going on by itself after t+1 deaths, a decree with t members silent, or this case. And the groups' signature would bring no trip back. It would make the decree wait for that committee, or list the gap.

**What is left.** Some of under 2t+1 witnesses lie or lose their disks. Or no trip was at stake, or their senders could write down nothing of the log. Or the decree does without the only committee that saw the draw.
