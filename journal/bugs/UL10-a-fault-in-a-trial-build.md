# UL10. The page's importer once ended in a memory fault

**Status:** open, and not seen again

**Found by.** [A benchmark](../one-importer.md), once in about 70 runs of a trial build that took 48 MB of heap at once. That build was dropped.

**What was tried.** Today's module read a real export of 2,021 rides three times in each of 120 new processes, under Node.js 20 on a loaded machine. None failed. The cause is still not known.
A trap now costs only the reading: the page says so, and opens the next file in a new instance.

**Test.** None can be written without a cause.
