# R2. Stuffed blocks can leave starved nodes behind without bound

**Status:** open

The lab's `stuffer` made blocks of forgeries faster than 14 nodes on two cores could check them, and uploads took over 180 s. Leaders pay no heed to their own node's backlog.
It was seen on other code, and has not been run on this. No fix has been tried, and no test shows it.
