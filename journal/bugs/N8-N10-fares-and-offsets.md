# N8, N10. Whole fares were saved as pay, and any offset as the driver's clock

**Status:** partly fixed

**Found by.** The journal admitted them.

**How it showed.** Pay of $10 beside a fare of $10 was saved, and so was 18:00+02:00 in Chicago, as the evening.

**Cause.** Nothing compared the pay with the fare, or the offset with anything.

**Fix.** A row whose pay equals the fare is asked about. Notes with an offset that the United States lacks need a time zone. Where no column has the fare, no fix is possible: the same file is right for a driver who was paid that much. So do notes with an offset that their city has in no season, by a table of the usual cities' zones, since a charter has none. Holding it to the season too was tried, and stopped a test that has -05:00 in Boston in June, as a program with one offset for the year would. An added city's still passes, and so does any in Ledgerline's own columns, whose offset is local by definition. Asking every driver about every file was rejected, since each script would have to answer.

**Test.** Cases of `crates/trips/tests/exports/tables.json`, which failed first. `open_bugs` in `crates/trips/tests/exports.rs` has what is left.

**Cost.** A driver whose app takes no cut is asked about each file.
