# E11. The desk's folder says which invitation went to which pseudonym

**Status:** fixed

**Found by.** The review of gateways, importers and pages at db05a7c.

**How it showed.** Sorting `enrolled/` by modification time tied 40 of 40 pseudonyms to their invitations.

**Cause.** An invitation's file was renamed to the pseudonym, and kept its times and its inode.

**Fix.** One file holds two sorted sets, and is replaced whole under a lock. Two copies from different moments still show what changed
between them, as they must if an invitation is to be spent once and a key is to be known again.

**Test.** `web/test/desk.test.ts`.

**Cost.** The desk's format. Each enrolment rewrites 32 bytes for every driver and open invitation.

**Second reader.** They checked the lock among threads and processes, and that spending and enrolling are one write.
