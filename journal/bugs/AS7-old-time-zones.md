# AS7. The time zones are out of date

**Status:** open

**Found by.** A review of the code against what it uses.

**How it showed.** 2026-12-01T07:30Z in America/Vancouver is read as 23:30 on 30 November. It was 00:30 on 1 December. No zone of the United States differs.

**Cause.** chrono-tz 0.10.4 builds in tzdb 2025b, and has no later release. The page's importer cannot read the system's zones. No other library was tried.

**Test.** `open_bugs` in `crates/trips/tests/notes/guesses.rs`.
