# FL43. The fixes of FL41 let misreadings through again, and real trips were left out as harmless

**Status:** fixed

**Found by.** A test of those fixes. The last row had been left by [FL40](FL40-third-inputs.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Under second headings with "5pm" among them, pay and tip changed places | That cell was both a time and an amount, so the row was a trip | It is no amount, and headings over figures are headings in any row |
| "km" under Miles was missed if the first trip had no distance | That trip alone showed which columns have amounts | Any row does |
| Nights stayed a day early, unasked, if the latest came first with two trips each, if a trip was noted late, or if a date was spelt in two ways | The dates no longer gave a direction, one step back turned a day round, and dates were text | Dates are read. A day is tried from the top too, unless the file surely runs backwards |
| 4:30 stayed behind while 0:20 moved | Any pause of 4 hours ended the night | None does before 6 AM. No rule can be right for all, so the question lists the rows that a yes moves |
| 2:10 on March 11, dated March 10, was left out | The zone was applied before the day was added | The other way round |
| Six trips were sent again among eight, with another date and `pay_has_tips`, and made 14 | Over three quarters of the times had to match | That is demanded only of round times, and not if all of one list match. Three odd times that are a whole list are always enough |
| A trip to a store called Total was dropped, if it paid as the row above | One cell made a total, before any look at its start | A row with a start is asked about, unless its distance or its length adds up too |
| One of two stacked orders with equal figures "repeats another row" | Trips were compared, and not rows | They have one tag, so both cannot be saved. The driver is told to make one row of them, or must agree to lose one |
| A row of averages with a date and a start was saved | Only sums were looked for | A first or last row with the mean pay, distance and length of the rest is asked about |

**Test.** The cases of `crates/trips/tests/exports/tables.json` from "a row of averages", `web/test/corrections.test.ts` and `network/notes.rs`.
FL41 had added a row to the input of "nights that have their own dates". The former input is back beside it.

**Wrong guess.** Any trip within 8 hours of the evening below it was taken to show that nights have their own dates, so a run at 5 AM hid a night. A test of this fix found that. It now takes 2 hours, and days that do not run forwards.

**Cost.** A question for a short file that runs backwards with its nights' own dates, and for a total that has a start and adds up only in its pay.

**Tried, and left out.** FL40 passes "Ann (3 extra)" in a column of names. Asking wherever a few names have a figure caught that, but also questioned 7-Eleven, Pho 88 and "Walmart (Store 12)", and still passed "Ann (nicht da)". Only words tell those apart.
