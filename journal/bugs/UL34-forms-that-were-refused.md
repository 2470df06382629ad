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

**A test of those two fixes found that each saved wrong trips.** Both are mended, each with a test that failed before.

- KE2. Under `Start (ET)`, with New York's zone given, a Chicago trip of 13:00 ET was saved at 13:00, unasked. Headings' zones had moved to a map of their own, which the choice of a row's clock did not read.
  It does now, unless the driver has said no to `heading_zone`. Such a row is asked both that and `city_clock`.
- KE3. One forgotten 4/17 among June's rows put itself and every later row in the next year, on a yes. A row that is months out of its turn cannot be told from a new year with a break of over half a year.
  So where the dates under one written year have both, no year is carried from the earlier of them on. Those rows are asked for their dates, and a year on the first lets the rest go on.
  Passing over only the late row would misdate the rest of a driver who really took the break. A stray row that turns no year, such as a last 12/20 under February, still takes the year above, as the question shows.

**Test.** `crates/trips/tests/notes/{zones,times,guesses,workbooks}.rs`.
