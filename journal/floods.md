# Floods on a whole network

**The problem.** Links had quotas by key and by standing, tested one endpoint at a time. Reading the whole node as an attacker
found the holes below. They were closed before `ledgerline-lab flood` first ran, so the first column is our reading and no
measurement; the unit tests beside each fix hold it.

| The hole | Chosen | Not chosen |
| --- | --- | --- |
| Keys are free, so one outsider could take all of the strangers' requests, memory and links. Every driver is a stranger until it has shown its enrolment, so nobody could have contributed. | Strangers count by address. Nobody gets more while it has more than is left, and the address with most links loses its oldest. | A fixed cap for an address: k addresses fill it all the same, and a NAT or a local network needs a high one. |
| Nothing bounded frames a second, and forged entries were checked on the two threads that run every link. | A turnstile for strangers and one for clients, by turns among addresses, and one checking thread for each standing. | A limit on handshakes by address. Nobody's key is known yet, so it would shut out the nodes behind a flooder's NAT. |
| A reply that waited for memory already took it, for 5 s: 2,048 requests for a megabyte each. | Only short replies wait. | |
| One node could sign valid contacts or claims without end, and fill each council member's queue. | Each node passes on 8 a second of one signer's. | A rule in the state. It would refuse them only after they had taken the room. |
| A council member's rubbish went into every honest leader's block: 2 MB twenty times a second, to every node. | Its queue at the others drains at 256 kB a second. An honest member's excess waits for its own turn. | Checking entries as they are pooled. That puts a second check on the path of every outcome, against a state that may lag. |
| A block of forgeries cost every follower thousands of checks. | The state ignores a block's entries after 128 have failed. | |
| One driver could save valid uploads until every disk was full. | 2^20 rows and 2^15 uploads for a pseudonym, which all members work out alike. | A rate, which needs a clock that members agree on. |
| A node had the usual 1,024 files, and room for 3,584 links. | It raises its limit at the start. | |

## What the flood showed

Four nodes, the dev profile, a shared machine at a load of 90 to 150, and 600 strangers for each node, all from one address.
Each run lasted about 10 s. The honest work was three loads of 200 trips and three counts, which took 0.1 to 0.3 s in the calm.

| `--by` | Honest commands | Most memory of a node |
| --- | --- | --- |
| `outsider` | 0.1 to 0.5 s | 99 MB |
| `driver` | 0.3 to 0.5 s | 60 MB |
| `node` | 0.2 to 0.8 s; 419 entries counted, of 16,768 posted | 128 MB |
| `analyst`, before jobs were queued | the first count had not finished after 25 s | |
| `analyst`, with the queue | 0.2 to 0.4 s | 89 MB |
| all four, with the queue | 0.2 to 0.4 s, and one load of 3.9 s | 227 MB |

Nothing got in. The flood has not been run against a node without the fixes, from many addresses, or against the HTTP
gateway. [SECURITY.md](../SECURITY.md) lists what is still open.
