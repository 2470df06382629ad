# FI5. A date was carried onto a day that nothing marks

**Status:** partly fixed. No fix for the rest lets plain notes through

**Found by.** A test of drivers' files, and [the rule](../nothing-on-a-guess.md) that a value which its row does not state needs the driver's word.

**How it showed.** A driver dates each day's first row, and forgets once. If that day began later on the clock than the last one ended, its trips were saved on the day above, with exit 0.

| Ask about | Outcome |
| --- | --- |
| every carried date | Built first. Four plain files that must go in unasked did not. |
| every row after a long pause | Not built. One of those files has lunch, and dinner over five hours later. |
| **every row after a pause of 3 hours, unless the next date is the next day's** | Chosen. That file's is, so no day can hide there. All four go in. |

**What is left.** `6/13, 13:30`, then `14:20` and `15:05` with no date, is the file of a driver who drove the last on the 14th. It is also, byte for byte, that of one who drove all three in one afternoon, which is a plain file. An importer sees only the file, so to ask one it must ask both.
So it is with rows of another app that are added to a table with no column for the app: the file continues the one that the answers were given for, and the page shows those answers.

**Test.** `crates/trips/tests/notes/guesses.rs`, with the rest under `open_bugs`, and one trap of `web/test/guessing.test.ts`.

**Cost.** One question for notes with a date once a day, if a day with lunch and dinner is the last, or comes before a day off.
