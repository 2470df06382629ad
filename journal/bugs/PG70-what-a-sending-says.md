# PG70. A sending counted wrongly, and was forgotten

**Status:** fixed

**Found by.** A test of the driver's page.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Offline, the button called every trip new | Not knowing what is saved counted as nothing saved | It says "except any sent before" until it knows |
| "2 trips saved so far" were last week's | Progress counted the file's saved trips | It counts from the sending's start |
| A sending that was stopped offline was not mentioned again | Only an upload was noted, and it had made none | The press is noted, under a lock that ends with its tab |
| After a reload the saved parts were not mentioned | That news was kept in the tab | It is stored, until it is hidden or another sending begins |

**Test.** `web/test/interrupted.test.ts`, and the offline case of `web/test/answers.test.ts`.

**Cost.** One more write to the device's store for each press.
