# KP9. When most nodes moved at once and the log went on, none of them noticed

**Status:** fixed

**Found by.** A test of [the fix for new addresses](LG3-OP4-OP5-OP8-new-addresses.md).

**How it showed.** Seven of nine running nodes got new addresses. The log grew, nobody was absent, and an upload had no receipt in 300 s.

**Cause.** A node tried the address that its calls came from only if over half of those whom it *asked* named it. The other movers could not be asked. They all went on answering musters with their old addresses, and so stayed in that count.
Notices are swapped only while the log stands.

**Fix.** It goes by those who *answer*, as it already did in a standstill. Two others must still reach it there, and it still takes half of those asked to call it unreachable.
A muster also makes a node check its address, at most twice a minute, since it may be the one who is missed.

**Test.** `most_nodes_learn_their_addresses_when_they_have_moved_at_once_and_the_log_has_gone_on` in `cli/tests/network/addresses.rs`.
In the first case work now went on after 46 s.

**Cost.** Two or three dial-backs for each node and muster. Two liars who alone answer a node can give it the address of their proxy, until it can reach two others.
