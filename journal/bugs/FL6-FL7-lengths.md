# FL6, FL7. Lengths were misread, or had other columns added

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** 0:28 was 28 seconds, and the hour of the day was added to each trip.

**Cause.** A colon under minutes meant seconds, and three guesses added columns.

**Fix.** Those guesses are deleted. h:mm and m:ss are units to choose. A length must agree with its ends in every row.

**Test.** Cases of `crates/trips/tests/exports/tables.json`, which hold both importers.

**Cost.** A script with such a file exits with 2 until it gives the answer.
