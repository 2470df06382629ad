# Q6. One group's analysts could take nearly all the turns

**Status:** fixed

**Found by.** Somebody who tried to stop the network, and had written none of the fixes against that.

**How it showed.** In trying to stop the network as a member group. It vouched for eighteen analysts, who each asked once, and another group's second job then came after all eighteen. A group may have 4,096 keys, each with a budget of its own.

**Cause.** Turns went by analyst, and one that had never had a turn came first. The sums test had the same order.

**Fix.** Groups take turns, and within a group its analysts do. A job counts for the group whose room it takes up.

**Test.** `a_group_has_one_turn_however_many_analysts_it_vouches_for` in `rules/schedule.rs`, and its like for the sums test in `rules/holds.rs`.

**Cost.** Each of a large group's analysts waits longer than one of a small group. The state has a number for each group and lane.

**Second reader.** A hostile group can vouch for an honest analyst, whose job may then be filed under that group, behind its crowd. Asking again cures it.
