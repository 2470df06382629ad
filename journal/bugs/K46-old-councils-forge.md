# K46. A quorum of any past council could forge the log for ever

**Status:** fixed for a follower that has seen that council's term end, and has not been away for a day since. No fix protects one from the council of the last state that it has, or from a later one. For deeds it is fixed at any age, but for the council that a decree cut and later ones, where no fix is possible.

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** By reading, and in a test. 2f+1 members of one term who kept their shares could sign any block or snapshot. A recent checkpoint was no defence: they could sign the next block.

**Cause.** One key was handed on from term to term, so that a follower need know nothing of who sat. A signature does not show whose shares made it.

**Fix.** A council has two keys.

- The *term's* key is made afresh by the dealers, along with the resharing. Votes, blocks and the beacon are under it alone, and the state has it.
- The *lasting* key is handed on as before. It only endorses snapshots, for those who have nothing else: newcomers, pages and `verify`. A snapshot needs its term's signature too.
- A council signs for the next term's key before it makes its last block. The state keeps those signatures for 288 terms and an eighth, which is 27 hours (`ledger/src/council/succession.rs`).
  A follower whose state is younger than 288 terms jumps only to a snapshot whose key has been signed for from its own on. One whose state is older, by its own clock, is a newcomer, also if the log has stood still for so long.
- `recover` goes on from the group's own last state, unless no node has come so far.
- A decree starts the chain anew. Every council of the new era comes after all that a follower of the old one knows.

Having sitting members sign each block with their own keys would have cost another round, and f+1 signatures a block. A second point of the one sharing would have needed no second dealing, but whoever knew the lasting key would have counted as one more liar.

**What cannot be fixed.** Take a follower whose last state is of term T, which may be the founders'. Whoever has the secrets of a quorum of T, or of any later term, can go on from there, with later terms of their own.
Their messages are distributed exactly as the true network's, and the follower must follow that when all whom it knows are gone. So no check tells the two apart. That takes in every newcomer, and pages and `verify`, which start from the charter.
It also takes in whoever has been away for a day, whom 288 councils could mislead with a chain of any length. A longer chain would spare it only the earlier ones, for 16 MB a year on every node.

Members erase their shares after each term, also when they [leave](C10-leaver-keeps-its-share.md), so it takes 2f+1 of one term who lie or whose disks are found.

**Deeds.** A [dropped committee's deed](C1-C2-C3-K1-decree-drops-trips.md) at first counted by the lasting key, so any past council could name its accomplices as heirs, and erase or change a partition that had too few holders.
Now a deed bears its term's signature, and its holder keeps the successions that its snapshot remembers. The new log takes those one an entry, from the term that the decree cut, and the deed only under a key that they lead to.

A deed that was made over a day after that start lacks the first successions. A first fix therefore let the lasting key count again after a day, which a forger could wait for. That is gone. Such a deed now waits, with its shares, until a majority
of the groups signs `accept-term` for the key that its holders log. That signature counts in its own era only, since to a later decree the term may be a past one. Keeping every succession instead would cost each node 16 MB a year, and each newcomer a download of them all.

It costs a new entry and a new resolution, a pairing and a block for each dropped term, about 80 kB in each seat's deed, and in that rare case a second act of the groups. The day is 288 terms, so short epochs shorten it.
In `rules/heirs.rs`, `a_council_whose_term_had_ended_…` and `…_a_day_later` were both expected to fail. See also the two tests after them, and `heirs::trips_whose_deeds_cannot_show_their_descent_…` on processes. Each fails with its rule taken out.
A second reader ran rivals' terms, the founders' signatures on a key of their own, and twenty days without the groups, and found no way in. It could not refute the proof that follows.

**The council that was cut cannot be stopped** (`open_bugs` in `rules/heirs.rs`). A committee that did not pledge may stay out of reach for any time after the decree. Until it hears, its last state is of the term that was cut or a later one, and it must
obey that council and hand over when told to (P17). So a quorum of that term draws its accomplices, and the committee gives them the partition, signs whatever the design has it sign, and erases its shares. The accomplices then have all that true heirs would have,
and nobody else has the trips. The new log must take true heirs back (P2), so it takes these, and if it refused them the trips would be lost all the same.

Signatures of the givers on a deed would stop that quorum only where the committee has obeyed the decree and lost its own quorum. Every handoff would have to gather them, and every heir to keep them back to the founding, since a decree may start anywhere. That was not built.

**Second reading of that proof.** The forgers lack the groups' keys, which the proof had passed over. But a signature of the groups on a state is only a later charter, and the councils since can forge from there.
To stop that the groups would have to sign every five minutes, with keys that are meant to be offline, and no client could start without them (P17, P18). The word of nodes of many groups is no help, since a quorum's disks hold such nodes' keys,
and a newcomer cannot know which vouches were withdrawn. Nor is asking many nodes: that can show two logs, and not which is true. The proof stands.

**Tests.** `client/tests/terms.rs`. The expected failure had ended a term that no other followed, so that the founders still sat. Under the same name it now goes through whole rotations, and tries each past council.
What cannot be fixed is in `open_bugs` there. With real members, `council/tests/terms.rs`: the next term's blocks fail under the old key, and a wiped member gets both shares back.
In `rules/council.rs`, `a_liar_cannot_spoil_the_signature_on_the_next_terms_key`.

**Second reading.** It found no way round the chain, and ran seven councillors with a liar, kills and old disks through six terms. A member with a fast clock would never have signed for the next key,
so that with f liars the term could not end. It now signs without waiting for a fresh block (`council::members_to_whom_no_block_looks_fresh_…`).
A reader of that mend tried a member that replays an old log. Its seat follows its state, so it signs for a succession only with that term's share, but for a moment after a jump. A later key's word for an earlier term counts with no follower that has passed it.
The bulletin in a decree's pedigree is checked by the lasting key alone, so a past council can spoil it, for readers whom it could mislead anyway.

**Cost.** A resharing, its records and a repair are twice as large, and a rotation takes a block more. With all members on three busy cores, a rotation of 13 took about 4 s where it had taken 3.5.
One of 31 ran out of time once or twice before it got through, and took 50 to 90 s where it had taken 13. With 200 nodes on saturated cores, a council of 31 rotated five times in ten minutes, each at its second or third attempt: terms of 60 s lasted 100 to 150, and blocks went on. A snapshot takes two pairings to check, and a jump one more for each term. The state has 51 kB more,
and up to 3 MB if terms are cut short all day. A node checks the blocks before a term's end twice when later ones come with them. The formats of the state, snapshots, exported answers, motions, letters and the share's file change.
If a follower's clock is over three hours slow, or the log's jumps ahead, one that has missed over 288 terms may have to wait until its state is a day old.
