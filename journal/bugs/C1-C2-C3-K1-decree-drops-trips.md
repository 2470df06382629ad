# C1, C2, C3, K1. A decree dropped acknowledged trips, stranded a committee, and left two logs

**Status:** partly fixed

**How it showed.** 1,003 trips had receipts, and after a decree `count(*)` gave 1,000 with nothing excluded (C1). Holders that were a few empty blocks beyond a decree
never followed it, and the documented cure deleted their shares (C2). An old council that came back went on beside the new, and gave receipts (C3).

**Cause.** A decree asked nothing of those who hold the data. A receipt needed only the council's block, which no other node synced. Nobody promised to leave the old log,
nobody was told to, and a node beyond the decree's start could not go back.

**Fix.**
- A node syncs a block with entries before it acts on it. A receipt, and a withdrawal, waits until 2t+1 members say that they have got that far.
- A decree needs pledges from 2t+1 of every sitting and incoming committee. A node pledges, on disk and outside `data`, only if a majority has signed and the decree keeps all
  that it has. It then takes no more of the old log. Decrees are ranked by when they were drafted, and a node obeys none below its pledge.
- `--unpledged` goes on without a committee. The state keeps that, and every later answer lists it.
- Every node and client obeys a decree whatever its height. A node does so by starting again, with its books cut where the logs part. Its seats stay.
- A caller of an earlier era is always sent the decree, and the new council pushes it to the whole roster.
- A committee that a decree went on without may have shared batches anew in the dropped blocks, and forgotten the sharings that the new log names. The state marks each committee that
  is older than a decree. Its members offer any sharing of a kept batch that has the log's papers, and it is [salvaged](K4-passed-over-holder.md).
- A decree asks only the committees that it knows of. So a committee takes its seat only once 2t+1 of some sitting one have its draw on disk, and no decree starts from before the first draw.
- A decree that was signed and given up could be shown to a node that was behind, which then took no more blocks. A decree now names the committees that it needs. A node that hears from
  2t+1 of one that they are beyond it takes its pledge back, since t+1 honest members will never give theirs. Nobody pledges to a decree that is over a week old.
- Positions go on from the next billion, so a version that was dropped is refused, and never taken for another.
- A node that cannot write its snapshot starts after a decree all the same, and vouches for nothing until it can.

**What cannot be prevented** of C1. If no committee in the whole network has a quorum, a new one sits without that word, or nothing could be rescued. Let t+1 honest members of the only
committee be cut off, and the rest of the network draw another, which gives a receipt. Then let all who saw that draw fall silent, and the first come back. The groups see exactly what they would
if those had been lost before the draw, in which case they must be able to decree with the old committee's pledges (P49). So they do, and the receipt is lost. It takes more than t faults in each of two committees.
See the ledger's `open_bugs::a_decree_that_misses_a_committees_draw_keeps_its_batches_or_says_that_it_may_not`.

**A handoff in the dropped blocks** (C2). If the groups go on without a committee that is alive, under a council that is alive too, it may hand its partition over and erase its shares.
That cannot be prevented, since it must erase and cannot know of the decree. So it is mended. A node that obeys sets aside its seats on the committees that are dropped, whose tenures will be given out again, and keeps
its books (`seat/orphans.rs`). A member whose own store is empty names those committees in the new log. On the word of t+1 the log takes one back as outgoing, under a new tenure, and the batches are salvaged from it.
What is set aside is erased once no committee from before the decree is left. The test is `trips_that_an_unpledged_committee_handed_over_in_dropped_blocks_still_count`, which was an expected failure, and the
ledger's `a_committee_that_a_decree_dropped_is_taken_back_…`. It costs a new entry, a tally in each custody, and a file `data/heirs`. It trusts the old council's draw.

**What is left** of C2. A member names nobody if the dropped blocks erased withdrawn trips or split the partition. The heir then has zeros for trips that the new log counts, or half of each batch, and an answer from those would be wrong.
To mend the first, the new log would have to take the dropped withdrawals over. Members also know only the committees of their last state, so after several dropped handoffs t+1 may not name the same.
See `open_bugs::trips_that_were_handed_over_in_dropped_blocks_still_count_though_others_were_withdrawn`.

**Tests.** In `decrees.rs`: `a_decree_keeps_the_trips_of_a_committee_that_missed_their_block`, `a_decree_without_the_holders_says_so_and_they_leave_their_own_log_for_it` and
`a_node_pledges_only_to_a_signed_decree_that_keeps_all_it_has_and_then_takes_no_more`. The ledger's `snapshots.rs` has the rules for pledges. One of its tests
held that a reader beyond a decree refuses it, which was C2, and now holds that it obeys. For the last five points: `trips_that_an_unpledged_committee_shared_anew_in_dropped_blocks_still_count`,
which was an expected failure, `a_committee_takes_its_seat_only_once_a_quorum_of_the_last_has_its_draw_on_disk`, `a_node_that_is_shown_a_decree_which_was_given_up_follows_the_log_again`,
`a_node_that_cannot_save_a_snapshot_starts_after_a_decree_and_saves_one_when_it_can`, and the ledger's `a_version_that_a_decree_dropped_is_not_taken_for_another` and
`a_decree_cannot_start_from_before_the_first_draw`.

The first case of C1 can no longer be staged: its driver gets no receipt until the trips are safe. By hand, ten nodes with epochs of 12 s lost their council three times under a steady load.
All 5,560 acknowledged trips were counted, and clients that started from each of the ten followed one log.

**Cost.** Loading five trips on a local committee of four took a median of 105 ms, against 101 ms before (25 runs each, by turns, on a busy machine). Real links add a round trip.
Every node syncs each block that has entries, and each snapshot. A receipt takes a round trip more, and needs 2t+1 members even for trips that were saved before.
A decree to which more than t of every committee have pledged can be called off only by hand. Seat takes a round of calls more, and waits for up to a
grace period if no committee answers. Decrees, the state, `Follow` and a batch's link have new formats.

**Second reading.** It tried liars and laggards among the pledgers, crashes between the writes, and rival decrees.

A later reading found that members who had obeyed a decree counted as beyond it, so that a slower node took its pledge back (`a_node_that_cannot_keep_a_decree_keeps_its_pledge_when_the_others_obey`). It also found that a split
dropped the sharings that the log had never named, and that jobs could read them. All three are mended.

**Under load.** The checker lost the council twice under load, with t of each committee silent and t on old disks, and then brought a quorum back from old disks. All 529 acknowledged contributions were counted,
and a newcomer found the last census through every node.
