# FI17. Empty headings made a small file take gigabytes

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** With 994 commas after the headings, 100,000 rows in 3.5 MB ran out of 2 GB.

**Cause.** Each row had a string for each column. So had each record of JSON, for every name that any record used.

**Fix.** A row is one string, and the places of the cells that have anything in them.

**Test.** `web/test/guessing.test.ts`, by the importer's own memory.

**Cost.** See [the figures](../nothing-on-a-guess.md#cost).
