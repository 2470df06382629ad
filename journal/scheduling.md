# Scheduling jobs, and the path of a round

**The problem.** The four oldest jobs ran, whoever had asked and whatever they cost. In a burst, a regression that takes 5 s waited
82 s behind medians. And every partition sent to the one home, whose members each needed a link to nearly every node.

Every committee must work on the same jobs, and its members on the same chunks: a conductor that prefers another costs a 2 s turn.

| Option | Verdict |
| --- | --- |
| members rank single chunks by a deadline | the fairest, but their rankings differ while results are in flight, and every job that has begun holds memory |
| the log pre-empts jobs | the same memory, and overdue long jobs can take every place |
| every node plans every open job, to learn its cost | hundreds of plans at each node, and no budget that the log could enforce |
| **lanes by a weight that the analyst states and the home checks** | chosen; the only one built. [The rules](../docs/reference/jobs.md#who-goes-first) |

## A burst

`ledgerline-lab bench apart ask --jobs 15 --burst`, three of each kind, on 13 nodes with 150,000 trips in 512 cities, in the dev
profile. Every answer was checked. The machine's 32 cores were at a load of 600 to 1,000, so read the order and not the seconds.
The first two columns ran side by side. The others ran later, with faster arithmetic too.

| Waits, in seconds | Four oldest | Lanes, oldest first, 4 chunks at once | Lanes, cheaper first, 8 chunks | The same, 4 chunks |
| --- | --- | --- | --- | --- |
| regression | 5, 5, 82 | 5, 5, 11 | 3, 3, 4 | 3, 3, 4 |
| filtered regression | 13, 17, 93 | 16, 118, 120 | 4, 6, 8 | 12, 13, 14 |
| median | 32, 78, 100 | 29, 79, 114 | 16, 20, 24 | 9, 19, 21 |
| filtered median | 44, 55, 89 | 57, 107, 116 | 28, 34, 39 | 10, 27, 29 |
| dated median | 57, 75, 94 | 51, 89, 105 | 12, 44, 49 | 38, 41, 46 |
| most memory of a node, MB | 246 | 257 | 402 | 333 |

Lanes alone freed only the lightest jobs. In order of age, every other kind's worst wait is the whole burst, so an analyst's
cheaper jobs now go first. From the first column we guessed that eight chunks at once were safe. With the newer engine they took
402 MB on a fifth of a full partition, so the limit is four again. A burst at 730,000 trips a partition was not measured here.

## Slow links

With 45 nodes in ten committees of four, each sending everything 30 ms late (`corrupt dawdler --delay 30ms`), 40,000 trips and a
load of 600, five regressions took 1.4 to 3.9 s and five medians 13 to 22 s. In a round, the chunks and both levels of the tree took
0.6 to 1.8 s. A median's conclusion took 1.5 to 3.5 s. **So the home's chain of steps is most of the wait**, and is still to be cut.

- **Masks are made while the partitions sum.** In a burst on 800 nodes, with the stock gone, many conclusions took 2 to 6 s where
  they had taken 0.5 s. The gain was not measured apart. Our first form waited for a lot that nobody was making, and cost 2 s.
- **The answer comes straight from the home,** with the signatures that the log asks for. That saves a round of consensus, and a
  dead leader can then delay a job only at its admission.
- **The tree** has two levels at any size. With 55 partitions no committee hears from more than seven. We did not measure a flat one there.

## A lost member

Medians on 30 nodes with 20,000 trips, losing a random member at a random moment, at a load of 550 to 900. With nobody lost they
took 2.2 to 6.5 s, as the load went.

| Twenty jobs each | Rounds that stalled for 6 s | Median wait | Worst |
| --- | --- | --- | --- |
| killed, at first | 5 | 3.2 s | 11.5 s |
| killed, once a lost member's answer to the roll call is taken back | 0 | 3.6 s | 9.0 s |
| paused, with one patience for all probes | 2 | 5.4 s | 9.7 s |
| paused, with patience node by node | 0 | 4.5 s | 9.8 s, at the highest load |

A member that died between the roll call and the plan was put in the plan, and nobody was told of its loss again. With more chunks
in flight that had become common. And one node that woke from a pause had made every probe patient for the next job.

## Still open

- A member that is alive but behind costs half a second at each roll call.
- Jobs do not give way to the log on a saturated machine, and one whose analyst has gone away runs all the same.
- A heavy job keeps its lane's one place to its end, so only the budget bounds another analyst's wait there.
