# K46. A quorum of any past council can forge the log for ever

**Status:** open for a follower with a checkpoint. For one with only the charter, no fix is possible.

**How it shows.** By reading, and in a test. 2f+1 members of one term who kept their shares can sign any block or snapshot. A recent checkpoint is no defence: it keeps them from changing the past, but they can sign the next block.

**Cause.** The key is handed on from term to term, so that a follower need know nothing of who sat. A signature does not show whose shares made it.

**What has been done.** Members erase their shares after each term, also when they [leave](C10-leaver-keeps-its-share.md) or have been away, so it takes 2f+1 of one term who lie or whose disks are found. A follower refuses
[another branch](C4-relay-forks-a-follower.md) aloud, so a forgery is noticed when it next hears an honest node. A decree ends the old key for all who hear of it, and groups that once were a majority [cannot make an exhibit](C17-K16-verify-believes-decrees.md).

**What cannot be fixed.** A newcomer knows only the charter, and must be able to join when all the founders are gone. Whoever has the founders' secrets can play a whole network from its first block, with nodes and later terms of their own.
Its messages are distributed exactly as a true one's, so no check tells them apart. The same goes for groups that once were a majority, and for any checkpoint whose own council has since been corrupted.

**What could be.** A key for each term, signed by the term before, would protect a follower from all terms before its checkpoint. A term lasts five minutes, so every newcomer and every page would check 100,000 signatures
for each year of the network's age, or else trust the first key as now. The beacon needs a lasting key besides. That has not been built.

**Test.** `open_bugs::a_past_council_cannot_forge_a_block_for_a_replica_that_has_seen_its_term_end`, in `client/tests/blocks.rs`.
