# KP6. Members with nearly full disks refused uploads, and kept their seats

**Status:** fixed

**Found by.** Reading `intake/desk.rs`, and then a test with small disks.

**How it showed.** With t+1 such members a partition refused uploads, though nodes with room were in reserve.

**Cause.** A node stood aside only after a write had failed, and the desk refuses uploads just so that none does.

**Fix.** Having under 16 MB is an ailment like a failed write.

**Test.** `a_node_without_room_for_uploads_hands_over_its_seat_though_no_write_fails` in `network/volunteering.rs`.

**Cost.** A handoff for each such member. One with more room can still refuse an upload that is larger than that.
