# H3. On home links a job makes no progress

**Status:** fixed

**Found by.** The review of crashes and hangs at db05a7c.

**How it showed.** With seven nodes at 20 Mbit/s, a job that needs 690 MB had sent 3.9 GB after 218 s, and no chunk was done.

**Cause.** A step's timeout was 1 s whatever its size. When it passed, each dealer sent its parcel again to witnesses, behind the first copy.
A dead attempt's messages stayed in the queues.

**Fix.** Links measure their lag (`net/src/lag.rs`), and a worker's clock slows down so that a timeout lasts four times the lag of its committee (`node/src/clock.rs`).
The t worst links are set aside, so stallers gain nothing by trickling. A member that gets only seeds sees no lag, so members also tell each other theirs.
The messages of an attempt that has been replaced, and replies that are no longer wanted, leave the queues.

**Test.** `lab/tests/world.rs`: `a_job_ends_on_narrow_lines`, which was an expected failure, and now also allows under twice the bytes. `clock.rs` has the bound on liars,
and `net/tests/links.rs` the measure and the dropping.

**Cost.** While links lag, a silent member is waited for longer, and for some times the lag afterwards. In a committee that has members away, or that this node has stopped waiting for, a liar can pass for a link that
lags by 10 s, and so make a timeout 40 s. Messages carry a time, and there is a new frame and a new message for lags.

**Afterwards** the first case was answered in 57 s, with 1.0 times its bytes. **Second reader.** Read the links and the clock for ways in which liars lengthen it, and found the one under Cost.

**Planted.** If a replaced attempt is not reported, its test in `crowding.rs` fails, and if nothing is retracted, that in `net/tests/links.rs`.
