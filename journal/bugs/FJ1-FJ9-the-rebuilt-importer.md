# FJ1 to FJ9. The rebuilt importer dropped money, overrode a no, and refused clean files

**Status:** fixed

**Found by.** A test of the rebuilt importer, against [its rules](../nothing-on-a-guess.md).

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| FJ1 | Two equal orders were saved as one trip. With one's time corrected, its $13 was saved again. | That trip's pay is neither order's, so nothing knew it. | Pay is no longer added. The second order is a trip of its own, a second later, and shares time as any stack does. |
| FJ2 | `Total cash tips,$45.50` was dropped. | Any figure under Time or Miles counted as that column's total. | Dollars, or a lone figure that is called money, can total only a column of money. |
| FJ3 | So were `Friday quest 15.00` and `Quest 40`. | A day anywhere in a cell made it a label, and an amount needed cents. | Dates are taken out first, and the rest is judged. A whole number beside a word such as quest is money. |
| FJ4 | So was `Referral,100.00` above the headings. | A title needed a dollar sign or a listed word. | An amount there is money, unless the title speaks of miles, hours or a rate. |
| FJ5 | A date was carried past Day 1, 1, 2, 2. | Nothing checked that the count changes only with the date. | That is checked under Day and Week. A cell that names the next day breaks the run. |
| FJ6 | `date_above=no` and `city_clock=no` did nothing. | An answer was read only where its question would be asked. | A plain no holds elsewhere too. |
| FJ7 | New York's ZIP codes and Houston's streets were saved as Chicago. | ZIP codes were held only to a column of cities. Addresses needed a comma, and most of the rows. | They are held to the driver's city too. One row with both ends in another state is enough. |
| FJ8 | `Tips 2024`, `Trips,4`, Day 45 and "Lee, Georgia" were refused. | A year or a count was taken for dollars, a count had to start at 1, and any word after a comma could be a state. | Each is told apart. |
| FJ9 | A line of 20 kB over 6,000 rows took 404 MB. | Each row had a copy of it. | 160 characters are quoted. |

**Options that were not taken.**

- FJ1: seeking an order at the start of its like in the file, through `rereadings`. It was built, and the corrected order was asked about on a network. But it missed two corrected times, and it broke "two apps had other trips at once" in `overlaps.test.ts`: two equal rows then both pointed at one saved trip, which made a majority. It was taken out.
- FJ1: hashing one order's pay into the tag. By the rules of sifting, two new trips against one saved trip would still not be a pair. Giving the like's start as one of `other_starts` could leave a new trip out unasked, where `rereadings` only ever asks.
- FJ6: a no that always stops every carried date. One gap in a long file would then ask for hundreds of cells. So a no is about the rows in question if there are any, or were before the driver dated them.

**Mended later.**

- FJ7: an offset of the city's other season passed, since some programs write one all year beside the right time. Asking for the zone would have left those no right answer, so `other_season` offers both readings.
- FJ7: Argyle's addresses were not held to the city. `other_state` asks about each row with both ends away. A question about the column, as in notes, could only have been ignored, since nobody edits that export.
- FJ8: a title could not be corrected with `--cell`, since only its words were kept. Its cells now are too.

**Test.** `crates/trips/tests/notes/unseen.rs`, whose ten tests of fixes all failed before. `web/test/overlaps.test.ts` has FJ1 on a network, where no trip was asked about before.
A test of the command gave Chicago's ZIP codes for trips in Boston, and now gives Boston's.
Two tests expected one trip with both orders' pay, and now expect two trips: in `verdicts.test.ts` and `support/traps.ts`.

**Cost.** A question for each of these files, and `shared_time` after `copies=no`. Time and memory were not measured again.
