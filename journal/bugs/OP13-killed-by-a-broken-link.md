# OP13. A node that had opened a folder of the second release was killed by a broken link

**Status:** fixed

**Found by.** Repeated runs of the tests that open the second release's networks.

**How it showed.** In three of about 80 runs a node vanished without a word. In a loop of starts, 6 of 225 networks lost a node to SIGPIPE within half a second.

**Cause.** The program tried to `exec` the previous one, and went on if that was not kept. Rust's `exec` first puts SIGPIPE back to its default, and does not undo that when it fails.
No release had taken this path, since the first was run as a child. The first guess was that some other test had signalled a stale process id.

**Fix.** The previous program is always a child. Every `exec` that is left ends the process if it fails.

**Test.** `a_node_that_has_looked_in_vain_for_the_previous_program_survives_a_broken_link`.

**Cost.** None.
