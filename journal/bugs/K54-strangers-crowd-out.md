# K54. Strangers at many addresses can shut clients out

**Status:** partly fixed

**How it showed.** A dozen addresses crowded out a client's first call, 256 new connections any handshake, and a few subnets the council's new links. One caller could hold all of a gateway's connections.

**Cause.** Each address took half of the room that was left. All handshakes shared one room. A gateway accepted nothing while it was full.

**Fix.** Each address gets 1/512 of the strangers' room whatever the others have, and only 512 can have links. Handshakes from the roster's addresses have a room of their own.
A gateway that is full closes the oldest connection of whoever has most, but for those of a local proxy.

**Test.** `net/src/quota.rs`, `net/tests/links.rs` and `gateway/src/http.rs` have one each.

**Cost.** Strangers can take twice the memory, and so can a gateway that has a proxy and direct callers.

**What is left.** Before its handshake a new client differs in nothing from a stranger, so any bounded room can be washed out from enough addresses (`net/src/seats.rs`, in `open_bugs`).
Long replies that are never read fill the strangers' room from fewer. The council's ports are its engine's, and nothing has been tried there.

**Planted.** The test in `quota.rs` fails without each address's own part.
