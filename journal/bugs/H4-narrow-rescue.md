# H4. On slow links a rescue stops

**Status:** fixed, but for [H10](H10-rescue-carried-twice.md) on far narrower links

**Found by.** The review of crashes and hangs at db05a7c.

**How it showed.** Three of a committee of seven died, and the others had 5 Mbit/s. Five batches never came, and a waiting job was cancelled with a false reason.

**Cause.** That of H3, in every wait of a convoy: for a part, for members to join and adopt it, for a rival leader, and for probes. So other leaders began on the same
links, and busy members were taken for silent. The analyst's client saw only the log, which shows nothing until a whole batch has come.

**Fix.** All those waits go by [H3's clock](H3-narrow-job.md). The client asks the members, and waits while more than t say that parts arrive; its two minutes grow with their lag.
A receiver fetches the papers beside the parts, and no longer before it joins. One late part still costs its load, and a handoff that the log sees standing still is drawn afresh, each time with twice as long.

**Test.** `lab/tests/world.rs`: `a_rescue_ends_on_narrow_lines`, which was an expected failure, and `an_analyst_waits_for_a_slow_rescue_and_blames_no_liars`.

**Cost.** H3's. The answer to a probe has two more fields.

**Afterwards** the first case's rescue ended in 163 s, with 1.1 times its bytes, and the job was not cancelled.

**Planted.** With the old two minutes, the analyst of the slow rescue gives up after 159 s, which its test does not allow.
