# KC1. Before the switch, every Release restarted the fourth release's program

**Status:** fixed

**Found by.** A test of upgrades.

**How it showed.** On a network of rules 4, with the new program installed and supervising, all members were killed and started again within one second, at each Release and each term.

**Cause.** The supervisor held every part that the child's manifest listed, and took the child's own erasures for moves. Both also rewrote the manifest each second. OP27's entry had said that a later release must leave it to the child.

**Fix.** From rules 4 on the supervisor does not watch `data`, since the child does, and seats and terms are listed whichever program runs.

**Test.** `a_previous_program_that_keeps_the_manifest_is_left_to_erase_its_seats` in `network/upgrades/previous.rs`.

**KC2** had the same cause. The supervisor listed again a part that the child had just retired, so a node that was killed or paused then waited for `accept-data`.

**KC3.** A node that waited for its data before the switch had no page and no metrics, since only the later wait served them. Both do now. `a_node_that_waits_for_its_data_before_the_switch_…` shows it.
