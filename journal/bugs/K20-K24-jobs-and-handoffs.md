# K20, K24. Some jobs cannot outlast their handoffs

**Status:** open

A long driver's pieces must be summed within one tenure, since a baton has no subtotals (K24). At worst that is 262,144 rows, a third of one round of a full partition.
A baton that also carried the open driver's subtotals would mend it. That has not been tried. The test is in `node/src/jobs/chunks.rs`, in `open_bugs`.

Two medians in 768 cells outlasted the checker's 180 s with a handoff every 20 s (K20). That job got through seven rounds in 122 s, so it was slow, and not stuck.
