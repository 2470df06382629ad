# OP14. Four smaller faults of the operator's tools

**Status:** fixed

**Found by.** A test of the operator's tools on 49f3c0c, which saw the third once and found the others by reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `local upgrade` left a network idle under its old rules | it gave up at the first node that did not start | it switches the rest, and then reports that node | `a_node_that_cannot_start_does_not_keep_a_local_network_from_switching` |
| `local leave` could return before a node had erased its shares | a probe that timed out counted as done | it waits for any node that runs | `leave_waits_for_a_running_node_that_does_not_say_whether_it_is_done` |
| `local recover` seated nodes of expelled groups | it took the first that ran | those come last | `recover_passes_over_a_node_that_no_group_vouches_for` |
| a switch whose time had passed could not be put off, so each node left alone as it installed | the log took no later call after the notice | under rules 3 it takes one ten minutes after the time | `a_switch_that_has_failed_can_be_put_off` |

**Cost.** None was measured. The last fix serves the switch from rules 3 onwards: a call under rules 2 is judged by the second release's program.

**The other leads** of that test. The first three were run once each, after the fixes.

| Lead | Outcome |
| --- | --- |
| `node doctor` fails a sound node whose address has changed | Gone. It passed 42 s after a move, with the old address still in `config.toml` |
| `local add` has an expelled group vouch | Gone. With one group of four expelled, it added seven nodes |
| A container has no earlier program, and leaves the network in silence | The new program was run alone on a node of 49f3c0c, with no container. It does leave, but logs why, and `doctor` fails. The volunteer's guide says to mount the old program |
| A restored founder never takes its seat | [OP10](OP10-restored-founder.md) |
| V6 and V7 | [V6](V6-service-waits-for-ever.md) and [V7](V7-nameless-files.md) |
