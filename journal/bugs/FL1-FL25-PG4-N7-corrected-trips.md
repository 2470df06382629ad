# FL1, FL25, PG4, N7. A trip counted twice once its start or its app was corrected

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** Notes sent as AM and then as PM made 4 trips of 2. So it went with a corrected offset, app or distant date.

**Cause.** Each sign of a correction had its own exceptions: a kept date, look-alikes, two offsets, two named apps.

**Fix.** A trip with a saved one's length, distance and pay is asked about, by how much of its start is kept. So is one that starts in the same minute with another offset or app. Asking about every look-alike was rejected, since a routine would be asked about each week. A first version asked when three trips in Ledgerline's own columns came again on another date, which would stop a program that repeats a day. So they are asked about only if their starts are timed to the second, or if several have moved by whole or half hours within a day, as under a wrong offset. At first that needed the same date, and missed the trips that crossed midnight. A routine in notes is asked about if it is most of what is new, or of what the file lacks. A running log lacks nothing, and is never asked. Asking when a day has as many new look-alikes as saved ones was tried, and questioned a new trip in "notes repeat an export". That is now asked only if none of them is at about a saved one's time, or if they have all moved by the same time. A file's runs of `driver_id` were also held against each other, and now are not.

**Test.** `web/test/overlaps.test.ts`. Its case of two apps at once had equal trips, and is now among those that are asked about.

**Cost.** More questions for a driver with equal trips: one for each file, if they are most of it and the earlier ones are not in it. A test that saved such a file unasked now has other work beside the routine.

## The rest of N7

A lone trip in Ledgerline's own columns, equal ones, and a routine that was a small part of a driver's notes still counted again when their date or hour was corrected. Such a file is, byte for byte, that of a driver who did the same trips again. So the only fix is the question that had been rejected.

| Ask about | Outcome |
| --- | --- |
| every trip with a saved one's length, distance and pay | Not built. The tag has 16 bits of the amounts, and notes have some 30 lengths. So by arithmetic 1,000 new trips against 1,000 saved would meet one such by chance in every second file. |
| **every trip that is a saved one in all but its start** | Chosen. The sender hashes the new trip with the saved one's start, and compares all 32 bits of the tag's hash of the whole trip. |

Notes have round figures that do come again. There the start must keep its minute or stay within a day, unless most of the new trips are such twins. An app's export is never asked, since nobody corrects its times. A trip is held to the 64 nearest of its like, which bounds the hashing.
`load` is as it was: it promises that trips which differ in any column both count.

**Test.** `saving/sifting/tests.rs`, `web/test/corrections.test.ts` and four cases of `overlaps.test.ts`. Four older cases there, and one of `network/files.rs`, sent equal trips at other times as new work. Their trips now differ in some other column.

**Cost.** A program that sends a timetable of equal trips with `contribute` is asked each time, unless its file also has the earlier ones.
