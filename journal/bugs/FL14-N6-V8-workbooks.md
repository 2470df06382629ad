# FL14, FL21, N6, V8. What a workbook showed was not what was read

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** Offers that were merged, hidden or coloured were saved. A formula's stand-in of 0 was a tip. A chart's sheet was called damage.

**Cause.** Only cells' values were read, and the page had an old hucre.

**Fix.** Merged words are copied down, and marked rows are asked about. Making the marks a column of statuses was tried first, but a table may have such a column already. A colour is named by its first row, since the two libraries resolve themes differently. Conditional formats are not worked out, so all their rows are asked about. Comments on cells are not read.

**Test.** Cases of `crates/trips/tests/exports/tables.json`, which hold both importers. The workbooks were written by XlsxWriter, and not by Excel.

**Cost.** A script with such a file exits with 2 until it gives the answer.
