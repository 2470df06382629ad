# AR7, AR10. What was left open in the archive

**Status:** open. No fix was built for either.

**AR7.** Twelve jobs on retired rows [took a node to 750 MB](../summaries-on-time.md), and an attempt may hold half as much again as it declares. It was not measured again.

**AR10.** A summary that is lost, or whose partition splits, is made again from the archive, and standard questions scan or are refused meanwhile. Only the split can be helped, by [making both halves' summaries before it](../drivers-totals.md#not-built).
That needs two more generations in the log's state, and a split that waits for them.
