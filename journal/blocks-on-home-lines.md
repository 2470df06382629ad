# Blocks that fit a home line

This was written on a branch that was never released, and its commits and tests are that branch's.

**The problem.** In the storm at full size the log made no block for four minutes, went on for 40 s, and stopped again for three, until the nodes were restarted.
Only three of the 31 councillors were gone. Without the log there are no receipts, answers or repairs.

**How we knew why.** The four councillors that we looked at each sent 5 MB/s, and their neighbours next to nothing. At one, the council's sockets were full, rounds went by with no final block, and its file of proposals
grew by megabytes. A leader sends its block to 30 others, so 200 kB take it a second at 50 Mbit/s, which is all that they wait. A block could have 2 MB, and took all that waited.
The backlog also fed itself: at each heartbeat every member sent all its waiting entries to everybody again. The earlier run with 800 nodes had no caps, and the storms with caps had only 200 nodes.

| Option | Why, or why not |
| --- | --- |
| **Hold a block to what the line sends to all in 250 ms, and gossip to a sixth of the line** | chosen. It changes only what honest members propose, and no rule |
| Longer timeouts | each dead or lying leader would cost that much more, and some backlog would still pass them. Not tried |
| Small blocks only after a round that failed | by calculation every other round fails, and the log carries 20 kB/s. Not tried |
| Send blocks with an erasure code | it would remove the factor of 30, and is a far larger change. Not tried |

An entry may be longer than that portion. A block takes one such, and only after a round that had a block. The first form took it only as the block's first entry,
which failed two older tests, in which liars must not hold a large entry back. So it may now come from any queue.

**The result,** with the first form. Within 30 s of the restart the log made 2.5 to 3.5 blocks a second, with drivers and 59 jobs still waiting. It had moved at each of 317 looks, 5 s apart, in the next 26 minutes.
Those included a registration of all nodes every 90 s or so, and an epoch's draw. The restart also emptied the queues, and no second storm was run, so the fix's part is not measured alone.
Unit tests pin the sizes. No test reproduces the stall.

**What it costs (K81).** A council of 31 now logs at most 52 kB a block, on any link, beside one long entry. Queues take turns by entries and not by bytes, so a lying councillor can fill most of that.
A member is then sure only of its oldest entry in each block that it leads. Turns by bytes would help, and were not built. An entry of several hundred kilobytes still cannot cross home lines in time, and makes every other round fail.
