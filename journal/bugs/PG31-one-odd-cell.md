# PG31. One odd cell dropped a trip

**Status:** fixed

**Found by.** A test of the driver's page. "no" under Cash tip, or one empty Miles, gave $79.40 for $94.20. The row was only listed.

**Cause.** Up to three rows could be lost without a word from the driver, unless one of three special rules applied.

**Fix.** In a driver's own table every lost row is asked about, which made two of those rules needless. A fault now carries the column to blame, so the driver can give that cell
(`--cell 4:Miles=5.2`) or agree to leave the row out. A bad date blames the date, and not the time beside it. "no" under a tip or a bonus is none.

**Not for apps' exports.** A driver cannot know a distance that Argyle lacks, so a few such rows are still only listed.

**Test.** `crates/trips/tests/notes/columns.rs` and `network/notes.rs`. Fifteen earlier cases lose a row on purpose, and now agree to that.

**Cost.** A script whose table has a bad row needs `--set leave_out=1`.
