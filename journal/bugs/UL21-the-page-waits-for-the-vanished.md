# UL21. The page waits for a member that has vanished

**Status:** open

**Found by.** [The design of lazy repair](../lazy-repair.md), after which a committee often lacks a member for hours.

**How it shows.** With one of four members stopped and known to be absent, a small upload from the page takes 2.4 to 2.8 s, against 0.5 to 1.1 with all up. The wait is two seconds for each upload, and not for each piece.

**Cause.** `Delivery` gives every member the same grace.

**What was tried.** A member that the bulletin does not list as a holder got no grace in the first try. That passed in virtual time. On real networks nearly every upload then took 10.7 to 11.1 s, in three networks of three, so it was taken out.
The likely cause, which was not shown: the page then asks for testimony while only some members have read the block. They disagree, and the gateway waits for the silent one. The two seconds had hidden that, so it must be mended first.

**Test.** `web/test/delivery.test.ts`.
