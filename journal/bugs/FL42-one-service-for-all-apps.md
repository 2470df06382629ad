# FL42. One service was saved for all the apps of a file

**Status:** fixed

**Found by.** A test of drivers' notes. [FL40](FL40-third-inputs.md) had left it open.

**How it showed.** Notes had Uber and Uber Eats under App, and no column of services. Both importers asked for one service, and saved the deliveries as rides.
The page also remembered the service of a week on Lyft for the next week, on DoorDash.

**Cause.** A field had a column or one value, so there was no true answer to give.

**Fix.** The service is asked for each app, as the file writes it, and is remembered for that app. So it is for the gaps in a column of services.

| Option | Outcome |
| --- | --- |
| Take the service from the app's name | Not built. Couriers write Uber too, and DoorDash has groceries. |
| Never take one service for several apps | Not built. It would stop every script for Uber and Lyft, or for DoorDash and Grubhub, which were right. |
| Take it for the apps that are mostly for that service, and ask about the others | Chosen. The table of six apps only saves questions: it gives no trip its service, and an app that it lacks is asked about. |

**What failed.** An answer for "uber" was passed over where the file had "Uber Driver", as a test of this fix found. An answer that fits no app now has each asked about.

**Test.** The cases of `crates/trips/tests/exports/tables.json` from "one service does not answer for several apps", which hold both importers; `network/notes.rs`; `web/test/remembering.test.ts`; and `web/test/browser/files.ts`.
Two cases of `expected.json` saved Lyft as deliveries beside DoorDash, and now say that of Lyft. The same file in `journeys.ts` now has rides on Lyft.

**Cost.** A question for each app where there was one for the file, and once more for answers that an earlier page remembered. Two kinds of work under one name still need a column, as the command says.
