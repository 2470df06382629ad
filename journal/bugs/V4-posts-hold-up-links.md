# V4. Repeated posts kept a councillor from reading its links

**Status:** fixed

**Found by.** A review of the design.

**How it showed.** It was not run on a network.

**Cause.** A link waited for its post to be rehearsed, and a copy was known only after its signatures were checked. A poster rehearsed each of its entries every second, on the threads that read its links.

**Fix.** A node's posts wait in a bounded backlog, and copies are dropped by their hash. A poster rehearses once for each block, on another thread. It queues no copy behind one that has yet to leave.

**Wrong guess.** At first a repeat took its waiting copy back. By reading, an entry would then never leave a queue that is longer than the pause between repeats.

**Test.** The unit tests in `node/src/relay/backlog.rs`, and `a_message_that_is_repeated_while_it_waits_keeps_its_place_and_leaves_once` in `net/tests/links.rs`. None shows a link that is held up, or which thread rehearses.

**Cost.** See [the design](../blocks-on-home-lines.md).
