# FL40. Further inputs of the kinds that had been fixed were still saved wrongly

**Status:** partly fixed

**Found by.** A hundred new files, several of each kind, in other languages and layouts. The last four rows are from a test of drivers' notes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| ✔ and ✘ under Delivery, yes and no under Pickup, an X among order numbers and "Aeropuerto +4.00" were passed over | A heading of names excused any cells that all differ | Not if one is a symbol, an answer or an amount |
| A time of cancellation, 17:44, was passed over in a trip of 18 minutes | It could be the length again | A time that only some rows have is always asked about |
| A total with 14 miles for 13.9, and its own start and length, doubled the pay | One more figure had to add up exactly | The distance may be off by a fiftieth. For three rows it may by a tenth, or the length be any longer |
| Under second headings with a time among them, pay and tip changed places | Such a row was taken for an empty one | It refuses the file, or in unknown words puts the rest in doubt |
| A row with only "km", or two headings swapped, led to the question whether the rest were trips. They were, and would be misread | It was a caption | It is a second table |
| December 8 was saved beside "13/8" | Text without a year was no date | It is asked about |
| A template's 00:00, beside its usual pay, made 05:05 the morning | It showed a clock of 24 hours | Midnight itself shows none |
| Rows that were crossed by a border, or blanked by a format, were saved | Those were no marks | They are asked about |
| The page read times in the formats `hh"h"mm` and `mm` as numbers, and the command did not | Its library does | The format decides |
| Argyle's shift was saved if another column of counts was empty, or as four rides in 150 minutes | The first such column was taken, and only deliveries were doubted at 90 minutes | The fullest is, and batches are doubted too |
| Notes in a zip were to be saved as CSV | It was told as an empty file | It says to unpack them |
| `load` passed `false` under `fulfilled`, and `Mex$` | The heading was in another list, and the sign in none | Any status as a heading counts, and so do any letters before a dollar sign |
| A note "cop", or the town of Sterling, left its trips out as other money, even with `--ignore` | Any column of currencies' names outranked the driver | In notes, one of everyday words is asked about instead, unless every row has one code in capitals |
| 24-Jun-15 and 24-Jun-16 were saved in 2015 and 2016 | The day always came before a named month | The order is asked if that gives more years than days, or one day before 2020 |
| A Currency column of `$` left every row out | Only USD passed | The driver is asked for the currency |
| 140 of 20,000 made-up trips with round figures were asked about as totals | Pay and distance add up by chance | A row with a time of its own between its neighbours must add up in its length too. That leaves 54, and none before or after with unrounded figures |

**Test.** The cases of `crates/trips/tests/exports/tables.json` from "no heading of names excuses", and `crates/trips/tests/files.rs`. Two older cases had "Km" for their caption, which now refuses the file, so they have another word.

**Wrong guess.** A line break counted as a symbol at first, which put a question to addresses of two lines. And the wider test for totals doubted unrounded trips too, until rows in their turn were spared.

**Cost.** One more answer for such files.

**What passes still.** `load` promises to pass over further columns, so it knows statuses and money by their words: `abgebrochen` under `ergebnis`, and 1.50 under `trinkgeld`, pass. It takes `NULL` for an id, which is any text.
In notes, a remark in unknown words within a column of names passes, such as "Ann (3 extra)". [FL43](FL43-nights-headings-and-stacks.md) has a try at that, and the fix for a dated row of averages.
One service for several apps was [fixed later](FL42-one-service-for-all-apps.md). A title such as "Driving in Sterling" reads like "Figures in sterling", and still refuses its file.

That was looked at again, and stays. The only refusal that needs no list of words is of every further column with few words or with decimals. That would refuse a column of drivers' languages or ratings, which programs have been promised that `load` passes over. It was [built in the end](FL16-columns-of-unknown-words.md), for unknown headings alone.

**The title, later.** Sterling, Canadian and Rand are now towns if they have a capital, and the line either places them (", VA", "County") or has no word of money. "Earnings in Sterling" is still refused. The test is in `crates/trips/tests/notes/columns.rs`.
