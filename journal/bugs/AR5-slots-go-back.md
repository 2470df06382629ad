# AR5. Liars who stayed away made an honest node's restart cost what a death does

**Status:** fixed

**Found by.** [A review](../review-of-overload-and-slots.md).

**How it showed.** Among 32 nodes in 32 groups, five lying groups missed a registration with one honest node that was only restarting. Its 32 slots passed on at once, some to liars, and on its return it handed them its fragments and deleted its own.

**Cause.** Absent owners keep their slots only while they have an eighth in all, since nothing can be repaired into a dead node's slot. What passed on early had passed for good.

**What cannot be done.** The expected failure demanded that the liars lose their slots and the honest absentee keep its own. The log sees six nodes that have each missed one registration and own 32 slots. Swap the names, and the log is the same.
Letting all six keep theirs is [the loss that the eighth mended](../fragments-that-keep-up.md).

**Fix.** Slots that pass on before their owner's hour is up are only lent. If it returns within that hour they go back in that block, as far as its group's cap and its room allow, and meanwhile it hands none of their fragments on.
Repair can fill them while it is away, so this has both the hour and the eighth.

We had [turned it down](../archive-off-by-default.md) as a way for liars to have slots moved twice. But a liar that gets its slots back has only what it would have had by staying. And the fragments that were repaired into them meanwhile are no more than it could ask for by denying that it has them.

**Tests.** `an_absentee_whose_hour_liars_have_cut_short_has_the_same_slots_again_when_it_returns` takes the place of the expected failure, in `rules/slots.rs`. Three more there have a restart of several, a late return, a leaver and the cap.
On eight real nodes two were killed until their slots had been refilled elsewhere. Each had all its 128 again 25 s after its restart.

**Cost.** 44 bytes of state for each such absentee and two for each slot, for an hour. Those who had the slots meanwhile send on what they were given.
