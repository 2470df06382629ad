# FL38. Nights, partial totals and flat rows were saved wrongly

**Status:** fixed

**Found by.** A test of drivers' files gave them as leads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 00:20 under 23:30, both dated June 15, was saved 23 hours before it | Only AM and PM were checked by the order of rows | The driver is asked (`next_day`), in files that run forwards or backwards |
| A total in only the rows without tips made $16 of pay of $13 with a tip of $3 in it. A column of peak pay was added likewise | Any row that added up was taken to show that every column is extra | It shows that only for the columns in which it has an amount |
| The page saved a row of height 0 that lacked `customHeight`. Both importers saved one of 3 points, or with the sheet's own height of 0 | The page's library drops such heights, and the limit was 2 points | A row under 6 points is hidden, wherever its height is given |

**Test.** The cases of `crates/trips/tests/exports/tables.json` from "trips after midnight", which hold both importers.

**Cost.** One more answer where a morning's row follows an evening's of its date. A night that has been sorted by the time of day shows nothing, and is saved by its dates.
