# OT4. One councillor who installed 30 s late kept the log stopped

**Status:** fixed, but for a council of which fewer than f+1 change programs without a restart

**Found by.** A test of upgrades.

**How it showed.** At a named time, two of four councillors and two of four committee members had installed. A third councillor installed 30 s later, and changed programs by itself. The log made no block in the 185 s that were watched.

**Cause.** A councillor that starts cannot tell whether its disk is old, so it asks 2t+1 of every committee how far the log had come. Those who have yet to install cannot be asked.
It was excused only if the old program had had a block within 15 s of handing over. The log stops at the switch, so nobody who is late can have.

**Fix.** The 15 s measured the wrong thing. What shows that a disk is not old is that one process has had it since before its last block, and that stays true however long the log is stopped.
Every release writes `lock` when it starts, and again when it starts itself afresh, so that file's time says since when. The second limit, of 60 s, is gone.

A councillor that is restarted has no such evidence. At a switch it now also goes by f+1 fellows who have their bearings, with t+1 of each committee.

| Option | Outcome |
| --- | --- |
| The time at which the process began | It survives an `exec`, and so survives the restart by which a node takes up another `data` |
| Ask the late nodes in their old protocol | No old protocol is kept |
| At a switch, take any quorum of the council with t+1 of each committee | Simpler, and it needs no new field. But old disks alone could then fork the log |
| f+1 with bearings at all times, which would also end LG12 | Not taken. Outside a switch the witnesses can be asked, and one of them stops a liar and an old disk together |
| **The time of `lock`; and f+1 with bearings, at a switch only** | Chosen |

A wrong guess: that a program which starts itself again could keep the claim, since it inherits the word that it was handed the folder. Its `data` may be another by then, so it is now told to run no earlier program.

**Tests.** `a_councillor_that_installs_late_needs_no_quorum_of_the_committee` and `nor_does_one_that_is_restarted_after_the_time`, in `network/switching.rs`.

**Cost.** While the log has earlier rules, a restarted councillor can be misled by one lying councillor, its own old disk and a fault in a committee together. Before, that took t+1 faults in the committee.
Both are beyond the council's f faults ([K47](C5-K47-old-council-disks.md)). A probe's answer has one more byte.
