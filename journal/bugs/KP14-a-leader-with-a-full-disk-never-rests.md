# KP14. A leader whose own disk was full earned the long pauses after all

**Status:** fixed

**Found by.** The simulator, when rules 4 gave every network a new name and so redrew its runs. Seed 1 of `aftermath` had passed until then.

**How it showed.** One member's disk was full for an hour. Ten minutes after it had room again, it still had not been topped up. Nothing was lost.

**Cause.** [KP4](KP4-rescue-sleeps-after-full-disks.md) has a leader that keeps failing rest for 110 s, so that it stays at ten passes and a pause of 32 s. But when only the leader cannot write,
all who could sign hold the batches already, and the try ends as *overtaken*. That counted as no failure, so it tried again half a second later.
Its fellows refused that try as too early, and that failure brought the rest, which hid the mistake. Pauses end at multiples of their length on the council's clock, though. After 1,472 s one such multiple
fell between the two tries, and both were served. With eleven passes the pause is 64 s, a rest no longer has one forgiven, and each try doubles it. The last pause was over twenty minutes.

**Fix.** A leader rests after any try that the log did not take, if it is that near to a long pause.

| Not built | Why |
| --- | --- |
| report that try as a failure of the receivers | it mends this one way of being overtaken in vain. Any other is charged alike |
| rest after a success too | a member that then lacks one more batch would wait out a second rest, and the bound of three minutes |

**Tests.** On the same trace, the top-up now ends 25 s after the fault. Five other seeds of that fault had passed without the fix, so the hour's run is a poor test of it.
`a_leader_whose_own_disk_is_full_rests_after_every_try` in `lab/tests/world.rs` looks at the tries themselves, which came in pairs before.
