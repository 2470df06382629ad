# V4. Repeated posts kept a councillor from reading its links

**Status:** fixed at the relay. A poster still rehearses on the links' threads, but only after a new block

**Found by.** A review of the design.

**How it showed.** It was not run.

**Cause.** A link waited for its post to be rehearsed, and a copy was known only after its signatures were checked.

**Fix.** A node's posts wait in a bounded backlog, and copies are dropped by their hash.

**Test.** The unit tests in `node/src/relay/backlog.rs`. None shows it on a link.

**Cost.** See [the design](../blocks-on-home-lines.md), which has the options and the wrong guesses too.
