# R4. A late call can cost a member its place in an attempt

**Status:** fixed

**Found by.** Somebody who read the code. Who it was is not on record.

**How it showed.** By reading, and then in the simulator: a member that got a conductor's calls out of order did not join its plan.

**Cause.** Any call with another serial replaced the member's ticket.

**Fix.** Ignoring lower serials would shut out a conductor that has restarted. So such a call gets a second ticket (`worker/tickets.rs`),
and a plan that spends either spends both.

**Test.** `attacks/restarts.rs`, two calls that come out of order.

**Cost.** None.

**Second reader.** They read it for a plan that could be joined twice, and for a conductor that has restarted.
