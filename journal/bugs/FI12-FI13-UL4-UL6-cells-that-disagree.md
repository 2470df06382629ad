# FI12, FI13, UL4, UL6. A harmless column contradicted its row

**Status:** fixed, but for a city that `zones.json` lacks

**Found by.** A test of drivers' files.

**How it showed.** Manhattan, KS was saved in New York. June stood beside dates in March, and Friday beside a Thursday. "Ann (3 extra)" passed as a name, and `1236 (+ 5 extra)` as an id. A car's year became the trips'.

**Cause.** A column was excused by its kind. Only numbers under Year and Month were compared, and with any number of the date.

**Fix.** `import/agreeing.rs` holds a year, quarter, month, week, day or weekday to the date as it is read, and a state, an address or a ZIP code to the city. A small number with a plus, or with a word in brackets, is no name or id. A year beside a car needs `year_of_trips`.

**Test.** `crates/trips/tests/notes/guesses.rs` and `web/test/guessing.test.ts`.

**Cost.** A question for such a column. A remark with no figure in it, among names, still passes.
