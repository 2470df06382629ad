# C4. One relay, with no key, could fork a node or a client for good

**Status:** fixed, but for short branches, where no fix is possible in a bounded state

**Found by.** The review of the council at db05a7c.

**How it showed.** A relay sent the empty stand-in in place of a term's last block. The node took it, dropped that block's entries and never saw the term end.
Followers also went on with the blocks of another branch, at the right height.

**Cause.** A follower checked the first new block by its height alone. The stand-in has the last block's height, and is the true parent of a final block.

**Fix.** `Tip` has the last header's digest. Every block must name it, or the stand-in after it if it ended a term, whether it comes from a relay or from the
node's own seat. A genuine block that does not is refused, and logged as an error: "there are two logs". No certificate is good for, or leads through, a stand-in.
The state keeps *landmarks*: the digests of four blocks for each power of two in their age. A follower refuses a snapshot that has another block at any of its own.

**What is left.** It sees its branch only if that is at least a third as long as the jump. A shorter one it leaves for the snapshot's without a word. Suppose that it saw every one. Let a council make two blocks at each of H heights,
and go on with either. Whoever has one of the two and jumps to the end learns whether it was chosen, and so all H choices can be read from what the network still has then. That takes H bits, and as many nearly for a good guess. So
somebody must keep something of every block for ever, about 1 GB a year as digests, and no follower could jump without that node's help. More landmarks only change the third.
It takes a council with more than f faults to make two branches at all, and the follower keeps nothing of its own: its books are checked against the new state, and it computes only on sharings that those name. See `open_bugs::a_replica_does_not_jump_from_a_short_branch_to_a_far_snapshot_of_another`.

**Tests.** `a_relay_cannot_pass_the_stand_in_off_as_a_terms_last_block`, `a_replica_does_not_go_on_with_the_blocks_of_another_branch` and
`a_replica_does_not_jump_to_a_snapshot_of_another_branch` in `client/tests/blocks.rs`;
`lying_relay::a_relay_cannot_put_an_empty_block_in_the_place_of_a_terms_last`.

**Cost.** A snapshot has about 4 KB more, in a new format.

**Second reading.** It found nothing to mend.

**A second reader of the proof** found a gap, and closed it. A follower at height h also has all the choices before h, and might tell its branch by those, with the help of an accumulator. But the choices can be read one after another: whoever knows the first h-1 can play
that follower, and so learns the next. Nor does it help to let the follower ask, since the answers come from what the network keeps. The keys of the terms do not tell branches apart within a term. Keeping a day's digests would show every branch to a follower that
was away for less, and none to the rest. Refusing every jump that cannot be proved would strand honest followers (P17). The proof stands.
