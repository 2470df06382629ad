# One sender for all links

## The problem

A node has a TCP connection to each of 21 fellows, and each link queued for itself, with 256 kB more in the kernel. We had calculated that a probe could wait 2.5 s behind that.
We had not seen the other cost. In a step of an attempt all members send to all at the same moment. That overflows the modem's queue, and the step then waits for retransmissions.

`ledgerline-lab bench links` shows both. It runs bare endpoints on [home links](home-links.md): 22 hosts, 50 Mbit/s, 60 ms, a queue of 100 ms, and the kernel's CUBIC.
All send a frame to all, and the next once they have everybody's. Short urgent messages go beside that.

## What was tried

These are single runs of 6 to 8 s, with all hosts on four cores of a busy machine, so they are rough: the same build gave 42 and 51% in two of them. Only whole frames count, which costs the first column about five points.
Headers cost five more. One exchange at a time can reach about 80%, since the line rests for half a round trip in each. Waits are beyond the line's own delay.

| | Four exchanges of 200 kB: % of link; % dropped | Urgent wait, ms: median; p99 | One of 50 kB: % of link; % dropped | Urgent wait |
| --- | --- | --- | --- | --- |
| TCP alone, with the old buffers and chunks | 80; 3.7 | 561; 1,886 | 33; 10.9 | 11; 436 |
| 16 kB in the kernel (`TCP_NOTSENT_LOWAT`), chunks of 12 kB | 80; 2.1 | 273; 857 | 33; 10.9 | 3; 473 |
| the same with the kernel's BBR | 82; 0.4 | 295; 589 | | |
| pacing, from the first queue that is seen | 82; 0.8 | 116; 527 | 48; 0.8 | 8; 192 |
| pacing from the start, with measures capped by what was sent | 79; 0.03 | 19; 104 | 64; 0 | 12; 97 |
| the same, growing slowly near a queue | 69; 0 | 27; 142 | 42; 0 | 15; 140 |
| **a memory of twelve rounds, not three** | 83; 0.1 | 30; 395 | 51; 0 | 15; 111 |
| the same, with a target and a burst of 20 ms | 84; 0.4 | 48; 474 | 59; 0 | 25; 127 |

We took the last but one, with a burst of 12 ms where it had 8. It keeps the link full when the machine is busy, which matters more than the last 10 ms.
An urgent frame waits about 3 ms in the node. The rest is in the two modems, and in waiting for a core.

- With a queue of 1 s and 13 hosts, pacing left the share at 81%, and took the urgent wait from 373 ms to 22.
- It costs CPU: 7% of a core on a full link, where TCP alone took 5.5%.
- Pacing starts at 45 Mbit/s. A line of 200 was 66% full over its first 8 s, where TCP alone had 76. One of 10 overflows once. The rate is kept from then on.
- Links within one machine are neither paced nor acknowledged. Three noisy runs of `link_speed` showed no difference: a short call took 19 to 34 µs against 18 to 31, and frames of 1 MB went at 0.7 to 1.8 GB/s against 0.6 to 1.8.

## Why a rate, and not a window

The plan was one window for the node, freed by acknowledgements. It was not built, for three reasons. A silent peer's bytes hold a window, so it needs shares and expiry, where a rate has nothing to hold.
The right window changes with the peers' round trips, and the line's rate does not. And a window lets a round trip's worth out at once, which is 60 ms of queue at the start of every step.
The kernel already bounds each peer: a lane gets its next turn only when its socket has taken the last.

## Liars and strangers

- Only peers that the node has dialled acknowledge. One that acknowledges more than was written loses its link.
- The rate falls only for a queue that more than t peers report, and two thirds of those who have spoken.
- t liars who withhold acknowledgements lower each measure by a third. In the model of `net/src/rate/tests.rs` the line stays over 70% full.
- t liars who report no delay can make the rate run away. TCP is then the only control, as in the table's second row.
- Replies have no class. They share three weights by the caller's standing, so strangers together get half of what jobs do.
- Waiting messages have one bound for the node, and the longest queue pays. A peer that does not read loses only its own.

## Wrong guesses

- **That lanes by length could go.** An attempt has two long steps and many short ones, all of one class. So classes were added to the lengths.
- **That pacing could wait for the first queue.** That one overflow shrank TCP's windows, and for seconds afterwards chunks waited 200 ms in the kernel.
- **That the best rate of acknowledgements is the line's.** After a loss, all that waited behind it is acknowledged at once, and a line of 6 MB/s measured 11.
- **That no verdict means no queue.** In a rescue at 250 kbit/s, long frames went to only t peers at a time, and the rate grew to a hundred times the line's. Now it grows only while bytes arrive as fast as they leave, and late short frames are acknowledged too.

## Left

Bulk to t peers or fewer is never slowed. Many senders to one receiver could still overflow its downlink, until [each link had a window](repairs-that-give-way.md). The council's links are not paced, and have only the short queue for headroom. Clients leave the rate to TCP.
