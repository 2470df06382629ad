# H6. An upload over a slow line is never saved

**Status:** fixed

**Found by.** The review of crashes and hangs at db05a7c.

**How it showed.** 1,000 trips at 1 Mbit/s should take 84 s, and were not saved in 253 s. 16,000 at 4 Mbit/s were given up at nine tenths. Both times the client blamed the committee.

**Cause.** An offer was cancelled after 60 s, and a member dropped an upload whose next piece took as long. The command's watchdog counted only receipts as progress.

**Fix.** An offer's time does not run while its member says that bytes are arriving. The last t members are waited for twice as long each time that they were cut short.
A member keeps an idle upload for an hour unless its room is wanted ([H9](H9-room-for-long-uploads.md)), and offers it to conductors again when it is asked after.
A frame may take 30 s for each 64 kB, where it had ten minutes in all. The watchdog stands still while an upload is sent for the first time.

**Test.** `lab/tests/world.rs`: `an_upload_over_a_narrow_line_is_saved`, which was an expected failure, and one of several pieces. `intake/pool.rs` and `cli/src/load.rs` have the rest.

**Cost.** An upload that its driver has given up can still be saved for an hour, if somebody asks after it.

**Afterwards** the first cases were saved in 85 s and 353 s, with nothing sent twice.

**Planted.** The watchdog's test fails if the time of sending counts.
