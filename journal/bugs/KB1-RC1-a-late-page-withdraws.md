# KB1, and the rest of RC1. A page that came back late took a file that was not meant, or a part of it

**Status:** fixed

**Found by.** A test of clients' records (KB1), and [the design of withdrawals](../withdrawals-in-order.md) (RC1).

| Id | How it showed | Cause |
| --- | --- | --- |
| KB1 | A driver pressed "take them back" with no signal. Another tab finished that, and saved her corrected file. The first tab woke, and withdrew it: 25 trips became 0 | The tab that was asked took all that it found, however late |
| RC1 | A page was closed before its notice left. Another device sent the 5 old trips and 3 more. The page was opened, and took the 5: 3 were left of a file with a receipt for 8 | Any other tab took only the uploads that the driver had been shown |

| Option | Outcome |
| --- | --- |
| Stop the tab when another has finished | Not built. It races with the broadcast, and misses a withdrawal from another device. |
| Take the later file too | That is KB1. |
| Send the repeated trips again | Not possible: a page keeps no trips. |
| **Take nothing if more is saved than the driver was shown, and say so** | Chosen, for every tab. The driver sees the new count, and can ask again. If what they were shown is gone already, it is done. |

That deleted the asking tab's privilege, the withdrawal of some uploads only, and the empty upload that was no notice. A tab also ends only the wish that it was carrying out, and not a later one.

**Test.** Two in `web/test/interrupted.test.ts`, and two in `resending.test.ts`. They replace three that demanded the old outcomes.

**Cost.** A driver who sends trips from elsewhere before the page is through must press again, and their trips count until they have.
