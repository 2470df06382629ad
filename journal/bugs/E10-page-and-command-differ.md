# E10. The page and the command read one file differently

**Status:** fixed

**Found by.** The review of gateways, importers and pages at db05a7c.

**How it showed.** The page read a zip with a flipped bit, and dropped all rows after `"great" tipper`. 0.9949999999999999 was 99 cents to
one and 100 to the other.

**Cause.** Each leaned on its own libraries for checksums, bad quotes, floats, white space and the names of zones.

**Fix.** The page checks a zip's checksums. Both check the quotes by one rule before a library sees them, put JSON's numbers in quotes so that
no float is made, trim the same characters, and take the same zones and years.

A bad value in Ledgerline's own columns still makes plain `contribute` refuse the file, as `load` does, where the page lists the row.

**Tests.** `web/test/odd-files.test.ts` gives 6,000 random odd files to both importers, and wants the same trips, reasons and refusals.

**Cost.** None.

**Second reader.** They ran 3,000 files from another seed.
