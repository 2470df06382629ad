# LG3, OP4, OP5, OP8, K79. New addresses needed the log, and the log needed the addresses

**Status:** fixed

**Found by.** Tests of the log and of the operator's tools on 49f3c0c, with an address for each node. K79 is OP8, as the checker found it earlier.

**How it showed.**

| Id | Trigger | Outcome |
| --- | --- | --- |
| LG3, OP4 | an outage, after which t+1 members of a committee had new addresses | the log never resumed |
| OP5 | a lost council, and t+1 members moved since | no decree got its pledges |
| OP8, K79 | councillors moved in turn within one term | the log slowed, and then stopped for good |

**Cause.** The only way to tell of an address was an entry. A restarted councillor dials the committees before it votes, pledges were gathered at the roster's addresses,
and the engine kept those that its term began with. A node did not even look for its own address until it had a fresh block.

**Fix.** One directory, in the `Follower` that nodes and clients share (`client/src/follower/moves.rs`). While the log stands still, a node signs a notice of where others reach it, and all swap notices.
Every look-up of a node goes through that. The engine is given a name for each member, which our runtime resolves at each dial. Nothing in the log or the state changes, so it works under any rules.
A standstill also makes a node check its address again, so one that moved while it ran no longer answers musters with the old one for two minutes.

| Option, none of them built | Why not |
| --- | --- |
| dial back whoever has a link open (`Endpoint::source_of`) | two nodes that have both moved never meet, and clients learn nothing |
| unsigned hints, proved by dialling | a liar could offer its own proxy for an honest node, and each hint costs a timeout |
| end the term when a member moves | that needs the log |
| give the engine new addresses with `overwrite` | it cuts a link that works, and must be told of every change |

A notice is ordered by the contact that it follows and then by its date, so the roster's next word ends it and no clocks are compared. Only its signer may bring one unasked.
Moves are written to `hints`, because nodes that move and restart in turn under a stopped log would otherwise leave the last one knowing nobody.

The engine also turned a member away for as long as it was dialling that member, which at an address that drops packets was nearly always. A dial now ends after 5 s, and that address is left alone for 3.

**Test.** In `crates/cli/tests/network/addresses.rs`: `the_log_resumes_after_an_outage_in_which_all_the_council_but_one_have_moved`, `one_hint_will_do_after_an_outage_in_which_every_node_has_moved`,
`the_log_goes_on_when_all_the_council_move_in_turn_within_a_term` and `a_decree_gets_the_pledges_of_members_who_have_moved_since_the_log_stopped`.

**Cost.** No traffic while the log grows. While it stands, each node and client makes three short calls every four seconds, and each node has three others dial it every half minute. That was not measured.
If every node moves at once, somebody must still hand out one hint. Two liars can, as before, keep a node from noticing that its configured address is stale.
