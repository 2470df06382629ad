# FL33. Sums, marked rows and moved trips were still saved unasked

**Status:** fixed

**Found by.** A test of the rewritten importers.

**How it showed.** A sum with 12.1 miles for 12 saved $62 of $31, and so did a sum of rows of which one could not be read. 20 minutes between ends that were 140 apart passed, and so did hatched rows and text struck within a cell. Two trips in Ledgerline's own columns counted again once AM was corrected to PM, and so did a corrected offset at 1:30 on November 20.

**Cause.** Each check had an excuse that was wider than its reason. Only readable rows were summed, and their length only if they had no distance. Any length could follow accepting. Every night of November could be the change of clocks.

**Fix.** Every row is summed by what can be read of it, and an equal length is a sign as an equal distance is. The drive to a pickup excuses 30 minutes. Fills and fonts of any kind mark a row; calamine passes on neither gradients nor the fonts within a cell, so those are read from the XML. Two moved trips are asked about, and only November's first Sunday shows an hour twice.

**Test.** The cases of `crates/trips/tests/exports/tables.json` from "a sum is found though its miles are a little off", and those of `web/test/overlaps.test.ts` from "so it is in Ledgerline's columns".

**Cost.** A program that contributes a trip, and later one with the same length, distance and pay just twelve hours away, must give `--other-trips`.
