# `group indexed-rows` drops a pack that is the last copy of its trips

**Status:** fixed

**Found by.** A review of derived data, by reading. It was then shown on the log's rules alone, and never on real nodes.

**How it showed.** Without an archive, a batch's shares were lost while its pack was held and not yet confirmed. A new number of indexed rows then dropped the pack, and with it the trips.

**Cause.** That resolution dropped every pack that had not taken its sources' place, since it might no longer be due.

**Fix.** Under rules 5 it spares the pack of a row group with a batch that no quorum holds. Such a pack is confirmed even if the groups want no more, as it already was where rows are archived.

**Test.** `rules::derived::packs::a_pack_that_is_all_that_is_left_of_a_batch_takes_its_place_whatever_the_groups_say_meanwhile`.

**Cost.** That one row group is packed against the groups' last word.
