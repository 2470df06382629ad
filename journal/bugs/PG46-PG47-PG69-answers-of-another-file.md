# PG46, PG47, PG69. Answers went to the wrong file, and were asked again of the right one

**Status:** fixed

**Found by.** A test of the driver's page. With a sheet for each app, a DoorDash delivery was saved as a Lyft ride, and the page advised taking all trips back.
One tap saved a file from Miami as Chicago's, with March for November. Yet the sheet, AM or PM and each corrected cell were asked every week.

**Cause.** A memory belonged to a set of headings. It could not tell an old row from a new one, so it kept too much for other files and too little for its own.

**Fix.** A memory belongs to its rows: [remembered-answers.md](../remembered-answers.md). Another app takes back the kind of work, and another city the zone and
the currency. Answers that older pages stored have no rows, and are suggested.

**Test.** `web/test/remembering.test.ts`, and `web/test/answers.test.ts` in a browser. `fixtures/rowless-memories.json` was written by the release of rules 4.

**Cost.** One press for a file that continues none, or whose new rows rest on AM or PM. The device stores 19 bytes a trip.
