# AV2. After the whole archive was given up, some drivers could neither send nor withdraw

**Status:** fixed

**Found by.** A test of the archive.

**How it showed.** A driver had one upload that was given up, and one in the window. Once the partition had retired a new object, her `load` and `withdraw` exited with 4, with every member up.

**Cause.** Members said that her window began at number 1. The client skipped to that only while no key table stood, and the new table had no account for her.

**Fix.** It skips whenever the standing table counts no more than it knows. That is judged after a mark, since members who have retired more than the client has heard of would otherwise have it skip trips that count.

**Test.** `a_driver_whom_a_new_key_table_does_not_list_can_send_again_and_withdraw` in `network/bereft.rs`, which failed first.

**Cost.** A mark, for such drivers only.
