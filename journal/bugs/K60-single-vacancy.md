# K60. One vacancy waited for the next epoch

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** A partition stayed at n-1 holders for up to an epoch when one member vanished, if t > 1 and under one seat in twenty of the network was vacant.

**Cause.** A repair deals every share afresh, so it waited for a second vacancy.

**Fix.** Any vacancy calls for a repair. The rules for storms, leavers and [resignations](L3-PB5-K8-holders-who-hold-nothing.md) were exceptions to that wait, and have gone with it.
The forecast follows. It had counted each restart of a handoff as a new race for the quorum, and now counts the race once.

**Test.** `obstruction::one_member_that_vanishes_from_a_large_network_is_replaced`, which was an expected failure. The forecast's simulations copy the new rule, with their bounds as they were.
One test of `minorities` held that an absent member's request to leave brings no draw after the beacon is seen. There is a draw now anyway, so it holds that the request changes nothing in it.

**Cost.** By the forecast, 800 nodes hand over 22 times a day where it was 12, and committees of 22 use 9.8 Mbit/s where it was 5.3. The risk of loss falls to a third.

**Second reader.** Checked that the changed tests are as strict.
