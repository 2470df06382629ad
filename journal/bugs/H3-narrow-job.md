# H3. On home links a job makes no progress

**Status:** open

**How it showed.** With seven nodes at 20 Mbit/s, a job that needs 690 MB had sent 3.9 GB after 218 s, and no chunk was done.

**Cause.** A step's timeout starts at 1 s whatever its size. When it passes, each dealer sends its parcel again to witnesses, behind the first copy.
A dead attempt's messages stay in the queues.

**Fix.** A timeout of 30 s made the case pass, which confirms the cause. It is no fix, since every staller would cost 30 times as much.
Patience should follow the bytes that are moving, and a dead attempt's messages should be dropped.

**Test.** `lab/tests/world.rs`, in `open_bugs`, with less data on narrower lines.
