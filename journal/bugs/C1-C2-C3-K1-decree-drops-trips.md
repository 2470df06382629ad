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

**What is left** of C2: a decree with `--unpledged` may drop a re-sharing by that committee. Its members have replaced the sharing that the new log names, so those batches show as lost,
though every disk has a good sharing. The test below met this by chance, through a top-up, and now stages each case apart: see
`open_bugs::trips_that_an_unpledged_committee_shared_anew_in_dropped_blocks_still_count`. That is the case that failed, and it fails every time. The other half keeps every assertion, and a second reader checked both. The fix is yet to be tried: keep the dropped `Reshared` records of the batches that
the decree kept, and have their signers sign them again in the new era.

There is one more gap. A committee that was both drawn and seated in dropped blocks is not asked. That takes an empty partition or a rescue, or else 2t+1 of its predecessors would have synced the draw.

**Tests.** In `decrees.rs`: `a_decree_keeps_the_trips_of_a_committee_that_missed_their_block`, `a_decree_without_the_holders_says_so_and_they_leave_their_own_log_for_it` and
`a_node_pledges_only_to_a_signed_decree_that_keeps_all_it_has_and_then_takes_no_more`. The ledger's `snapshots.rs` has the rules for pledges. One of its tests
held that a reader beyond a decree refuses it, which was C2, and now holds that it obeys.

The first case of C1 can no longer be staged: its driver gets no receipt until the trips are safe. By hand, ten nodes with epochs of 12 s lost their council three times under a steady load.
All 5,560 acknowledged trips were counted, and clients that started from each of the ten followed one log.

**Cost.** Loading five trips on a local committee of four took a median of 105 ms, against 101 ms before (25 runs each, by turns, on a busy machine). Real links add a round trip.
Every node syncs each block that has entries, and each snapshot. A receipt takes a round trip more, and needs 2t+1 members even for trips that were saved before.
A signed decree can be called off only by hand. Decrees, the state, `Follow` and a batch's link have new formats.

**Second reading.** It tried liars and laggards among the pledgers, crashes between the writes, and rival decrees. A decree that was signed and given up could have stopped any node that was
behind. A node now pledges only if it has some of the log and that stands still, which leaves a node that has just come back from an outage open to it.
A full disk keeps a node from starting just after a decree. A job that is dropped before its admission is waited for until the command's timeout.
