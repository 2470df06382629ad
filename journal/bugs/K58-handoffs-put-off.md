# K58. Committees are not always handed over each epoch

**Status:** open

On separate machines, under a queue of jobs, partitions were handed over 3 and 4 times in 23 epochs. A handoff has since stopped giving way after half an epoch.
One that outlasts its epoch still skips a draw, so nothing bounds a tenure.
No test fails for it. With little data, `ledgerline-lab world --scenario queue --trips 1000 --seed 0` had 21 handoffs in 466 s of 20 s epochs, under a queue that never emptied.
The run on separate machines has not been repeated.
