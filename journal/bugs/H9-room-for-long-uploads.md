# H9. One driver can keep all long uploads waiting

**Status:** fixed

**Found by.** The review of crashes and hangs at db05a7c.

**How it showed.** After the first piece of one huge upload, a member had no room for another driver's 32,768 rows.

**Cause.** `Desk::find_room` gave an upload all its room at its first piece, out of 512 MB that all drivers share.

**Fix.** Room is taken a piece at a time (`intake/pool.rs`). When it runs out, uploads are served in the order in which they came, and take the room of idle ones and of later ones
that are still arriving. Dropping the slowest would let two honest uploads oust each other for ever. One that is ousted, or whose offer times out, keeps its place in line.
The charge for sending slowly is gone, since it fell on honest drivers too.

**Test.** `network/hostile.rs`: `one_piece_of_a_huge_upload_keeps_no_long_one_waiting`, which was an expected failure. In `pool.rs`, two tests that allowed a squatter all the room for a tenth
of the time now allow no wait for half of it.

**Cost.** When more than 512 MB of long uploads arrive at once, the later ones are sent again. A driver who has really sent most of the room's worth, and then sends a piece a minute,
keeps an upload that no longer fits waiting for about a minute for each 4 MB of that upload. For the longest that is two hours, where it was nine minutes a driver.

**Second reader.** Tried on paper to make the sums underflow, to have a whole upload leave early, and to hold room by cancelling offers. Asked for a guard on whole uploads, and for the late arrival in the test.
