# FL29. Real trips were left out as totals or unused rows

**Status:** fixed

**Found by.** A test of the rewritten importers against release 49f3c0c.

**How it showed.** With an odometer under Start and End, 1 of 8 trips of $7 was saved, with exit 0. Cash trips were said to hold no trip, and stacked orders went without `leave_out`.

**Cause.** Rows were sorted by the guessed columns alone, before the driver corrected them, and the pay of the one row above passed for a sum.

**Fix.** Rows are still sorted once, but the sorting relies less on the guess. A time in any cell but the length keeps a row from being a total. An unnamed total must add up in tip, bonus, distance and length too. A row with a time is unused only if it has no amount past its first cell.

**Test.** Five cases of `crates/trips/tests/exports/tables.json`, from "trips of equal pay are no totals". Each failed first on the page, and both importers pass them.

**Cost.** Some unnamed totals, such as one that gives only the pay of a single row, now count as rows that cannot be read. A grand total below them then refuses the file.
