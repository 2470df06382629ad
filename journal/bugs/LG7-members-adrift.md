# LG7. Members that answered probes and could do nothing else were not replaced

**Status:** fixed for members without a current state

**Found by.** A test of the log on 49f3c0c.

**How it showed.** A node whose clock is over a minute fast takes every block for old, and does no committee's work. It would not answer a muster either, but none was called.

**Cause.** Only silence raised the alarm.

**Fix.** The answer to a probe says whether the node's next block is overdue. One that has said so for a grace period and at least 30 s, while the prober's own was not, is *adrift*. Fellows and councillors raise the alarm for it, and the muster finds it absent.
It is not treated as silent in any other way, since a busy node is behind now and then.

**Test.** Seed 7 of the scenario `aftermath` in `lab/tests/world.rs`, in which two clocks of four are put ten minutes ahead.
They were absent, and work was done, within 74 s. That seed was not run without the fix.

**Cost.** A byte in each answer. A liar gains nothing that ignoring probes did not give it.
