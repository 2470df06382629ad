# FL2. `--other-trips 2` overruled row 2 of every file

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** A ride with a late tip was saved again, when a delivery had been asked about.

**Cause.** The answer dropped the row's file.

**Fix.** Among several files, rows are asked about and answered as FILE:ROW.

**Test.** `web/test/overlaps.test.ts`.

**Cost.** A script with such a file exits with 2 until it gives the answer.
