# K60. One vacancy waits for the next epoch

**Status:** partly fixed

**How it shows.** A partition stays at n-1 holders for up to an epoch when one member vanishes, if t > 1 and under one seat in twenty of the network is vacant.

**Cause.** A repair deals every share afresh, so it waits for a second vacancy.

**Fix.** A member that is there, but has lost its key or cannot use its disk, is replaced even if it is the only one
([L3](L3-PB5-K8-holders-who-hold-nothing.md)). For one that vanishes no fix was tried. `vacancies_to_repair` would be 1, which nearly doubles
the handoffs at the forecast's churn. The forecast, its simulations and the sizes that rest on them would have to follow.

**Test.** `obstruction::open_bugs::one_member_that_vanishes_from_a_large_network_is_replaced` is expected to fail.
