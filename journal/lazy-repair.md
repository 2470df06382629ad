# Repairing at the second vacancy

All figures are the forecast's, for 800 nodes in committees of 22, with uploads of 12 trips and the brief's churn and storms.

## The problem

Handoffs were most of a node's traffic: 12 Mbit/s at 40 million trips. A seat is hard to make smaller, but 26 of a partition's 32 daily handoffs replaced a single member, and [that costs nine tenths of replacing all](moving-less.md).
Waiting for a second vacancy was [allowed only beyond 2^21 rows](safe-size.md), which the main job's partitions never reach.

## Options

| Repair at vacancy | Handoffs a day | Mbit/s | Loss a year | The same at the default bound | Storms that stall jobs | Stalls a year from churn |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 32.4 | 12.3 | 0.0052% | 0.040% | 35% | 0.7 |
| **2** | 19.2 | 7.3 | 0.012% | 0.067% | 50% | 2.5 |
| 3 | 14.8 | 5.6 | 0.034% | **0.14%** | 68% | 13 |

The third saves 1.7 Mbit/s more, and takes a full partition past the promised 0.1% a year. On links of 200 Mbit/s its risk is 0.009%, and it would do. It is `SPARE_SEATS = 2` in `ledger/src/redraw.rs`, which the forecast reads too.

A rule by size was deleted, and not moved. With 4 million trips laziness saves only 0.5 Mbit/s, but its risk is then 0.002%, so a threshold would protect nothing.

**Costs.** A committee lacks one member for about two fifths of the time, so t-1 stallers can then use up its slack. Each sharing is left on up to two vanished disks and not one. Disk is unchanged.

## Every wait for all n members

| Where | With a vacancy | Done |
| --- | --- | --- |
| Seat's wait for derived batches | it did not wait at all unless the incoming committee was whole | it waits unless that is due for a repair |
| a driver's upload | each piece waited three seconds, and as long again as the quorum took, for the absent member | the command offers it nothing unless it answers an inquiry. The page still waits |
| Release | waits one grace period, and then takes 2t+1 | left: the member may be restarting, and only erasure waits |
| roll calls, turns, top-ups, packs' confirmations | count only members who are not absent | nothing |
| Seat's wait for running jobs | holds while at most t/3 are missing, which is two of 22 | nothing. At the third vacancy no repair would wait for jobs |
| benchmarks and the checker | waited for n holders for ever | they allow one vanished member in a committee of 22 |
