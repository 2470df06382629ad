# FI5, FI6, FI7, FI14. What was carried down could not be corrected

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** A date was carried past a new day's, and to 2:10 AM under an afternoon. A corrected date left the rows under it in the wrong year. "Lyft" beat `--set platform=uber`. Ranges with one date a day were refused.

**Cause.** Cells were carried when the file was opened: before ranges were split, and before the driver was heard.

**Fix.** [Each reading starts from the file](../nothing-on-a-guess.md), with the answers and corrections, and carrying comes last. A date stops at any line that names a day, and where the clock goes back.
Past a gap, a caption or a total it needs `date_above`. An app or a city always needs the driver's word, and a value that they set fills the cells instead.

**Test.** `crates/trips/tests/notes/{guesses,services}.rs` and `web/test/guessing.test.ts`.

**Cost.** Questions. A script that relied on a carried app, and also gave `--set platform`, now gets that platform. `--cell` takes the file's own column for a range, and no longer "Time (end)".
