# OP23, OP24. An earlier program judged what this one should have

**Status:** fixed

**Found by.** A test of upgrades with the real programs.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| OP23 | With both earlier programs kept, a file that had lost its majority stopped the network at its time | The second release runs the first, and obeys any file called `upgrade` | This release's file is `upgrade-3` |
| OP24 | Before the switch, `node doctor` passed a node that waited for a disk | It handed over to the earlier doctor, though it is this program that waits | It judges `data` first |

**Not chosen.** Running the first release directly. A node that had missed the switch to rules 2 would then never make it.

**Tests.** `a_file_that_the_log_would_not_take_is_refused_and_ends_no_program` and `the_doctor_judges_data_before_it_would_hand_over_to_the_previous_program` in `network/upgrades/previous.rs`.
Neither has a real earlier program, so they hold only the file's name and the order of the checks.

**Cost.** None.
