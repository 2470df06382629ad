# Asking where a file speaks against its own reading

This was written on a branch that was never released, and its commits and tests are that branch's.

After [the first rules](twelve-hours-and-statuses.md), four kinds of notes were still saved wrongly with exit 0, and the known issues listed them. Many such files hold
some evidence. importing.md has the signs that are now asked about. Every limit here is my judgement. None was fitted to real drivers' notes,
and the rejected options were weighed on paper.

## Times

| Option | Outcome |
| --- | --- |
| Ask about every time from 1:00 to 11:59 that lacks AM or PM | Rejected: every clean 24-hour table would be asked. |
| Ask whenever a day's times run backwards | Rejected: tables are also sorted by app, or latest first. |
| Ask if PM would put most of the disordered days in order | Chosen. The order only raises the question, and never answers it. |

A row from 12:50 to 01:10 was already left out, but the 07:30 below it was saved as morning. Such a row now questions the whole table.

One case held that 5:30 and then 17:15 are a morning and an evening. They may be, but nothing shows it, so that is now asked. The case has gained a 10:00.

## Colours

A yes or no for all marked rows would not do for a driver who has green for good trips and red for declined ones. So the marks become a column, and the questions about statuses
do the rest, with no new option. A colour is named by its first row, because calamine resolves a theme's colours and hucre does not. That name means nothing in next week's file, so the page
does not remember it. Conditional formats, hidden rows and formatting of part of a cell's text are not read. The fixtures were written by XlsxWriter, and not by Excel.

## Notes

I had hoped that a longer list of refusals would do, but "meh" and "zu weit" are on no list. As with headings, the list is now of what is harmless. This largely reverses the earlier choice not to ask
about notes, and has the cost that was feared: the project's own `own.csv` needs one more answer, and a script that always gives `--ignore Notes` will also pass over a later "declined".
The page asks afresh for each file. "No tip" stays harmless, though it is also a reason to decline.

## Shifts

Under 45 minutes, a shift with no count is a trip in all but name. From 45 to 90, round lengths tell them apart. Rows that all last just as long do not count, since a regular run does too.

## Moved dates

A twin of a saved trip is now also asked about if it keeps its day of the month, or if the file has nothing else. I first meant "no other *new* trip", but then a file that is saved in parts
could raise a question halfway that it had not raised at the start.
