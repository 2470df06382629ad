# C1, C2, C3, K1. A decree dropped acknowledged trips, stranded a committee, and left two logs

**Status:** fixed, but for a rest of C1, which was [narrowed later](C1b-receipts-of-a-stranded-network.md)

**Found by.** The review of the council at db05a7c (C1, C2, C3). The project had already admitted K1.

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
- Positions go on from [far beyond](C23-rival-decrees-share-positions.md), so a version that was dropped is refused, and never taken for another.
- A node that cannot write its snapshot starts after a decree all the same, and vouches for nothing until it can.

**What cannot be prevented** of C1. If no committee in the whole network has a quorum, a new one sits without that word, or nothing could be rescued. Let t+1 honest members of the only
committee be cut off, and the rest of the network draw another, which gives a receipt. Then let all who saw that draw fall silent, and the first come back. The groups see exactly what they would
if those had been lost before the draw, in which case they must be able to decree with the old committee's pledges (P49). So they do, and the receipt is lost. It takes more than t faults in each of two committees.
See the ledger's `open_bugs::a_decree_that_misses_a_committees_draw_keeps_its_batches_or_says_that_it_may_not`.

A second reader tried to refute this, and could not. The new committee could withhold its receipts, but then none would be given after a rescue. A decree could need half of the roster too, but P49 promises one
with the committees alone. The receipt could be restored when its holders come back, but versions that were made meanwhile lack it. The statement was too narrow, though. Seat waits only for a grace period, so a committee that is
so slow counts as having no quorum. And the word of any one committee suffices, so a decree that does without that one can drop another partition's draw, which its answers do not list.

The answers cannot even say that it has happened. The groups and the pledgers hold the same bytes in both cases, so a notice would have to go on every answer after every decree. It would tell nobody anything, and bring no trip back.

**A handoff in the dropped blocks** (C2). If the groups go on without a committee that is alive, under a council that is alive too, it may hand its partition over and erase its shares.
That cannot be prevented, since it must erase and cannot know of the decree. So it is mended.

At first t+1 of its members named their heir. That lost the trips if the dropped blocks had split the partition or erased withdrawn trips, or if the givers were gone or had last seen different heirs. Its second reader found two more ways.
A committee that was incoming at the decree's start, and filled afterwards, was let go at the next draw for having nothing. And a committee could be topped up from a later one, with zeros that the new log knew nothing of.

Now the holders speak for themselves. Every checkpoint covers each committee's *deed*: its members, its range, and the uploads that it has zeros for. A member writes its own into its seat's folder, and until then signs for no Release
and erases no store that has split. After a decree that does without a committee, the log takes back any dropped one that shows its deed, while it knows of too few holders (`state/heirs.rs`).
- Tenures jump as positions do, so no folder need be set aside. Those of dropped committees stay until none from before the decree is left.
- The log takes the deed's withdrawals over, and appoints its latest committee anew, so each still has zeros for just what was erased at its draw. No member sends its zeros to an earlier committee.
- A leader salvages a batch from several heirs whose ranges make up the partition's (`keeping/jigsaw.rs`). A member that missed the split copies its half from the whole.
- A committee from before a decree is taken to have had every batch, and does not split. An analyst waits for its salvage as for a rescue, where it gave up after ten seconds.

Each of these rules has a test that fails with it taken out, but for the analyst's wait. They are in `network/heirs.rs` and `rules/heirs.rs`, with `decrees::trips_that_an_unpledged_committee_handed_over_in_dropped_blocks_still_count` and `…_though_others_were_withdrawn`. That was an expected failure which also
wanted the withdrawn trips. Nobody has those, so it now wants the others, the withdrawal listed, and the driver's trips counted when they are sent again.

It costs a hash more in each snapshot, a synced file for each seat, and a wait for the next checkpoint before Release, which has nearly always come. A withdrawal that is taken over does not wait for nine others.
It trusts the old council's key, and that no dropped committee has since been captured, for as long as the log seeks heirs. After a decree that every committee has pledged itself to, it trusts neither.
That must be the key of the term that was cut, or [descend from it](K46-old-councils-forge.md). A partition that is neither salvaged nor given up keeps every dropped committee's shares on disk.

Its second reader dropped a withdrawal, a split and several handoffs, wiped one heir's member, had another lie in the salvage, and killed three nodes amid it. The answer was exact. By reading, it found that after two decrees
an empty half could pass for a later batch's, and spoil its seal. That is mended.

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
