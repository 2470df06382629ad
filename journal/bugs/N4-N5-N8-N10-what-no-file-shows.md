# N4, N5, N8, N10. What nothing in a file shows

**Status:** open, and no fix is possible that lets clean files through

**Found by.** The journal admitted them. Whatever does show is asked about: [hours](FL5-FL13-FL19-N4-dates-and-hours.md), [shifts](FL8-FL9-FL15-rows-that-are-no-trips.md), [fares and offsets](N8-N10-fares-and-offsets.md).

| Id | The file | Is also, byte for byte, the right file of |
| --- | --- | --- |
| N4 | 17:00 on one day, and 07:30 for the next evening | a driver who worked that morning |
| N5 | a shift of 40 minutes, 9 miles and $21 | one ride |
| N8 | pay of $21, from before a commission that no column has | a driver who was paid $21 |
| N10 | `08:00-07:00` in Chicago, in Ledgerline's own columns | a program that writes the right wall clock with one offset everywhere. The pool stores only that clock |

**Why no fix is possible.** An importer sees only the file, so it treats both alike. To stop the wrong one it must stop the right one.

**Asking the driver.** So the question would go to every table with a morning (N4), every table (N5, N8), and every script with a fixed offset (N10), and could point to nothing amiss. Clean notes are to pass with few questions, and such scripts are to keep working.
Both importers show the trips' hours and pay before anything is sent, the command by `--dry-run`.

**Test.** `open_bugs` in `crates/trips/tests/exports.rs`.
