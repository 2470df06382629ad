# How much a partition may hold

By default a network should refuse uploads before its yearly risk of losing a partition passes 0.1%. The bound was four million rows, by a forecast in which a storm found every committee whole.
But a full partition is under repair for most of the time.

## The model

A Markov chain now gives the part of the time that a partition spends with so many vacancies and so much left to move, and the storm strikes that. It is checked against a simulation of single departures, in which a day of churn comes first.

Two drafts failed that check. Adding the risks of what has moved and what has not overstated loss 1.8 times, since the same departures threaten both. Taking the greater overstated it 1.3 times: a stage that ends at
random is on average a whole stage old, and has a whole one to go.

The third still failed, at 1.2 times where 1.15 is allowed. Twice the stages changed nothing, and ten times the runs gave 1.17, so it was not chance. The simulation was too kind: it took a load for moved before its time had passed.
With that mended, storms are overstated 1.07 times. Losses to steady churn, which had always seemed overstated by half, now agree: 0.332 a year against 0.335.

## The figures

All are calculated: 800 nodes, committees of 22, uploads of 12 trips, and `plan`'s other defaults.

| Rows a partition | Repaired at vacancy | Repair, minutes | Mean Mbit/s | Storms that stall jobs | Loss a year |
| --- | --- | --- | --- | --- | --- |
| 1.4 million | 1 | 19 | 12 | 35% | 0.006% |
| 2.09 | 1 | 28 | 18 | 54% | 0.017% |
| 2.2 | 2 | 29 | 11 | 70% | 0.039% |
| **2.8, the default** | 2 | 37 | 15 | 83% | 0.084% |
| 3.2 | 2 | 42 | 17 | 89% | 0.14% |
| 4.0 | 2 | 53 | 21 | 97% | 0.35% |

These are the second draft's, so the last column is somewhat high. With packs, the same size has the same risk to within a tenth, so counting a packed row as a fortieth is fair.

**Lazy repair** saves two fifths of the traffic, and doubles the risk. So it begins only at 2^21 rows, where eager repairs fill half of all time, and only with 22 seats. A third vacancy would save a quarter more, and was not taken.
A member that is named, leaves or resigns is replaced at once.

The bound counts rows, and each upload also stores a header and a key. With four trips an upload, the default's risk is about 0.3%. A bound on elements would mend that, and was not built. Nor does the bound follow a charter's own size of committee.

## The warning

A fixed part of the bound is hours ahead in one network and years in another. So the state keeps a daily sample of the fullest partition's size, for a week, and `status` warns when that rate leaves under six weeks.
A bulk import can raise it for a week in vain.
