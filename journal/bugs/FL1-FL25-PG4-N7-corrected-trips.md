# FL1, FL25, PG4, N7. A trip counted twice once its start or its app was corrected

**Status:** partly fixed

**Found by.** A test of drivers' files.

**How it showed.** Notes sent as AM and then as PM made 4 trips of 2. So it went with a corrected offset, app or distant date.

**Cause.** Each sign of a correction had its own exceptions: a kept date, look-alikes, two offsets, two named apps.

**Fix.** A trip with a saved one's length, distance and pay is asked about, by how much of its start is kept. So is one that starts in the same minute with another offset or app. Asking about every look-alike was rejected, since a routine would be asked about each week. A first version asked when three trips in Ledgerline's own columns came again on another date, which would stop a program that repeats a day. So they are asked about only if their starts are timed to the second, or if several have moved by whole or half hours within a day, as under a wrong offset. At first that needed the same date, and missed the trips that crossed midnight. A routine in notes is asked about if it is most of what is new, or of what the file lacks. A running log lacks nothing, and is never asked. Asking when a day has as many new look-alikes as saved ones was tried, and questioned a new trip in "notes repeat an export". That is now asked only if none of them is at about a saved one's time, or if they have all moved by the same time. A file's runs of `driver_id` were also held against each other, and now are not.

**Test.** `web/test/overlaps.test.ts`. Its case of two apps at once had equal trips, and is now among those that are asked about.

**Cost.** More questions for a driver with equal trips: one for each file, if they are most of it and the earlier ones are not in it. A test that saved such a file unasked now has other work beside the routine.
