# LG6. Councillors whose council ports were closed kept their seats, and one death then stopped every timer

**Status:** fixed

**Found by.** A test of the log on 49f3c0c, with a router for each node.

**How it showed.** Two of four councillors let in only the node's own port. `node doctor` was content, and each term seated both. After a third died, blocks still came, but no term, muster or epoch ended.

**Cause.** Only the node's own port was ever dialled back. Two such members have no link to each other, yet each hears a quorum. After the death neither's proposals reach a quorum,
so only f members lead blocks, and the log's clock needs f+1.

**Fix.** Other nodes connect to a node's council ports before it first answers a roll call as an outsider, and to the offered one whenever it is nominated (`node/src/council/ports.rs`).
A nominee that finds its port closed lets that resharing fail. From then on it answers `ShutIn`, which under rules 3 ranks it with the benched. `node doctor` makes the same test.

Staying silent at the roll call would not do: that never ends without 2f+1 sitting members, so with two of four silent no term would turn.
Having nominees list whom they could not reach would let a liar unseat honest members.

**Test.** `councillors_whose_council_ports_are_closed_are_told_so_and_make_way` in `crates/cli/tests/network/addresses.rs`, and `a_node_that_nobody_can_dial_sits_only_for_want_of_others` in `crates/ledger/tests/rules/council.rs`.

**Cost.** Five calls for each nominee in each term, and one lost resharing when a port has closed. If there are no spare nodes, or the death comes within the term in which the ports closed,
the clock can still stand until a port opens or the member is back. That is more than f faulty members.
