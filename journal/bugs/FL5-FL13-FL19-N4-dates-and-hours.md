# FL5, FL13, FL19, N4. Dates and hours that could be read in two ways were guessed

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** A date hidden in a time outranked the Date column, 11/6 was November beside 13/6, and 07:30 was the morning.

**Cause.** Each cell was read by itself.

**Fix.** A hidden date is not read, and two dates of a row must agree. Half-converted dates and bare hours are asked about. Uber's files are refused once their times are rewritten. Asking about every padded hour was rejected, since every 24-hour table would be asked. So an evening 07:30 still passes in a file that otherwise shows 24 hours and is in order.

**Test.** Cases of `crates/trips/tests/exports/tables.json`, which hold both importers.

**Cost.** A script with such a file exits with 2 until it gives the answer.
