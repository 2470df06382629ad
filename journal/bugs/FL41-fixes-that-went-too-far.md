# FL41. The fixes of FL36, FL38 and FL40 refused, moved or doubted real trips

**Status:** fixed

**Found by.** A test of those fixes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A trip with three cells that spell headings, or "Mileage" in a footer, refused the file as a second table | Any row could be headings, and any column with digits be renamed | No row with a time and an amount is. Only a column of amounts can be, and only between trips |
| `next_day=yes` moved a morning that was listed after the night | Every start before noon moved, after the first leap | A night begins within 8 hours of its evening, and ends at a pause of 4 |
| Nights stayed a day early if the latest day came first, or one date was padded | Days and hours had one direction, and dates were compared as text | Each day has its own direction, or else that of the other days' hours. Padding is dropped |
| A day was asked about since two of its three trips began at an earlier day's round times | Half were enough | It takes over three quarters |

**Test.** The cases of `crates/trips/tests/exports/tables.json` from "a night ends at a long pause", and `web/test/corrections.test.ts`.

**Cost.** A file that runs backwards is asked about if no day's hours show that. A trip at 02:30, written under the date on which the clocks skip that hour, was still left out and listed. These fixes brought [FL43](FL43-nights-headings-and-stacks.md).
