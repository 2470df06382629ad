# FL45, FL46. Copies of a trip in one file, and words beside a figure

**Status:** fixed

**Found by.** An Argyle activity under two time zones counted twice. The first descriptions of these two were lost, so the rest come from some 90 odd cells and small tables, written to find them again.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One activity under two zones was two trips | Trips were compared by their wall clocks | They are compared by their instants |
| So was one with a late tip in its second copy | Its `id` was not read | The copy that was last updated counts, or else the better paid. A later cancellation counts too |
| One id at two times; two ids with one start, distance and pay; one order number on two rows of notes | Nothing looked | The driver is asked |
| Two of Uber's exports in one file paid twice | Every line of payments was added | If most lines of a moment repeat, they are copies |
| `$9 cancelled`, `$5 removed`, `$8 each` and `$1.2k` were $9, $5, $8 and $1.20 | A dollar sign outranked any word after it | Only words such as "cash" pass. Others are asked about |
| `2024-06-13 19:30 cancelled` under Date was a trip | All that followed a date's time was cut off | The whole cell must be a date |

**Why in the importer.** The client drops repeats by their tags, and tags cannot change. The importer has the ids, and serves the page too.

**Wrong guess.** At first all of a moment's lines had to repeat. An adjustment that only the later export has then doubled the fare. A real export of 1,833 trips has the same pay before and after.

**Test.** `crates/trips/tests/notes/copies.rs` and `columns.rs`.

**A zone that is not the city's, later.** Argyle gives an instant and a zone, and the driver gives one city for the file. A trip in Chicago was saved at New York's hour if its row said so.

| Option | Outcome |
| --- | --- |
| Put it on the city's clock | Only for UTC, which names no place. Another zone is also the one sign that a trip was in another city, and a wrong city costs more than a wrong hour |
| Ask for the zone, as for foreign offsets in notes | Not built. The page would offer the city's zone, and so hide that sign. One odd copy would hold up a whole file |
| **Leave the row out, with that reason, unless the driver gives the zone** | Chosen. Copies with no id need no rule of their own now, and the ranking of copies by their zones is gone |

The first try moved times with no offset too, so that "10:00, America/Denver" in notes became 11:00. An old case caught that. Two old cases had a trip of Detroit's zone saved in Chicago at Detroit's hour, and were changed.
A trip that was saved at the other hour is known again by its instant.

**An app on a day's first row, later.** The rows below it got the app that the driver had given for the gaps, or were each asked about. It is now carried down, as is a city, if every day begins with a name, none has one twice running, and two days have gaps.
One such day shows no habit, and is read as before. The kind of work is not carried, since it changes with the app.

**Left.** A city that `zones.json` lacks cannot be held to any zone but UTC. In Ledgerline's own columns, rows that differ are different trips, as the docs promise. A weekday that contradicts its date is passed over.
