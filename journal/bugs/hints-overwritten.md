# A node overwrote a live hint with dead addresses

**Status:** fixed

**Found by.** The test that found [OP19](OP19-all-absent-and-moved.md), which saw it in one folder.

**How it showed.** After homes had got new addresses, `hints` had only the old ones. The operator's was gone, so another restart could have left the node knowing nobody.

**Cause.** At its first fresh block a node replaced the file with the roster's addresses, which may not have been brought up to date yet.

**Fix.** A hint that leads elsewhere than the roster stays until its node has answered a later muster. Keeping only hints that answer was not built, since their nodes may be restarting too.

**Test.** `a_hint_is_kept_while_the_roster_has_only_its_nodes_old_address` in `cli/tests/network/addresses.rs`. The same steps lost the hint with the program from before.

**Cost.** A dead hint can stay until the council or the node's fellows change after that muster.
