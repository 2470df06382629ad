# Giving up every retired object takes the key of a later one that is a last copy

**Status:** fixed

**Found by.** A review of derived data, by reading. It was then shown on the log's rules alone, and never on real nodes.

**How it showed.** A confirmed object was all that was left of some batches, and was about to be retired by force. The groups gave up all the retired objects just then. The log forgot every key table, and so lost trips that nobody had given up.

**Cause.** The archive begins again once no retired batch stands on its table.

**Fix.** Under rules 5 the log refuses that resolution while it would strand such batches. It takes it once they are retired, or if the groups give them up too.

**Option not taken.** Keeping the tables would mean moving their holders back from the retired batches' numbers, as when the boundary moves back. That is much more code, for a wait that should last seconds.

**Test.** `rules::derived::rescues::giving_up_every_retired_object_does_not_take_the_key_of_one_that_is_all_that_is_left_of_its_batches`.

**Cost.** The groups may have to post their resolution again.
