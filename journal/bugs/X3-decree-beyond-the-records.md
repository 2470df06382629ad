# X3. A decree started beyond a record that nobody had

**Status:** fixed but for [its limits](../../docs/design/log.md#limits). The fix below, and what it left open, have since [made way for another](../lost-records.md)

**Found by.** A tester of the council and the committees.

**How it showed.** A hundred trips were acknowledged. The committee signed one more batch and was killed before its block, and then the council was lost. One node with no seat had followed
it. After a decree with every pledge, no job was answered and no upload saved. The members said that they held nothing, and the only way on was to give all the trips up.

**Cause.** The decree started from the highest state that any node showed. That counted a record which only the council's books had had, since a node with no seat kept none. The members
jumped to its snapshot, pledged, and waited for the record for ever.

Starting lower is not enough: another partition's committee may have given receipts in the later blocks.

**Fix.** No honest node has a state without its records, and a decree starts from a state that an honest node has.
- Every node keeps what only the council kept: each partition's records since its oldest committee was drawn, and the re-sharings. A member that lacks some asks everybody.
- A node fetches those, and the recent public records, before it jumps to a snapshot (`log/jumps.rs`). They are synced before the snapshot is written.
- A draft starts no higher than the committees could follow: t+1 members of one, or a member whose pledge is needed (`client/src/survey.rs`). What a liar, or a node that has lost its books,
  alone has was never acknowledged, and is dropped.

A record that is gone must not keep nodes from the log. So a node jumps without it once it has asked everybody twice and the council has made a block in between. This first fix
left two ways for one damaged member to lead a decree beyond the records: see [X3b](X3b-pledges-without-records.md).

**What remains.** If every copy of a record is destroyed, a seat still stops there, and the batches before it count as lost too. That takes more than t damaged disks in the committee, and every node's
for a recent record. Having the members disclaim only the later batches is not enough: the earlier records are proved against the whole history, which takes the hash of the missing one, so no new member could
get them, and the drivers' sequence numbers would be unknown. The log would have to take a history with a gap. That was thought through, and not built.
See `bystanders::open_bugs::a_record_that_every_disk_has_lost_costs_no_earlier_batch`.

**Test.** In `network/bystanders.rs`: `a_committee_gets_the_records_that_it_missed_from_a_node_that_followed_the_lost_council`, `…_that_jumped_over_them` and
`a_node_that_shows_a_state_without_its_records_costs_no_earlier_batch`. `records_that_nobody_has_keep_no_newcomer_from_a_log_that_grows` holds the exception.
Two older tests knew who keeps which books. One in `remains.rs` now expects the latest records at a member too, and one in `disks.rs` destroys its book at every node. The expected failure of K20
no longer failed on 60 trips, and now has 200.

**Cost.** Every node keeps about an epoch's records of all partitions, as councillors did: 81 bytes an upload, or 160 MB if each of two million drivers sends one. A newcomer fetches them before it
follows the log. A member has its own partition's twice. A draft and each signature take twenty seconds more if some node is ahead and cannot be followed. No format has changed.
