# KA4. A node hung for good amid large uploads

**Status:** fixed.

**Found by** a test of the core among ten nodes, with no fault.

**How it showed.** Ten drivers sent 6,000 trips each. Within 30 s one node answered nothing more, though its process stayed up. Once that stopped the log, with f others down. No release has it: it came with [the trials of large uploads](../testing-large-uploads.md).

**Cause.** One statement borrowed the watched claims twice, and the first guard lived to its end. A writer that queued between the two kept the second reader out, and waited for the first.
The simulator has one thread, so it cannot show that.

**Fix.** Each borrow has its own statement. A seat's index was read in the same way, and is mended too. A reading of the places that keep such a guard found no other, but did not follow every call.

**Test.** `checks/tests/test_locks.py` finds both statements in the source as it was. It does not see a second borrow inside a call.

**Cost.** None.
