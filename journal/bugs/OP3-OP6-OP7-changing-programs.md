# OP3, OP6, OP7. Nodes changed programs too soon, or never

**Status:** fixed

**Found by.** A test of the operator's tools on 49f3c0c. The last three rows were found by reading, while fixing the others.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| OP3 | three of six groups made the volunteers' file, and the network stopped at its time | the signers counted by a stale folder, and nodes went by the clock alone | `group upgrade` needs a state of the last ten minutes. A node rehearses the file on its own log when it gets it, and again at the time. It leaves out expelled signers |
| OP6 | a late node ran the old program for ever | dead hints counted against the switch | one node's certified state with the new rules is enough |
| OP7 | a restored node could not join before the switch | its folder had the new format from the start | `node join` gives it the kept program's format, or the charter's. `node doctor` hands over to that program while the network runs it |
| | a stopped log could not be upgraded | the second release hears of a switch only through the log | every earlier release is run as a child, and the groups sign a file by a node's snapshot |
| | a proposal lost its majority if groups were admitted before the switch | its signatures were counted again, after the nodes had changed programs | the standing proposal is not counted again |
| | `local upgrade` would wait for ever beside a kept program | every node ran the old one, and waited for the others | `local` tells its nodes to run no earlier program |

| Option, none of them built | Why not |
| --- | --- |
| let a stale folder sign, and leave the check to the nodes | every volunteer would be sent a file that is refused, and an admitted group still could not sign |
| check the file against the node's snapshot alone | a stopped log may have admitted a group in the blocks after it |
| give a new folder the charter's format always | on a network of the first release that has rules 2, with both programs kept, the second would run the first for ever |

**Test.** `crates/cli/tests/network/upgrades/previous.rs`, where a script plays the old program; `a_network_whose_log_has_stopped_switches_by_a_file_that_the_groups_sign`;
and the ledger's `a_call_that_the_log_has_taken_is_carried_out_though_the_groups_have_changed_since`.

These were also run once each, with the real programs on loopback. In each, all nodes ended with the same snapshot, and old versions answered alike with and without `saved_at`.

| From | With |
| --- | --- |
| bc11aa1, 10 nodes | two admitted groups, uploads throughout, two nodes killed in the switch and two late |
| 49f3c0c, 10 nodes | a node restored before the switch, uploads throughout, two killed and two late |
| bc11aa1 through 49f3c0c, where `saved_at` counted 30 of 330 trips | the same, with both programs kept |
| 49f3c0c, stopped since 9 of 10 nodes had moved | the groups' file |
| 49f3c0c, 5 nodes, stopped since the council had lost its key | the groups' file, and then a decree |

**Cost.** A group that signs a file runs one more command. A node that is restarted between the installation and the switch has a second process.
A signer can still miss an admission of the last ten minutes, and the nodes then refuse the file, as they should: it lacks a majority, and another signature mends it.
A node of the second release that is never restarted still counts only the council that it knew. That program cannot be changed, so the guide's upgrade steps say to restart it.
