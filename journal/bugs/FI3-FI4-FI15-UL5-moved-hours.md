# FI3, FI4, FI15, UL5. Times were put on the wrong clock

**Status:** fixed

**Found by.** A test of drivers' files.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `11:20 PM PDT` became a Chicago trip on the next day | The city's zone was thought to move no time | A move to the city's clock needs `city_clock` |
| With Chicago and Los Angeles in one file, no `--timezone` was right | One zone for the whole file | Each row takes its own city's |
| `4:30:00 PM -04:00` was read as a range | An offset was known only straight after figures | Each column is judged to have ranges or offsets, in one place |
| A lone `T00:00Z` beside 7:00 PM could be a day out | It was taken for a date | The cell is asked for |
| A start given by `--set` had no zone, and `Start (UTC-05:00)` got advice that moved its trips | | The city gives the zone, and the advice is to change the heading |

**Test.** `crates/trips/tests/notes/guesses.rs` and `web/test/guessing.test.ts`.

**Cost.** A question. A city that `zones.json` lacks is still held to no zone.
