# Release did not wait for a top-up

**How it showed.** On bc11aa1 the old committee erased its shares while the new one had three holders of four, and the fourth's top-up was advancing. It did so
after a job had made the links lag, and whenever the top-up took several convoys.

**Causes.** Arrivals were dated by the slowed clock and compared with the true one. And an arrival was kept with its leader's convoy, so it was forgotten when that
convoy landed. A leader never counted its own parts.

**Fix.** A member keeps the last arrival of any part, by the slowed clock. That alone would hold every Release with a dead member back after the handoff's own last part,
so it waits only for a member whom the log does not take for absent. The bound of two minutes stands, since liars can keep parts coming.

**Test.** `a_top_up_advances_between_its_convoys_whoever_leads_them`, in `node/src/keeping/floor/tests.rs`.
