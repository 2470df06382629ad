# Checking the forecast

`ledgerline plan` is [a model](../docs/reference/sizing.md), and the choice of 22 seats rests on it. So its risks were compared with simulations, and with the design's first estimates.

    cargo test -p ledgerline-forecast -- --nocapture

The first three lines run the ledger's own `draw` and `refill`. The rest simulate a council's seats, and one partition's loads,
under a copy of the rules. Scenarios are harsh, so that events can be counted.

| | Forecast | Simulated |
| --- | --- | --- |
| a drawn committee is captured, in five rosters | 9.2, 9.9, 9.4, 5.7, 8.3% | 8.8, 10.0, 9.7, 6.3, 8.2% |
| the same after an epoch's repairs, in two | 6.0, 5.4% | 5.1, 4.6% |
| some committee is, if colluders give up their other seats | 5.8% | 4.5% |
| times a year that the council is captured | 0.88 | 0.72 |
| times a year that churn costs the quorum, and the partition | 440, 0.33 | 419, 0.34 |
| a storm costs the quorum, and the partition | 79.1, 0.87% | 78.8, 0.82% |

Capture with repairs is overstated, by up to a third in these runs, probably because the model
never lets the reserve run out of colluders.

The design's first estimates had 61 committees, three-hour epochs, no churn and no cap. A test reproduces each from those
assumptions. The draw seats nine nodes in ten, which makes 55 committees.

| | First estimate | With 55 committees | As built | Why it differs |
| --- | --- | --- | --- | --- |
| a storm costs some quorum | 62% | 58% | 76% | repairs take time, and some seats are vacant already |
| a storm loses a partition | 0.015% | 0.014% | 0.14% | the same, and colluders are not honest holders |
| the same with nine holders each | 13% | | | topping up brings all 13; only the test has this case |
| 16 colluders capture, n = 13 | 29% | 26% | 50% | repairs; and the cap spreads them better, though epochs are longer |
| the same, n = 31 | 1e-8 | 1.1e-8 | 2.4e-7 | the same |

The middle column is `--colluders 0 --churn 0` for storms, and `--epoch 3h --groups 800 --churn 0 --storms 0` for capture.
