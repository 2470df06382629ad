# OP17. Behind many home routers, repairs and handoffs never ended

**Status:** fixed

**Found by.** A test of the operator's tools, with each node behind a NAT of its own.

**How it showed.** A member that had lost `data` held nothing after 215 s, and `doctor` found no fault. With routers that loop a call to their public address back inside, it was whole in 15 s.

**Cause.** A node called itself at the roster's address, as it calls any member. So the leader of an errand never joined or signed it. A councillor's letter to itself, a jury and a gateway's relay went the same way.
Loopback, the simulator and the earlier tests' namespaces all let a node reach its own address.

**Fix.** An endpoint dials its own key where it listens, as `doctor` already did. Handing such a call straight to the host was not done, since it would pass by the quotas of memory.

**Left.** Two nodes behind one such router cannot reach each other. The volunteer's guide says so.

**Test.** `an_endpoint_reaches_itself_though_its_public_address_is_silent_from_inside`, in `net/tests/links.rs`.

**Cost.** None.
