# H6. An upload over a slow line is never saved

**Status:** open

**How it showed.** 1,000 trips at 1 Mbit/s should take 84 s, and were not saved in 253 s. 16,000 at 4 Mbit/s were given up at nine tenths. Both times the client blamed the committee.

**Cause.** An offer is cancelled after 60 s, and a member drops an upload whose next piece takes as long. The command's watchdog counts only receipts as progress.

**Fix.** None has been tried. Give an offer up only when its bytes stop leaving.

**Test.** `lab/tests/world.rs`, in `open_bugs`. The watchdog has no test.
