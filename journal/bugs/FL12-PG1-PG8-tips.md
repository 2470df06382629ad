# FL12, PG1, PG8. Cash tips were taken off the pay, or their empty cells dropped trips

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** $23 an hour was saved as $40, and $27 as $22.

**Cause.** A tip that the driver mapped lost its default of 0. One that they added became the app's own. Nothing minded how many rows were left out.

**Fix.** The default stays, and added tips stay apart, also from a total. Short rows are asked about. More than a few lost rows need the driver's agreement.

**Test.** Cases of `crates/trips/tests/exports/tables.json`, which hold both importers.

**Cost.** A script with such a file exits with 2 until it gives the answer.
