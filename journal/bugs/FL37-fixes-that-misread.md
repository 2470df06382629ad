# FL37. The fixes of FL30, FL32, FL34 and FL35 misread other files

**Status:** fixed

**Found by.** A test of those fixes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An added "Return to store" was dropped: 2,700 s for 4,320 | All added time was judged as one, and room between the ends was taken as proof | Only a drive to the pickup can be held by the ends |
| `dates_swapped=yes` made 6 May of a typed "5 June" | Dates in words were turned too | Not where the spreadsheet wrote its own in figures |
| A rating of 5 took a tip of $5 off the pay, against the total | Each row chose between the driver and its total | One row that contradicts the driver decides for the file |
| "canadian dollars" in every row, or in a title, passed | They were everyday words | Not after "in" or before "dollars", nor in a whole column |
| "Union Stn runs" and "Day 1" refused clean files | Any code counted, and any unreadable date | A code in a line needs capitals, brackets or an "in", and a date must be one once it has a year |
| `load` saved `completed` of 1 and 2, `status_cd`, `paid_in=pounds` and `never_delivered` | Any number over 1 was a figure, and no everyday word a currency | One digit is a code, and an everyday word is excused only under a heading for names |

**Test.** Six cases of `crates/trips/tests/exports/tables.json`, from "a drive back is added", which failed first on the page, and more columns in `crates/trips/tests/files.rs`.

**Cost.** None that was seen.
