# AM or PM, and statuses that no list has

Three kinds of notes were saved wrongly, with exit 0: a dinner rush written as 5:30, offers marked as declined in the driver's own words, and short shifts.
The known issues listed them. Each now has cases in `crates/trips/tests/exports/tables.json`, which hold both importers.

## Times

| Option | Outcome |
| --- | --- |
| Guess PM from the hour, or from the order of the rows | Rejected unbuilt. Airport runs do begin at 5:30, and a guess would be as silent as the old reading. |
| Ask only if some hour is from 1 to 9 | It would have left nearly all our fixtures alone, but reads a night of 10:15, 11:30 and 12:10 as a morning. |
| Ask unless the file shows its clock | Chosen. Twelve older cases, nearly all at 10:00, now give `clock=24-hour`. |

A leading zero looked like proof of a 24-hour clock, but a spreadsheet's `hh:mm` pads whatever was typed. So it counts only from 07 to 09, only while no start is from 1 to 6,
and never in a workbook. An evening that a CSV file has as 07:30 is still misread. So is 5:30 in a file that also has 17:00.

AM and PM are not enough as answers, since a lunch shift runs past noon. The answer is the first of twelve hours, of which those two are special cases.
An end is the next time after its start that the clock shows it.

## Statuses

No list of words will be complete, in any language. What a status has is its shape: a few different words down a column. So a column of two to eight is asked about,
unless its heading says that it is a store, a place, a note or the like. The list is now of what is harmless, so a gap in it costs a question, and not a wrong trip.

Asking about every column of notes was rejected, since a question that nearly everybody gets is answered unread. Notes are searched for more phrases.
The bare word "skipped" was among them, until it caught a fixture's "skipped by the clocks".

## Shifts

One row a day, of 45 minutes or more, is now asked about. A lower limit for all files would question every driver who does airport runs.
