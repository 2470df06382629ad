# K54. Strangers at many addresses can shut clients out

**Status:** fixed for nodes, the council and gateways. For a new client against hundreds of addresses, no fix is possible.

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** A dozen addresses crowded out a client's first call, 256 new connections any handshake, and a few subnets the council's new links. One caller could hold all of a gateway's connections.

**Cause.** Each address took half of the room that was left. All handshakes shared one room. A gateway accepted nothing while it was full.

**Fix.** Each address gets 1/512 of the strangers' room whatever the others have, and only 512 can have links. Handshakes from the roster's addresses have a room of their own.
A gateway that is full closes the oldest connection of whoever has most, but for those of a local proxy.
At the council's ports each member's address has a ration of handshakes, and all other addresses share one. The engine's room is more than all of them together can keep stalled (`council/src/porter.rs`).

**Test.** `net/src/quota.rs`, `net/tests/links.rs`, `gateway/src/http.rs` and `council/src/porter.rs` have one each.

**Cost.** Strangers can take twice the memory, and so can a gateway that has a proxy and direct callers. A council member whose calls come from another address than it listed shares the strangers' ration, and in a flood depends on being called.

**Why no more is possible.** Let a node have room for R handshakes, and let N strangers at as many addresses each do just what a new client on a slow line does, with fresh keys. The node sees N+1 callers
that differ in nothing, so whatever it does, the client is among those that it serves with a chance of R in N+1. A puzzle, or a first message that needs no room, the strangers send too. The same goes for
the room for replies, which a slow line and a caller that never reads fill alike. So a new client is delayed for as long as the flood lasts (`net/src/seats.rs`, in `open_bugs`).

**Planted.** The test in `quota.rs` fails without each address's own part, and the one in `porter.rs` without the rations.
