# K36. Draws and handoffs could be stopped within the rules

**Status:** fixed for one group; no fix is possible for groups with half of a committee

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** A group with many nodes gave up its seat, won it back in the repair, and gave it up again, which kept a partition in handoffs for good.

**Cause.** A repair prefers the group with fewest at the table, which is the one that has just left.

**Fix.** A group that has vacated two more of a partition's seats in an epoch than its cap comes last in that partition's repairs. Chance seldom does that to an honest one.
See also [L4](L4-K36-stuck-handoff.md), [C14](C14-one-group-stops-draws.md) and [K58](K58-handoffs-put-off.md).

**Test.** `obstruction::a_group_cannot_call_for_one_handoff_after_another`, which was an expected failure. It now counts the handoffs, in two epochs.

**Cost.** The state has each partition's count for each such group.

**What cannot be fixed.** Groups whose caps add up to half a committee can stop draws by falling silent. The log is then the very same as if those nodes were honest and had been silenced by the
rest, and a draw among the rest would give them every partition. So any rule that draws in the one case is captured in the other. Such groups have over t seats, and can stop jobs anyway.

A second reader tried a rule that draws anyway after some epochs. Whoever can silence the others for that long would win the draw, so the proof stands. Groups with t seats between them cannot raise the turnout beyond the rest.
`obstruction::open_bugs::draws_go_on_without_groups_that_have_raised_the_turnout` shows seven groups of twenty doing it to committees of 13.
