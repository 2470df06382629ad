# PG2, PG3. The driver's page sent withdrawn trips again

**Status:** fixed

**Found by.** A test of the pages in Chromium, at 49f3c0c.

**How it showed.** After a withdrawal on another phone, "Check that they are saved" saved the trips again. After one on the same phone, the old file was still there, one press from being sent.

**Cause.** The button's words came from one recall, and what it sent from a later one. A withdrawal reset the button, and not the file.

**Fix.** A press sends only the trips that were shown as new, so "Contribute 1 new trip" cannot send six either. If others have lapsed, the page says so, sends nothing, and counts afresh.
It also recalls whenever a file is chosen. A withdrawal empties the picker.

**Tests.** The last three in `web/test/interrupted.test.ts`.

**Cost.** A file that is chosen while a withdrawal is under way must be chosen again.
