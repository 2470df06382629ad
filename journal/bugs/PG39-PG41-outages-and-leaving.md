# PG39 to PG41. A long outage, and leaving

**PG39.** A state that is over an epoch old may name committees that have been released since, so clients refuse it. The network's page and `ledgerline status` used the same test.
So the alarm "Keep the disks of these nodes" went just when an outage had become serious, and the page blamed the reader's clock.

Neither deals a share or believes a committee, so both now show the last state that they can verify, as old news. `status` still exits with 4, since scripts take 0 to mean that the network runs, and its JSON has `"old"`.
While a block is overdue it probes every node, and not only the council: a log that has stopped marks nobody absent. The page mentions the clock only if nodes say that they have recent blocks.

**PG40.** A node that asked to leave a network with no spare one said "All is well". One test on the state now tells the node's page, `node doctor` and the alarms that those who stay cannot fill a committee.
It does not cover a council that lacks a successor, which the node's page already told apart.

**PG41.** The node's page says how to leave. `status` no longer counts nodes that have left. The network's page counts such a node until it is switched off.
