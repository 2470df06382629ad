# K77. The equivocator's test waited on chance

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** On a busy machine the test took a minute longer in two runs of four.

**Cause.** The lab's liar was at fault. Its second face began with an empty journal. If it heard nothing at first, it voted anew in views where the member had voted while it was honest.
The engine shuts such a peer out for a minute, and this one had proposed nothing yet. With the other members paused for 3 s as the liar starts, 2 councils of 9 saw no rival proposals in 25 s.

**Fix.** The second face starts from a copy of the member's journal. With the same pause all of 27 councils saw rival proposals.

**Test.** `network/traitors.rs`, which is unchanged.

**Cost.** None.
