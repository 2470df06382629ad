# UL34. Six ordinary forms were refused, some with wrong advice

**Status:** fixed

**Found by.** [A second reading](OC1-OC9-times-and-ordinary-files.md) of the importer.

| The file | Cause | Now |
| --- | --- | --- |
| `1:50 AM CDT` to `1:15 AM CST` | The middle letter was dropped, since people write CST all year | It counts where one row goes from summer to winter |
| `7 to 7:25pm` | An hour alone was no time | It is, at one end of a range whose other end has AM or PM |
| A heading `Time (ET)` | No pattern had it. Once it was mapped, its zone was passed over, so Chicago's trips kept New York's hours | It is read, and `heading_zone` asks before any time is moved |
| A column `Time zone` of CT or Central | Only names such as America/Chicago were read | Its times are read as if each had the zone. It is asked about if a time names another zone |
| A year on the first row only | Nothing carried it | `year_above` asks. The dates go on in the way that the table runs, give or take a month |
| A hidden sheet with cells beyond column CZ | Every sheet was held to the limit | Only the one that is read is |

**A wrong turn.** Years were to be filled in before dates are carried down. But a date on a line of its own makes no trip, so its row is never shown to the driver, and the rows under it would have had its year unasked. Dates go first.
And the year at first turned only between December and January, in either direction. A test of the fix had 3/14 under 12/29/2023 saved in March 2023, on a true yes (KD4).
A heading's zone was at first as good as a cell's, so `End (est.)` moved every trip by an hour if the driver had given their zone (KD7). Telling the two apart by capitals fails on `start_est` and `END (EST)`, so the driver does.

**Test.** `crates/trips/tests/notes/{zones,times,guesses,workbooks}.rs`.
