# K55, K57. More lies that go unnamed

**Status:** partly fixed. A councillor that signs for rubbish or for a wrong piece is named. No fix is possible against one that takes care.

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** By reading, and with the lab's `stuffer`. A leader could fill its blocks with 2 MB of rubbish, or a member spoil the repair of a share, and each was only worked around (P8).
The rest of the two entries is C6, C9 and M10.

**Cause.** Honest leaders passed on other members' entries unread, so any block could be an honest one's. Pieces of a share bore no signature.

**Fix.** One test says whether an entry is *rubbish*: its first 64 kB are no item, or its first signature is forged (`ledger/src/warrant.rs`). It reads no state. Members pool none, and vote for no block that has any.
A leader signs a *warrant* for its block, with the era and the hash of each entry's head. That and one head are the evidence, which is under 200 kB however long the rubbish.
A helper likewise signs that its term of a lost share fits the point that the asker will work out. Each signer first makes the very test by which it would be judged, so no disk, clock, decree or quorum can make it guilty.
A helper whose own share has rotted gives no piece.

**Tests.** In `network/traitors.rs`, `a_leader_that_fills_its_block_with_rubbish_is_named` and `a_member_that_spoils_the_repair_of_a_share_is_named`. In `rules/council.rs`,
`a_leader_that_signs_for_rubbish_of_any_length_is_named_on_short_evidence` and `no_warrant_of_an_honest_members_gets_it_named_in_any_era`. `rules/walk.rs` holds that no entry which counts is rubbish.
`a_helper_whose_share_has_rotted_signs_for_no_piece` is in `council/src/repair.rs`. The test that a stuffer stops nothing now allows the one true verdict, and runs with a `sly-stuffer` too. The checker demands the stuffer's name.

**Cost.** A member checks one signature of most entries twice, and a leader signs each block. The council's own copy of a block has 64 bytes more, and so has each piece. There is a new accusation, and two new offences.
A liar can have each member check one signature for each message that it sends, a thousand a second at most. Evidence is kept in memory only, by every member that saw the block.

**Second reading.** It found no way to frame a member, and no entry that counts and is left out. It ran stale and rival decrees with old entries in flight, and both censuses were exact. It read the verdicts after one, and there were none.

**What cannot be fixed.** A liar can leave its warrant off. Its block is then refused, or its piece passed over, which is silence, and whoever says that it was rubbish could have made that up.
Or it proposes old entries again. An honest member whose node or link is slow submits the same, and the blocks are alike. So it is with forged signatures of a committee's seats, which only the state gives away, and an honest leader's may be behind.
Suppose even that every entry had to count on the state before its block. The liar then proposes questions of 16 kB and their cancellations, from an analyst of its own, or marks, which anybody may send. An honest leader that is sent those must propose them (P15).
In each case a rule that names the liar names an honest leader in the other run. A wrong piece can likewise come with a wrong mask, so that either of two helpers may be the liar.
The harm is bounded ([R2](R2-stuffed-blocks.md), [K35](K26-K35-K37-councils-way-back.md)). The expected failure is `open_bugs::a_leader_that_fills_its_block_with_idle_marks_is_named`, in `client/tests/blocks.rs`.

**A lying gateway cannot be named.** Its replies carry others' signatures and none of its own, so a forged one looks the same as one that its caller made up. If gateways signed
their replies, a liar would leave the signature off, which is silence, and lose nothing: a forgery is refused either way. The page tells its own user which gateway lied.
