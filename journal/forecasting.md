# Forecasting risk

A cooperative has to choose a committee size and an epoch before anything has gone wrong. The design had five figures, for a
draw without a cap and handoffs that take no time. [docs/sizing.md](../docs/reference/sizing.md) has the results; every figure here is
the model's.

## Formulas, checked by simulation

Simulation alone cannot see a risk of 1e-8, so the command computes, and the tests simulate harsh scenarios. Exact rationals
would need exponentials anyway. Floats do, if no probability is ever taken from another: distributions are built a trial at a
time, and the chain of repairs by squaring a matrix of positive terms, where its closed form is an alternating sum.

The chance that a vacant seat goes to a colluder is read off the draw's own distribution, given the other seats. That one
rule carries the cap over to repairs and to the council, for single nodes and whole groups alike. Against the real `refill`
it errs high, by 23 to 53%.

## How long a handoff takes decides everything

| The model of a handoff, 40 million trips | Minutes | Yearly loss to churn |
| --- | --- | --- |
| all holders share the dealing, as the design says | 12 | 1.1% |
| the same, but in a rescue each deals everything | 12 to 25 | 15% |
| **errands one after another, as built,** with a guessed second each | 34 | 80% |

I began with the first, and reached the last by reading the node. The log takes one re-sharing at a time, so only t+1 links
are ever busy, and varying the dealers saves no time. Nobody has timed a handoff over real links.

## What the model found

None has been seen on real processes. The first two have since been [fixed](handoffs.md), and the forecast does not yet count
that: with vacated seats held against them, the lurkers below won 3.5% of epochs.

- **A restart forgets what is urgent.** A committee that is drawn again fetches from the first batch, which the committee
  that it replaces already has. The last batches wait with the old holders, whose departures are what caused the restart.
  Fetching the batches with the fewest holders first would take the 80% to about 6% (an estimate, by hand).
- **The reserve is a lever.** A vacancy goes to a node without a seat, and any node can give up its seat and come back.
  Sixteen colluders are 2% of 800 nodes, but 19% of a reserve of 85. Against the real `refill`, at 200 nodes, that won 18% of
  epochs, where the forecast for staying put is 5.8%. A node that gave up a seat could rank last until the next epoch.
- **Keeping survivors is a ratchet.** An epoch resets it for committees, so longer epochs are worse: 87% at 24 hours against
  50% at four, though the draws alone say 4.7% against 25%. Nothing resets it for the council. Retiring a few seats by lot in
  each term would.
- **Repairing at two vacancies suits n = 13 only.** At n = 31 two members leave every 80 minutes, and a handoff takes 162.

## The second model

[Convoys](convoys.md) changed the rules, and `bench handoff` replaced the guessed second an errand. What moved the figures:

| For 800 nodes and 40 million trips | Before | Now | Why |
| --- | --- | --- | --- |
| yearly loss to churn | 80% | 7.0% | the batches with the fewest holders go first, so a restart no longer keeps any waiting; my estimate by hand had been 6% |
| a quorum lost, a year | 2052 | 882 | a handoff past halfway carries on |
| the council captured | over 99% | 1.1e-7 | the senior member retires, so colluders cannot collect seats |
| a repair | 34 minutes | 32 | on 50 Mbit/s it was always the link. Lanes help only on faster ones |

The simulation used to follow the model's own assumptions, and so checked only its arithmetic. It now moves one partition's loads
by the ledger's and the errands' rules. Against that the model errs high, by 1.7 times for the quorum and 2.2 for loss, probably
because it counts a whole race for every second departure, though races overlap. The bound for colluders who wait in the reserve
is gone, since the ledger no longer lets that pay.
