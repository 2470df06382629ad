# L3, PB5, K8. The log counted holders who held nothing

**Status:** fixed

**Found by.** The review of keeping (L3) and the check of the promises (PB5), at db05a7c. The project had already admitted K8.

**How it showed.** Three members got new disks in turn, as the volunteer's guide describes. `status` showed four holders throughout, and the
trips were lost. A member that had lost only `epoch-keys` would not even send the shares that it still had.

**Cause.** A seat without its epoch key stayed shut, and only an open, readable seat ever told the log what it lacked. The node answered
musters, so no seat was vacant. The same held for a store that could not be opened, read or written.

**Fix.** A seat opens without its key, and can audit its disk and send, since senders get no parcels. It signs a `Resignation`, which
makes a vacancy that is repaired even if it is the only one. The node stays a candidate, so this works with no node to spare. A node whose
disk has failed for a grace period asks to leave, as at a limit, and says that it holds nothing while it cannot get at its shares or their
records. That also covers a member without room for its half of a split (K39), though no test shows that, and with more than t such members
jobs still wait until they have room.

**Test.** `crates/cli/tests/network/disks.rs`, and three tests of resigning in `crates/ledger/tests/rules/handoffs.rs`. The checker has
two more faults, `new-disk` and `old-disk`.

**Cost.** A new kind of entry, and a handoff for each such accident. A liar can call for a repair by resigning, as it could by leaving.

**Second reader.** Read it against a liar who resigns again and again, a false claim to hold nothing, and the sender's stand-in key. Found that
`a_holder_that_answers_probes_and_takes_no_part_is_passed_over` had made its idler by deleting epoch keys, which now leads to a repair.
That test uses the lab's impostor instead, with the same assertions.
