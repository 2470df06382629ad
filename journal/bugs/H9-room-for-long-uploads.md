# H9. One driver can keep all long uploads waiting

**Status:** open

**How it showed.** After the first piece of one huge upload, a member had no room for another driver's 32,768 rows.

**Cause.** `Desk::find_room` gives an upload all its room at its first piece, out of 512 MB that all drivers share.

**Fix.** None has been tried. Take room a piece at a time, and drop the slowest upload when it runs out. That belongs with H6.

**Test.** `network/hostile.rs`, in `open_bugs`.
