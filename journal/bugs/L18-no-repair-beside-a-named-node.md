# L18. With no node to spare and one named, a resigned seat was not repaired

**Status:** fixed

**Found by.** Somebody who attacked the fixes to keeping and had written none of them, with the simulator's `siege`.

**How it showed.** In the simulator's new `siege`, four nodes had a liar that had been named. An honest member then got a new disk, and resigned. For the rest of the epoch two honest members held the trips, and no job ended: 8 seeds of 10.

**Cause.** A draw makes up its number with named nodes if it must. But a muster was opened for a repair only if the others could fill a committee.

**Fix.** Both go by the same candidates.

**Tests.** The ledger's `a_seat_that_is_resigned_is_filled_again_though_only_a_named_node_makes_up_the_number`, and `world::t_plus_one_honest_disks_are_enough_…`. All ten seeds now pass.

**Cost.** None. **The second reader** looked for musters without end, and found none.
