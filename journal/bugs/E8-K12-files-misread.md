# E8, K12. Files are misread, and saved with exit 0

**Status:** fixed

**Found by.** The review of gateways, importers and pages at db05a7c (E8). The project had already admitted K12.

**How it showed.** UTC was taken for the wall clock, a ride from 12:50 to 1:10 for twelve hours, zloty and francs for dollars, 15% for a tip
of $15, the drive to the pickup for the trip, and 4.800 metres for five. An open quote hid 18 of 20 rows from `load`.

**Cause.** Wherever a file could be read in two ways, the importers took the first that fitted.

**Fix.** Headings must now fit a pattern in full. A field that two fit, or a tip that one only mentions, is asked for. So are the zone of
times in UTC and the order of a date with dots. Any currency's code, and a column of currencies, outrank the driver. A row whose end or whose
decimal mark is open is left out with the reason, and so is a repeated row. A median under 1 km an hour refuses the file. So does a stray
quote, also two that swallow rows between them (`trips/src/quoting.rs`). `--json` prints the guesses.

A file of euros that nowhere says so is, byte for byte, a file of dollars, so no reader can do better than to ask the driver.
Ledgerline's own columns name their units and leave nothing to guess, so `contribute` still takes them as `load` does, unless they have a
column of currencies.
Argyle's recipe has since been read against a published sample of its activities, and its names and units agree.

**Tests.** The cases of `trips/tests/exports/doubtful`, which both importers read, and the stray quotes in `trips/tests/files.rs`.

**Cost.** Drivers are asked a little more. A cell of several lines that has as many separators as the header refuses its file, and short
names of zones such as `EST` are no longer taken.

**Second reader.** They tried line ends, byte order marks, doubled quotes, notes of several lines and inch marks, and found no false refusal.
Another read the proof about unmarked euros, and found it sound. A file in Ledgerline's own columns is in US cents [by definition](../../docs/reference/data.md), so euros there are [invented trips](K17-invented-trips.md).
