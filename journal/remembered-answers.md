# Which files a driver's answers hold for

**Problem.** The page kept one set of answers for a set of headings, and applied it to any file that had them. A driver with a sheet for each app had a
DoorDash delivery saved as a Lyft ride, and one tap saved Miami's kilometres as Chicago's miles. Headings say how a table is laid out, and nothing of whose work it has.

**Rule.** Answers apply only to a file that continues theirs: it has the same headings, title and sheet's name, and every row that made a trip. Any other
file gets them as suggestions, and **Contribute** does not appear until they are confirmed. Up to 16 tables are remembered, whatever their headings.

| How to know a continued file | Why not, or why |
| --- | --- |
| By its name | Phones add "(1)", and every export of one app has the same |
| Read it under each memory, and look for saved trips | It needs the network, and there are no trips while a new row has a question open |
| Any old row is there | A template's example row, or one pasted row, would pass |
| A digest of the old rows as one run, at the top or the foot | It is small, but a row of totals, a late entry or sorting breaks it |
| **A digest of each row that made a trip, and all must be there** | Chosen. A mended row costs one press |

Only the last was built. The importer had to give the page each row as it was written, and the row of each trip.

| Trips | Reading the file once | Keys and memory | Stored |
| --- | --- | --- | --- |
| 183 | 15 ms | 3 ms | 4 kB |
| 1,833 | 68 ms | 48 ms | 35 kB |
| 18,333 | 653 ms | 478 ms | 349 kB |

That is one run in Node.js, on a busy machine. Before, a memory took under 1 kB. The keys are made once for a file.

**Answers about rows.** AM or PM, nights, swapped dates and long rows were asked each week, since a new row may be otherwise. Keeping them outright would
save a morning's trip in the evening. So they are filled in, and only the new rows that rest on them are shown, to be confirmed. An empty status is a
habit of the table, and holds until the column has a new word. A corrected cell is kept under its row's key. Two equal rows have different keys, and
both change when a third joins them, since a date that is carried down can make equal rows of different trips.

**What is not suggested.** An order of dates that only the old rows showed was never an answer. Under another title or sheet's name, the city, the app, the
kind of work and the units are asked afresh, because a sheet named Lyft that is filled in as DoorDash invites a careless press.

**The second guard.** A new phone has no memory, and a suggestion can be confirmed wrongly. Then the old rows differ from their saved trips. The page
cannot tell whether the file or the pool is wrong, so it asks for the answers to be checked. It sends no new row, keeps no answer, and speaks of no
withdrawal until the driver says that the file is read rightly. A late tip in notes that needed answers so costs a press each week.

**What failed.** At first a withheld suggestion left its field marked as answered, and a second sheet had to confirm answers that the driver had just typed.
The browser test caught it. The second guard at first rested on the page knowing what is saved, which it does not while offline. So a press then asks first.

**What remains.** Rows of another app that are added to a table with no column for the app get that table's answers. Nothing in the file tells them apart.
