# K64. The test of floods failed once

**Status:** partly fixed

**How it showed.** One failure, of which no output was kept. It did not come again in 33 runs of the test's steps, on a third of a core to three cores, so its cause is not known.

**Causes that were found.** Any of its commands could abort as it left (L14). And it raced a clock: the flood had six seconds and the honest work's time to meet a quota.
On a third of a core hardly a poll was turned away before the links' own timeouts.

**Fix.** The flood tells of each new outcome as it comes. The test waits until a long poll has been turned away, and only then does its honest work, which is stricter.
If the flood itself fails, the test now shows what it said.

**Test.** `network/floods.rs`.

**Cost.** None.

**Second reader.** Found every old assertion still there.
