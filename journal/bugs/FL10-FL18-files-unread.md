# FL10, FL18. Files were dropped or garbled without a word

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** A second file in UTF-16 or in a zip was not read, and Windows-1252 hid a note.

**Cause.** Decoding was lossy, and what was not text was skipped.

**Fix.** Decoding is strict, and a file that would go unread refuses the whole, unless it is in Uber's zip.

**Test.** Cases of `crates/trips/tests/exports/tables.json`, which hold both importers.

**Cost.** Such files must be saved again.
