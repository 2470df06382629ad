# FI1, FI8. Trips lost time that they had not shared

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** Seven deliveries each had their shift's start. Their 158 minutes were saved as 28, at $143.89 an hour. Two trips in November's repeated hour, 50 minutes apart, lost 10 minutes.

**Cause.** Any overlap was shared, unasked, and after the median trip had been checked.

**Fix.** An overlap of more than a handover, or any in that night, needs `shared_time`. A no keeps the lengths. The median is checked on the trips that are sent, so a yes to the seven is refused. See [the rules](../nothing-on-a-guess.md).

**Test.** `crates/trips/tests/notes/guesses.rs` and `web/test/guessing.test.ts`.

**Cost.** A question for stacked orders. Both times in the repeated hour still get the first hour's offset, which the pool does not keep.
