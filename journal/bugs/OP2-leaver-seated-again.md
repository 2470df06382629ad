# OP2. A node that was told that it could be switched off was put back on the council

**Status:** fixed

**Found by.** A test of the operator's tools, on 49f3c0c.

**How it showed.** The council was 0, 1, 2, 3, and 4 and 5 stood. `local leave 2 3` returned, and then so did `local leave 0 1`, because the council had become 2, 3, 4, 5.
With the four leavers switched off, the log stood for good.

**Cause.** A leaving node still answered roll calls, and `Nomination::choose` let any outsider be a newcomer. Between two unfit nodes it went by their groups' shares and their claims.
So one that had been let go displaced one that had not, or a retiree, or filled a dead member's seat. A node that had been unseated for voting twice came back in the same way.
`local recover` took the first running nodes, whether or not they had left.

**Fix.** Under rules 3 a leaving or revoked node is never a newcomer. Any other unfit node takes only an empty seat, or that of a member with a worse blemish.
A leaving outsider does not answer the roll call, which also covers a log that is still under rules 2. `local recover` gives a leaver no seat that it does not have.

Silence alone would not do: a node can answer, and be listed as leaving before the roll call ends.

**Test.** `a_node_that_has_left_takes_neither_a_later_leavers_seat_nor_a_retirees_nor_an_empty_one` and
`a_node_that_was_unseated_for_voting_twice_comes_back_only_to_a_seat_that_would_be_empty` in `crates/ledger/tests/rules/council.rs`. Both failed before.

**Cost.** If the only spare nodes are leaving, a dead member keeps its seat, and the term stands until a node joins.
