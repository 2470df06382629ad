# PG50. The page's full file called cities withheld that the question had left out

**Status:** fixed

**Found by.** A test of the researcher's page.

**How it showed.** A question asked for three cities, of which one was thin. "Download with units and withheld rows" had 30 withheld rows, among them cities that have figures.

**Cause.** An answer lists the cells that `WHERE` rules out among the withheld ones, and again under `withheld_unasked`. The page's notice took them out, as the command does. Its file did not.

**Fix.** The file takes them out too, by the same function.

**Test.** "the file in full does not call a city withheld that the question left out", in `web/test/answer.test.ts`.

**Cost.** None.
