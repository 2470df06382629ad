# C6, H5. One group can make the state too large to fetch, and then cannot be expelled

**Status:** open

**How it showed.** Its analysts' held questions of 16 kB took the state past 64 MB. No client could then start, not even the one that expels a group.
Withdrawn vouches, cancelled jobs and an expelled group's nodes also stay in the state for good.

**Cause.** The state keeps whole questions, nothing bounds what a group adds, and a snapshot travels as one frame.

**Fix.** None has been tried. Give each group a budget of bytes, and send snapshots in pieces.

**Test.** `ledger/tests/rules/jobs.rs` and `resolutions.rs`, in `open_bugs`: one for each of the four ways.
