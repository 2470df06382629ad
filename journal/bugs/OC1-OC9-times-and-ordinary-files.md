# OC1 to OC9, PG36. Ordinary tables were misread or refused

**Status:** fixed

**Found by.** Tables written as drivers and trackers write them. The first three were saved wrongly, with exit 0.

| Id | The file | What happened | Now |
| --- | --- | --- | --- |
| OC1 | `09:30-09:55` | The end was an offset from UTC: 14:25 | A column of ranges is split in two. An offset must end in 00, 30 or 45 |
| OC2 | A Date of `06-14T00:30Z` beside 7:30 PM | Saved on the 14th | A date with a time of its own is put on the driver's clock. If the two are then far apart, the cell is asked about |
| OC3 | A Z under "Local Request Timestamp" | Moved by five hours | Under a heading that says local, or names a zone, a Z means nothing |
| OC4 | An end and a length | Refused, blaming the Date | The start is worked out. A date alone is never taken for a start |
| OC5 | `0 days 00:25:00` | No answer would do | Read, and so are `PT25M` and fractions of a second |
| OC6 | `7:30 PM CDT` | Every row failed | Read, and so are `GMT-5` and another region's name |
| OC7 | 6/13 beside a Year | Could not be read | Put together, also from Year, Month and Day |
| OC8 | Shops, ZIP codes, ids | One option each | [Only listed](../fewer-questions.md) |
| OC9 | Uber's list with the driver's pay | Refused | Read as their own table. Uber's own fares are still never pay |
| PG36 | A date on each day's first row; no trailing commas | Half the rows failed or were doubted | Read, where the table shows that to be its habit |

**One shape first.** Zones, ranges and parted dates could each have been taught to the parser of times. But a dozen patterns look at a raw cell, and several end in `$`:
`7:30 CDT` would have parsed, and passed the test for a missing AM or PM unasked. So the table is rewritten when it is opened, and the rest sees only plain times.

**Wrong guesses.**

- *Convert every date that has a zone.* `06-13T00:00Z` is how programs write a plain date, and would become the 12th. A column whose times are all one placeholder, or a midnight in the United States, is dates.
- *CST is six hours behind.* People write it in June. The name gives the region, and the driver's own region moves nothing.
- *A range is an offset if it would be long.* `06:30-10:00` became Honolulu's time, and `12:30-01:00` the Azores'. Without a date or seconds it is always a range.
- *An empty date is the one above.* One forgotten date in a long table may be the next day's. A quarter of the rows must lack one, no date may repeat, and the clock must not go back.

**Test.** `crates/trips/tests/notes/times.rs` and `columns.rs`.

**Left.** One row with `T00:00Z` beside 7:00 PM could be either, and is taken as a date. What an earlier release saved at the wrong hour stays so ([N9](N9-saved-offers.md)).

## What a second reading found

It tried 44 new files, and two gave a wrong time.

- **A start that was worked out from an end kept the end's offset.** A drop-off at 3:10 on the night that the clocks go forward, after 25 minutes, began at 2:45, which no clock showed. The start now goes through the zone.
  The row is refused if that is not known, or if the end is in the hour that November shows twice.
- **Of two copies of an Argyle activity, the first one's zone won,** even if it was UTC. Now the city's zone wins a tie, and UTC loses one. Copies with no id still go by the first, and a lone activity by the zone that it names.

Still refused, some with the wrong advice: `1:50 AM CDT` to `1:15 AM CST`, `7 to 7:25pm`, a heading `Time (ET)`, a column `Time zone`, and a year on the first row only.
A date is carried down from a day's first row, and an app is not: its empty cells take the answer that was given for the file.
