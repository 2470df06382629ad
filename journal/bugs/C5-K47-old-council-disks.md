# C5, K47. Council members with old disks voted at once, and the log forked

**Status:** fixed wherever an honest member that can be heard knows that the disk is old. For the rest no fix is possible.

**Found by.** The review of the council at db05a7c (C5). The project had already admitted K47.

**How it showed.** Two of four were put back from backups, and started with a third that had been off. They made a second branch, with 46 of 69 acknowledged uploads.
After the first fix, a member with an old disk still voted anew beyond the last receipt as soon as one liar said that it was starting too.

**Cause.** A member that the council could not run without trusted its journal, and never looked for a sign that it was old. The bound on its earlier votes rested on others' reports,
which were too low while those replayed their journals.

**Fix.** `council/src/rejoin.rs` has the arguments.

- While the council runs, a member puts a random token in the log and votes only after that block. This rests on nobody's word.
- When it has stalled, the member hears the heights of the committees, as before, fetches every final block, and has the others hand back its last vote. A block that it led or a vote that it
  signed beyond its journal's end proves the disk old. It notes that on disk.
- Such a member waits until every other has been heard, and all who remember, f+1 at least, have voted to nullify one view. It then votes only to nullify that view and the next.
  Every vote is signed behind that bar (`scheme.rs`).
- A member without such proof waits four seconds for those who have not answered, whatever the others say.

**Why no more is possible.** Take members M, L, A and B, with A silent. Either A is dead and M has only restarted, and then M must vote (P17). Or A is slow, L lies, and M's disk lacks
a vote that only L and A saw. M hears the same in both cases. So a disk that no honest member in reach knows to be old counts among the f.
Likewise, once f+1 disks are old the log can go on only with their votes. Their vote to nullify may then contradict a forgotten one, which can fork the log only if the liars and
the old disks together are a quorum. Blocks that a receipt rests on are safe even then.

**Tests.** In `council/tests/council.rs`: `a_member_with_an_old_disk_does_not_make_up_a_quorum_while_another_is_unheard`, `two_members_with_old_disks_vote_only_once_both_others_have_given_up_the_view`
and `a_disk_is_found_to_be_old_by_a_vote_that_others_saw_though_its_member_led_no_block_since`. In `decrees.rs`: `council_members_with_old_disks_catch_up_before_they_vote` and
`a_whole_council_with_old_disks_makes_no_second_log`. What is left: `open_bugs` in `rejoin.rs`.

**Cost.** After a general outage the log waits for the committees, and four seconds for absent members. If old disks and absent members together are more than f, it waits until the absent are back,
or for a decree; with more than 2f old disks it needs a decree. Each start adds 33 bytes to the log. The members' answers to one that starts have a new format, and a term's folder has a file `bar`.

**Second reading.** A node that first named a height of an earlier era was never asked again. Now it is.

A second reader of the later fix put a member back on a copy of its live disk three times, twice with another killed too. It said that its disk was old, and every count was exact.

**Second reading of the proof.** It assumes that a vote is known only to those whom it was sent to, so we tried having M lodge each vote with others first. Among the council that fails: M can wait for only 2f of
the 3f others, when it lodges and again when it asks, and those two sets may share only the f liars. It would work with 3f+2 members, which is to say that the old disk is one of the faults.
Lodging with a committee fails where the committee is the same four nodes, and elsewhere the log must go on when a committee has lost its quorum, so as to replace it. A lease on a range of views tells M only
that it may have voted, which is true after every crash. A counter in hardware would do, and volunteers' machines are not assumed to have one. The proof stands.
