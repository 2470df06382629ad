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

## Read once more

| Id | Idea | Why not |
| --- | --- | --- |
| N4, N5, N8 | Show the driver their own rows as they were read | Done: the command prints three, with AM or PM spelt out. It helps one who looks, and is no fix. |
| N4 | Doubt a morning in a table whose other days are all evenings | A first airport run looks the same, and questions are what drivers give up on. |
| N8 | Compare the pay an hour with the pool's for that city | It would question the best paid, and so bend the figure that the pool exists to find. |
| N10 | Take the zone from the city, as notes now do | In Ledgerline's own columns the wall clock may be right and the offset lazy. Moving it would break those. |
| FL16 | Have `load` refuse any further column that is not of a [harmless kind](../fewer-questions.md) | It promises to pass over further columns, and programs rely on that. |
| FL26, FL27, N7, U4 | Put an export's id, or a longer hash, into new tags | Old tags stay as they are, so FL26 stays. Files with N7 and U4 have no ids. FL27 would only get rarer than one pair in four billion, for a second format of tags. |
| N9 | Tell a driver that a saved trip now reads otherwise | Already so: it is listed as changed. Only they can withdraw it. |
