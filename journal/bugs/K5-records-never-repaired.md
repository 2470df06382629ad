# K5. Records could be lost, or never repaired

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** With one history that nobody had, a member fetched no other. And when all who keep a history restarted without its last
records, they jumped to a relay's snapshot, past the blocks from which the council could have made them again.

**Cause.** Books were fetched one after another, each for as long as it took. A snapshot was taken whenever one was offered.

**Fix.** Each book has a search of its own. For its first 30 s, a node with a term on its disk takes a snapshot only from a relay that also has
a block made since its start, which shows that other councillors have applied all before it. Its own seat delivers its blocks meanwhile.
The fix of [X3b](X3b-pledges-without-records.md) took that rule out, since no node jumps without the recent records while the log stands still. But no jump waits for
archived records, as a tester of that fix pointed out, so the rule is back. No test shows a loss without it. Records from a term that has ended cannot be made again, since its blocks are erased.

**Test.** `disks::members_whose_records_are_lost_repair_their_other_books_and_are_no_holders` and
`disks::councillors_make_the_records_again_from_their_own_blocks_though_a_relay_offers_a_snapshot`.

**Cost.** A councillor that restarts while the log stands still may stay behind for 30 s longer.

**Second reader.** Asked whether a relay could forge the later block. It must now lie beyond the snapshot, and so is checked first.
The second test at first passed without the fix, since its relay still had every block. It now restarts the relay, and fails without it.
