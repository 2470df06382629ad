# K64. The test of floods failed once

**Status:** fixed; the test was wrong

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** One failure on f308bde, of which no output was kept. It did not come again in 33 runs of the test's steps.
That very commit was then built, and its test run 28 times, two at once on two cores. It failed once, with "the flood met no quota".

**Cause.** The test raced a clock. The flood had six seconds and the honest work's time to have a long poll turned away. In that run it was still making its links: 281 polls had been answered, and none refused.
The honest work was done and exact, and nothing got in. Nobody can show that the first failure was the same, and any of its commands could also abort as it left ([L14](L14-abort-at-exit.md)).
The flood's ports were looked at too, and are no cause: it holds some 3,400 of 28,000.

**Fix.** The flood tells of each new outcome as it comes. The test waits until a long poll has been turned away, and only then does its honest work, which is stricter.
If the flood itself fails, the test now shows what it said.

**Test.** `network/floods.rs`, which has passed every run since, on two busy cores too.

**Cost.** None.

**Second reader.** Found every old assertion still there.
