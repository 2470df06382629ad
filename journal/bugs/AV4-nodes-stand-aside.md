# AV4. When most nodes stood aside, the archive could not be read, and was given up whole

**Status:** fixed

**Found by.** A test of the archive on real nodes, with the documented `disk_gb`.

**How it showed.** Four of five nodes passed 80% of their limit, and kept seats that nobody could take. With every node up and every fragment on disk, a count did not end, a returning driver could not upload, and
`exclude --unreadable` was signed by every group. 210 of 310 trips were left.

**Cause.** A leaver lost its slots whether or not anybody could take them. Readers and censuses asked only owners, and a slot without an owner, or with a new one, counted as gone.

**Fix.** A node that nobody can replace keeps its slots. Readers, repairs and signers ask the whole roster when the owners have too few. The log notes whose slots have passed on until that node says that it has handed on their fragments,
and a signer waits for such a node while it is silent. [The options](../fragments-wherever-they-are.md) have a page of their own. A node's word on its room now allows for the 64 MB under which it refuses, and for a failing disk.

Two leads were of the same kind:

- A write could pass its check of the slot, and land after the slot's fragments had been handed on. The leaver then kept one for half an hour. The slot is now checked again after the write: the sender is told that it failed, and the fragment is handed on at once. No test forces that race.
- `local leave` returned 0 if the node stopped with fragments left. It now exits with 4.

**Tests.** `ledger/tests/rules/slots.rs` has committees of 4 and 13, and the switch from rules 4. `archive/tests/archive/strays.rs` has 5 to 800 nodes, with liars. `network/fragments.rs` has real nodes that stand aside, and the leaver that stops.

On real nodes the archive was also read, and `exclude --unreadable` refused, with five of six at `monthly_gb`, and with every fragment on two leavers, first stopped and then running.
A network that rules 4 had brought into the bug's state gave its count after `local upgrade`. Its nodes had no room to exchange fragments, so its owners had only 362, and `status` said so.

**Cost.** Among seven nodes, in one run each on a busy machine, the median of nine whole copies of six objects took 227 ms, and 194 before. `status` took 23 ms, and 17 before; with `--json` both took 18. A new entry, and a new request to owners. A read that succeeds among the owners makes the same calls as before, and one that fails makes one more to each node. A dead node that had slots must be revoked before objects that it could save are given up.
