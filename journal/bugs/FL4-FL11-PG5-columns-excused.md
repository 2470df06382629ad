# FL4, FL11, FL24, PG5. Columns and marks were understood by their headings

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** X meant completed, a commission was passed over, and pesos under `pay_currency` were dollars.

**Cause.** Lists of harmless headings and of words for yes decided, and anything else went ahead.

**Fix.** In a driver's table only the cells excuse figures. A yes, a mark or an empty status needs the driver's word. Currencies are found by their cells.

**Test.** Cases of `crates/trips/tests/exports/tables.json`, which hold both importers.

**Cost.** Ratings, rates, numeric ids and notes take one answer each, which the page remembers.
