# CR3. Reads that failed for seconds were taken for a loss

**Status:** fixed

**Found by.** A check of clients' records against the promises, with a disk whose reads fail.

**How it showed.** Reads under `data/seats` gave `EIO` at all four members, under a grace period of ten minutes. A question was refused after 10 to 26 s, with the advice to have the trips excluded as lost.
`group exclude --lost` was taken at once. When the disks worked again, with no byte changed, the pool counted 0 of 90 trips.

**Cause.** A member reports a batch that it cannot read as lacking, so that it is topped up. Neither the analyst's client nor a signer could tell that from one that is gone. It is [AV4](AV4-nodes-stand-aside.md)'s kind, for shares.

**Fix.** Both now ask the members whether any batch that they are said to lack is only unavailable. If with those there would be enough holders, the client waits for the grace period and then says that disks give errors, and a signer refuses and names them.
The way on is to mend those disks, replace them, or revoke the nodes. A liar gains nothing: it counts once, as it would by claiming to hold the batches.

| Not chosen | Why |
| --- | --- |
| Report an unavailable batch only after a grace period | a bad sector's top-up would wait that long, and the groups could still sign a moment later |
| A third state in the log, between held and lacking | every rule about holders would have to choose a side, and only these two need the difference |

**Test.** `shares_that_no_member_can_read_just_now_are_not_called_lost_and_cannot_be_given_up`, in `network/disks.rs`.

**Cost.** One more call to each member, made only once trips are out of reach.
