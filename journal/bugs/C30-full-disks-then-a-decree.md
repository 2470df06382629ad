# C30, C31. After full disks, a decree with all its pledges lost every trip, or dropped an answered job

**Status:** fixed

**Found by.** A test of the promises, with disk faults and decrees together.

**How it showed.** A committee's disks were full, so other nodes took its partition over, and it erased its shares. Those others went offline with the council. The old members restarted at the state from before the fault,
and pledged themselves to a decree from there. When the others came back they obeyed it, and erased the only shares (C30). Likewise a committee answered a job that was on none of its disks, and a decree then dropped it (C31).

**Cause.** The rule is that a block is on disk before the node does anything for its sake. But a node whose disk refuses blocks goes on in memory, since it could not otherwise hand its shares over. Only receipts and handoffs asked whether that was so.

**Fix.** `vouched` is written in place, which a full disk allows. While blocks are refused, the node notes each position there before anything else sees it. So it never helps a decree to drop what it has acted on.
If that write fails too, as on a failing disk or one that copies on write, it erases no shares and opens nothing as a job's home. It still erases its epoch keys, and hands over.

**Not chosen.** Erasing only once the blocks are on disk would keep a full disk full, and its released shares readable. Having the home ask a quorum before each job adds a round trip and a sync to every job, for a rare fault.

**Test.** `a_node_helps_no_decree_to_drop_blocks_that_it_has_acted_on_though_its_full_disk_refused_them` in the log's `starts.rs`, and `members_that_can_write_down_nothing_of_the_log_neither_answer_nor_erase_until_they_can` in `network/log_files.rs`.

**Cost.** Nothing on a sound disk. Jobs wait while over t members of their home can write nothing at all. If those blocks are then lost everywhere, the decree needs `--unpledged`.
Members that could write nothing still know nothing of their successors after a restart, so a decree can drop the receipts that those gave: that is C1.
The first case, run again with every write to the log's folder failing, kept the 24 earlier trips and lost the successors' 16. With disks that were really full it kept all 40, but the members had by then left for want of room, so no decree was made.
