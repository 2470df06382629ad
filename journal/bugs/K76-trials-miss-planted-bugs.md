# K76. The random trials miss planted bugs

**Status:** fixed for the three that were missed. Clients' calls are [still not fuzzed](K65-K78-gaps-in-the-tests.md).

**How it showed.** With no witness hearing a complaint, or nothing endorsed, no seed failed. With the last proof skipped, one in 400 did.

**Cause.** The trials judged only results and names. Those rules guard against what no random liar does, or cost only time.

**Fix.** The audit watches the rules themselves. An honest member opens nothing unless an endorsement followed the last dealing, and endorses no product that is unproved. In a timely attempt, an honest conductor
makes a demand for each parcel that an honest member lacks.

**Test.** `tests/trials.rs`. With each of the three planted again, 30, 400 and 175 of the 400 seeds at n = 4 fail.

**Cost.** None to the system.
