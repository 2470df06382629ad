# One checker, and disks whose calls fail

## The problem

There were two checkers, written apart on purpose: `checker` (3,700 lines) and `ordeal` (2,000). Each had its own way to found a network, run and record a command, cut links, start a node with a wrong clock,
read logs and report. The ordeal had no test, and CI never ran it, so a change to the commands' output could break it unseen. And neither could make a read, a write or a sync fail on a sound disk,
which is how one EIO could erase a store while every check passed.

## What was folded, and what was not

| | Before | Now |
| --- | --- | --- |
| Founding and stopping | two; a killed ordeal left its nodes running | `Network.up` |
| A recorded command, and the record | two shapes; the ordeal's on the wall clock | `commands.py`, `record.py`, on the monotonic one |
| Cut links | two namespaces, tables and counters | `links.py` |
| A node with its own group or environment | three ways | `node.py` |
| Panics and catches in logs | two readers | `inspection.py` |
| Promises and the report | names in one, numbers in the other | `promises.py`, which has both |
| Commands | three programs | `checker soak`, `ordeal`, `cases`, `audit` |

**Rejected: one judge.** The ordeal's knows the default rules in depth: approvals, cancellations, editions. The soak's knows far more SQL. They rest on different oracles, and that is what would catch an oracle's own mistake.
**Rejected: one schedule of faults.** A soak's fault picks just as many victims as can be spared, and makes demands meanwhile. An ordeal's claims any number, overlaps others, and mostly demands only safety.
Making either of the other would change what each seed strikes with. So there are two lists of faults, and killing, wiping and rotting are still written in both. The fold saved few lines.

The soak's cuts dropped packets as they left, and the ordeal's as they arrived. Both now do the latter, which the sender cannot notice.

On bc11aa1, after the fold: an ordeal with seed 21 and three decrees had 3,935 receipts, 69 answers and no violation. A soak with the six cuts and wild clocks dropped 2,406 packets, and had none.
`test_ordeal.py` takes half a minute, and shows that the judge still catches the four planted errors.

## The false P26

With seed 21 the ordeal had once reported 47 violations. Its groups signed a petition once each, and it took the last exit code of 0 for an exclusion. A decree between two signatures voids the earlier,
so nothing had been posted, and every later version seemed wrong.

Excusing any petition near a decree would have hidden a real loss of an exclusion. The petition now goes round until the command says that it has enough signatures. That alone would hide signatures that are lost for no reason,
so the judge also reports a majority in a row that is too few, unless a decree came between. The test puts a decree after the first signature: the old driver gives the false P26 there, and the new one counts 1, 1, 2, 3.
A refusal because the signatures are void was a second false report in waiting, of P17. It is excused only for a command that overlaps a decree.

## A false P45

The first ordeal in which `lie` overlapped `clock` said that a node was caught while honest. It began to lie at 126.0 s, and three nodes caught it at 126.9. They were then restarted with clocks 6 s slow, and logged the same catch again,
at 121.5 by those clocks. Both checkers had always taken a log's times for true. A start now notes its clock's offset in the log, and the reader takes it off. The check has no more slack than before, and a catch by a fast clock can no longer hide a late verdict.

## Failing disks

| Way | |
| --- | --- |
| `dm-flakey`, FUSE | Not tried. They need root and the kernel's help, and the page cache hides a block device's failed reads. |
| `strace -e inject` | Not tried. It picks files by exact path, and a node's names change as it runs. |
| A switch in the node | It would test only what goes through our own code, and not the consensus engine's files. |
| **A preloaded library** | 75 lines of C, and a plan in shared memory. It would miss a raw system call, so a strike that fails no call is a violation. |

**The first form found nothing on bc11aa1,** which is known to destroy data: all twelve faults passed. Each failed calls in one random part of the folder, once under load and once at a start. But the reads that matter are of keys and headers, one each,
among thousands. The fault now goes through every part, and restarts the nodes with the failure at the first call, the second, and so on. `fail-reads-once-at-all` then left bc11aa1 unable to answer for the 18 minutes that the run went on, at the first try.
With the store's and the log's fixes, the six faults at all nodes and two at t failed 53,327 calls, with no violation. Nor had an ordeal of `fail`, `kill` and `wipe`.
