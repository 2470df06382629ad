# DV1. A partition with too many drivers for its totals never archives

**Status:** fixed

**Found by.** A test of derived data, on real nodes.

**How it showed.** With 820 drivers, where a summary has room for the totals of 808, the committee made its summary again and again. It made no pack and no object, and in the end refused uploads.

**Cause.** Before its first object, a partition begins its summary again if that has no totals, since it may be older than the archive. One that has no room for them looks the same. So a page was always due, and pages then come before all else.

**Fix.** It is begun again only if it could have totals: the window's drivers fit, and the net rate can be stored at the charter's cost. Before the first object the window has every driver, and they only get more, so this cannot go round.

**Test.** `world::a_partition_with_too_many_drivers_for_their_totals_archives_without_those`. It takes about 40 s. Without the fix it had not ended after 400.

**Cost.** None.
