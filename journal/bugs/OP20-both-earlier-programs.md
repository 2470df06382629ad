# OP20. With both earlier programs kept, a new node could not join a network of the first release

**Status:** fixed

**Found by.** A test of upgrades, which installed the second release's package and then this one before any switch.

**How it showed.** A restored folder got format 6. The second release ran it alone, and the first refused it. It joined once the network had switched.

**Cause.** `node join` gave a folder the format of the latest earlier program that is kept. It cannot speak to the network to ask which that runs.

**Fix.** If two are kept, each runs `status`, the later first, and the folder gets the format of the one that succeeds. The network may be out of reach at `node join`, so each start tries again until the node has met it.
When the first case was run again, the node had joined, but `node doctor` still went to the second release and failed. It now goes to the program that serves the node.

**Not built.** Always taking the earliest format. The second release would run the first for ever on a network that has gone on to rules 2, which is the commoner case.

**Test.** `a_node_that_is_restored_beside_both_earlier_programs_is_run_by_that_of_its_network` in `network/upgrades/previous.rs`. Its stand-ins now say which of them the network speaks to, and it has both cases.

**Cost.** Up to twenty seconds at such a join or start.

## `node doctor` judged `data` by rules of its own

It only tried to write there. So it passed an emptied `data`, at which a node waits, and failed a deleted one, which a node makes again. It now asks the function that a start asks, and gives the same advice.
The test is `the_doctor_fails_just_the_data_at_which_a_node_would_wait` in `network/mistakes.rs`.
