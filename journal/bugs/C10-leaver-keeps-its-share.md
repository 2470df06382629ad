# C10. A member that left as it was told to kept its share of the council's key

**Status:** fixed

**Found by.** The review of the council at db05a7c.

**How it showed.** Seven founders were switched off as soon as each one's log said that it had handed over. All seven disks still had a share.

**Cause.** A node said so once the next term sat. It erases its share seconds later, when a snapshot of that term is on its disk.
`local leave` returned as early, and neither waited for the erasure of released seats.

**Fix.** Both now wait until the disk has no term and no seat. An erasure that fails is tried again.

**Test.** `council::a_member_that_is_switched_off_once_it_has_handed_over_keeps_no_share`.

**Cost.** Leaving takes a few seconds longer. `Health` has two more fields.

**Second reader.** Looked for a leaver that waits for ever. One with a full disk does, until it has room for the snapshot, and its log says why.
