# X3b. Members pledged to a start whose records they lacked

**Status:** fixed. The fix below, and what it left open, have since [made way for another](../lost-records.md)

**Found by.** A tester of the fix of [X3](X3-decree-beyond-the-records.md).

**How it showed.** A committee signed a batch, one member alone got its block, the council was lost, and that member lost its books. A decree with every pledge then made all the
partition's trips unreadable, in two ways. Either one intact member was off while it was made, or one was a councillor and the groups took over ninety seconds.

**Cause.** Only the draft looked at whether a start could be followed to, and it guessed from the members' heights. With three answers it needed the damaged member, and so took its state.
The others had refused to jump there, but pledged. And a councillor jumped without the records after a minute, so it could no longer pledge to the lower state.

**Fix.** A pledge now says that the member is at the start, and has its partitions' recent records (`log/decrees.rs`). It is bound at once, follows the log that far, and signs then.
So t+1 honest members of each pledged committee have the records, whatever the draft guessed. A node of an earlier era may obey the decree that lies on its way.

A councillor no longer gives in after a minute. So intact members never get ahead of the records while the log stands still, and once 2t+1 of each committee are up, the draft finds a start that they can all reach.

The draft goes only by committees that must pledge. If there is none, it starts no higher than over a third of the nodes that show any log have come.
Those may all lack the records: after an earlier decree, new and wiped nodes jump to its era without them. So where t+1 members of a committee are behind, the drafter and each signer
then fetch and prove that partition's recent records. If nobody hands them over, the draft starts where those members are (`client/src/survey.rs`).

A member looked for missing records only at each new block, so one that rotted while the log stood still kept it from pledging. It now also looks every ten seconds (`log/upkeep.rs`).

A node that handed over one record in each reply kept its place as the first to be asked, and could draw a jump out. It now goes last (`follower/records.rs`).

**What remains.** With `--unpledged` for every partition nobody pledges, and over a third of the nodes that show any log can still lead the draft beyond the records, in two ways.

- Fewer than t+1 members of the committee answer from an earlier state. Going by fewer, or by any node's earlier state, was considered and not built: one liar or one old disk could then
  take every partition back as far as it liked whenever a record is missing. Refusing to draft would leave no way out when a record is gone for good.
  See `bystanders::open_bugs::a_decree_that_hears_only_t_members_does_not_start_beyond_the_records`.
- Liars show the records to the drafter and the signers, and to nobody else. The decree would have to carry the records, which changes its format. That was not built, and has no test of its own.

A member that was off during an earlier decree may obey it at a damaged member's state. They are then t+1, and the partition needs `--unpledged`, which starts where the others are.
A tester of this fix found that, and it has not been mended. See `bystanders::open_bugs::a_member_that_missed_a_decree_does_not_obey_it_beyond_the_records`.

A member that is kept from a record while
the council makes blocks still jumps without it, as does one that obeys a decree. It then withholds its pledge until it has the record, and counts as one of the t.

**Test.** In `network/bystanders.rs`: `members_pledge_to_no_start_whose_records_they_lack`, `a_councillor_does_not_follow_a_damaged_member_however_long_the_groups_take` and
`a_decree_that_needs_no_pledge_does_not_start_from_a_damaged_members_state`. For the draft's own look at the records, `a_decree_that_needs_no_pledge_does_not_follow_most_nodes_beyond_the_records`,
for rot, `a_member_mends_a_record_that_rots_while_the_log_stands_still_and_pledges`, and `a_node_that_drips_records_is_asked_last` in `client/tests/terms.rs`. `decrees::a_member_that_missed_a_decree_and_is_bound_to_its_rival_can_pledge_to_the_next` guards the way through an earlier decree.
Older tests bound nodes to starts that nobody had, and took the signature as the sign of it. They now read the node's folder, and also check that it signs at the start and nowhere else.
K5's first test of a relay now destroys that relay's books.

**Cost.** With a damaged member ahead and under 2t+1 intact ones up, the groups learn only at the pledges that they must start more and draft again. A member that is behind pledges later.
If a recent record is gone from every disk, its partition needs `--unpledged`, and a stopped log that waits for a councillor who must jump over it needs a decree. No format has changed.
A draft that needs no pledge may fetch a partition's recent records, and if their only holders are down it starts earlier, for all partitions, and says so.
