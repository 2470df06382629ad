# PG32. A corrected fare was "nothing new"

**Status:** fixed

**Found by.** A test of the driver's page. A fare was sent as $24.61, corrected to $42.61, and the file chosen again. The page said "Nothing in this file is new".

**Cause.** Before sending, the page put trips into two heaps, new and not. A trip that differs from a saved one is not new, so it was counted as sent before.
The driver learnt otherwise only by pressing a button that they had been told was needless.

**Fix.** There are three heaps. Trips that differ are listed with their start and pay before anything is pressed, with how to correct them, and are no longer among those "sent before".
That covers any change: pay, tip, length, distance, city or kind of work, and a file that has new trips too.

**Not done.** The saved figure cannot be shown beside the new one, since a tag has only a digest of the amounts. One trip cannot be replaced by itself: all must be taken back.

**Test.** `web/test/browser/notes.ts`, and `files.ts` for Ledgerline's own columns.
