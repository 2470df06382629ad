# FL16, FL17. `load` saved cancelled trips, pesos, and rows with no driver

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** `cancelled` under `state` passed, and empty ids made one driver.

**Cause.** Further columns were looked at only under listed headings, and the id was not required.

**Fix.** Every further column's cells are looked at, Parquet's times too. An empty id refuses the file. Ids that differ by a space stay different, since an id is any text.

**Test.** `crates/trips/tests/files.rs`.

**Cost.** Further columns of text take longer to read. That was not measured.
