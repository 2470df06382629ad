# Asking only what could change a figure

**The problem.** Since [only cells excuse a column](accounting-for-a-file.md), few files were misread, but every ZIP code was a question, with the advice to add it to the pay. A driver on a phone gives up.

| Option | Outcome |
| --- | --- |
| Excuse columns by their headings | That was the first design, and let marks and amounts through ([FL4](bugs/FL4-FL11-PG5-columns-excused.md)). |
| One yes for all unused columns | Not built. A cash tip would hide among the ZIP codes. |
| **The whole heading and every cell must be of one harmless kind** | Chosen. The kinds are data, in `recipes/inert.json`. One odd cell brings the question back, as a possible status and not as pay. |
| A rate, such as $/hr, is excused if it follows from its row | Chosen. By its heading alone, "Pay per mile" may be a part of the pay. |
| The city gives the time zone | Chosen, for times on the driver's clock. The pool keeps only that clock, so the zone moves nothing. Times in UTC still ask. |
| The city gives the currency | Chosen, for the listed cities of the United States, unless a heading names other money. Cells, titles and the usual hourly pay are checked as before. |
| The app gives the kind of work | Not built, for the reasons of [FL42](bugs/FL42-one-service-for-all-apps.md). It is the one answer that most tables still take. |

## Answers, besides city and app

Each file was given every answer, and then each was taken away if the trips stayed the same. There were 27 files: three real ones ([real-exports.md](real-exports.md)), the five layouts of `checks/exports`,
the nine of [OC1 to OC9](bugs/OC1-OC9-times-and-ordinary-files.md), and ten plain notes.

| | Before | After |
| --- | --- | --- |
| Median | 5 | 1 |
| Files with three or fewer | 10 | 23 |
| Files that these answers could not get read | 6 | 0 |
| Notes with a shop, two ZIP codes and the month | 7 | 1 |
| English notes with cash tips, peak pay and tolls | 6 | 4 |
| Uber's real export | 2 | 2 |
| Two real logs of Lyft rides, with 13 and 25 columns | 12 and 23 | 10 and 20 |

The city gives two of the answers saved in most files, and the harmless kinds the rest. **The two real logs still interrogate.** Their columns are their authors' own: hours logged in, gas, the mood of the talk. No list will know those.

## What the first list let through

A Year of 2024 beside a date to which a spreadsheet had added 2026, and two names under Driver. Both had been questions by luck, and are now on purpose. Market and Country left the list, since they may be another city.

The command now shows the first trip, the best paid and the last as it read them, above the totals. A misreading that no question caught shows there.
