# An idle council

## The problem

Among 200 idle nodes, a member of a council of 31 had 12.4 GB of traffic a day and wrote 16 GB. The aim was 2 and 2. A new term every five minutes made
20 to 30% of the traffic, and an empty block each second the rest. Even a node in reserve wrote 1.7 GB.

An empty block cost a member 18 kB of traffic in a council of 7 and 43 kB in one of 13. That is 3 to 3.6 kB for each other member, which fits the figure at 31.
It cost 140 to 200 kB of writes at either size. So only fewer blocks could bring the writes down, short of changing the engine's storage.

## Rests

| Option | Why not |
| --- | --- |
| a heartbeat of nine seconds | The engine's timeout for a leader is fixed and must exceed the heartbeat, so a dead leader would hold an entry for ten seconds. Every wait of f+1 leaders would take nine times as long. |
| no block until one is asked for | Nobody could tell an idle log from a dead one without a trip through it, which each receipt would pay first. |
| a long heartbeat, and entries that ask for blocks while there is work | The same timeout, and each such entry goes from every member to every other. |
| stopping the whole runtime's clock | Dialling and rate limits read it too. |
| putting off only the engine's timer | It also judges by the clock who is absent, and would pass over a leader whose last vote came a moment after the quorum's. |

None of those was built. Instead the clock of the engine's voter and batcher stands still for eight seconds after an idle block (`council/src/rest.rs`), and an entry or a proposal starts it again.
The rest comes after the heartbeat and not before it. So an entry finds half of the leader's time gone, and a dead member is still passed over after three rounds.
The engine's resolver keeps the true clock, since a link that is over its rate names a time by that. It is told apart by its label, which leans on the pinned version.

Whether a block is idle follows from the state (`ledger/src/idle.rs`), so followers know when to be patient, and a network that has work runs as before.
An idle state is certified every five minutes after its first two, where it was every minute.

What would else have waited out a rest now asks for a block with a mark: a node that starts, an entry that only a later block can judge, a statement that lives for 15 s from the last block's date,
`node doctor`, and a command that has to say why it is late.

## Terms

Longer terms alone would leave dead members on the council for longer, and the forecast rests on five minutes. A roll call that may end without a new term would need a new motion and more state.
But the blocks already show who is there: while a term has as many blocks as rounds, every member has led at each of its turns. 31 turns of nine seconds take 279, which is what set the length of a rest.
So a quiet term goes on until a round is missed or a member retires (`ledger/src/council/prolong.rs`).

## What it costs

- Shares of the council's keys are renewed every half hour on an idle network, and not every five minutes. The bound is still f for each term, but the term is longer.
- An idle block passes for current for 11 s, and not three. A node that is cut off, or whose upstreams both feign a rest, notices so much later. A client goes on asking others with one of its two.
- A leader that dies during its rest is found out by the next entry, where before an empty round would often have found it first. The longest wait is the same.
- By reading: a liar can wake only some members with an entry, so that they give up a round in which the leader still rests. The next true entry then waits for the others' timeout, once.
- Anybody can keep the council awake with marks, and so does a job that is held for review. That costs what every day did before.

## Measured

Seven nodes on loopback, all on the council, over windows of 45 s. Traffic is the mean member's TCP bytes both ways, with 66 a segment. Writes are its `write_bytes`.
No window has a change of term, so this is the gain of rests alone. The new program was built without optimisation.

| | Blocks | Traffic, GB a day | Writes, GB a day |
| --- | --- | --- | --- |
| before | 38 | 1.32 | 10.5 |
| after, three windows | 4, 7, 8 | 0.21, 0.36, 0.55 | 1.2, 1.9, 2.7 |

A receipt took 0.15 s during a rest, once, and 0.15 to 0.66 s otherwise. A count took 0.33, 0.36 and 0.47 s during a rest, and 0.21 to 0.34 s otherwise, with one of 0.91.
Two more counts during rests took 5.0 and 9.8 s. In the second the machine's load had just risen, and a sum of 40 ms took 4 s. The first is not explained, and wants measuring again on a quiet machine.
The nodes ran at the lowest priority beside a load of up to 450. Both the old program and the new then stood still for minutes, and the new one's threads waited 300 s for two of processor.
So no term went without a missed round, and a prolonged one has been seen only in the ledger's tests.

**Calculated for 31 among 200:** about 12,000 blocks and 48 terms a day. Traffic is 1.3 GB for blocks, 0.5 for terms, and 0.4 for pings and followers' empty answers: 2.2 GB. With terms of five minutes it would be about 5.
Writes are 2.1 GB for blocks and 0.4 for snapshots. Both would miss the aim a little. Every member sends every other both certificates of a block, which is the next thing to cut.

**Measured with 31 among 40,** on loopback and a real disk, in 13 windows of 100 s. One term ended in them, after five minutes, and the next was prolonged for the other 17.

| GB a day | Traffic | Writes |
| --- | --- | --- |
| a councillor, between changes of term | 1.2 to 1.3 | 0.9 to 1.8 |
| the same, over all windows | **1.5** | **2.0** |
| another node, between changes of term | 0.2 | 0.1 to 0.3 |

So both aims are met among 40, the writes only just. Sockets were read every five seconds, so the last bytes of those that closed are missing. 200 nodes were not run. A councillor would then serve about ten more followers, which we put at 1 GB: a little over the aim.

## `status`

It fetched the log and then asked members for their stock, each over a new link of three round trips. It now asks the members of its remembered state meanwhile, which makes three. At the reference it took 0.19 to 0.21 s in six runs, where it had taken 0.26 to 0.38.
**The aim of two is missed.** TCP and TLS take one each, so it would need a request inside the handshake: TLS's early data, which needs tickets that outlive their link, or TCP Fast Open, which Linux servers have off.

## A seed that failed

`ledgerline-lab world --seed 123` failed with these changes, and passed without them. They had only changed its course, and [the fault was older](bugs/slow-senders-beside-a-liar.md).
