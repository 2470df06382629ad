# FL8, FL9, FL15, FL20, FL23, N5. Totals, headings, shifts and unused rows were taken for trips

**Status:** fixed

**Found by.** A test of drivers' files.

**How it showed.** A row called Dinner total doubled the pay, and a template's zeros outvoted the trips.

**Cause.** Such rows were known only by whole words, and took part in every guess.

**Fix.** They are set aside before the guesses that count. Sums, overlaps and impossible trips are asked about in any language. Headings are words where figures belong. The rules for shifts hold for Argyle too, and round lengths are a sign of one. An unlabelled shift under 45 minutes still cannot be told from a trip.

**Test.** Cases of `crates/trips/tests/exports/tables.json`, which hold both importers.

**Cost.** A script with such a file exits with 2 until it gives the answer.
