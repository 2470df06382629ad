# Blocks that fit a home line

**The problem.** A leader sent its whole block, of up to 2 MB, to every member, and they waited two seconds. Thirty copies of 83 kB take that long at 10 Mbit/s. The next leader proposed as much again,
while posting, spreading and fetching repeated at a fixed pace. It showed first in a storm at 800 nodes, and then with [plain use](bugs/LG1-wide-answer-stops-the-log.md).

| Option | Why, or why not |
| --- | --- |
| Hold a block to what the line sends to all in 250 ms | tried earlier. A network of 800 made 2.5 to 3.5 blocks a second after a restart with it. But an entry of some hundred kB still never crossed, and queues took turns by entries, so a liar could fill most of each block (K81) |
| Only timeouts that grow | by calculation the longest entry stops all receipts for 25 s at 31 seats and 10 Mbit/s, and a link is closed when one message takes 15 s. Not tried |
| An erasure code | spares the leader's line, but not a slow reader's, nor the spreading. Not tried |
| Cut long entries up in the log | changes the rules, so a log that has stopped could not get to them. Not tried |
| **Name what a quorum holds, fetch in pieces, and let timeouts grow** | chosen. Only the wire changes: blocks, their hashes and the files are as before, under any rules |

**How.** The engine's channels for blocks carry outlines (`council/src/abridged.rs`), and the reader fetches what it lacks (`pieces/`). Members say what they hold only when entries pile up or have waited a second.
The engine's timeouts are fixed, so its clock is slowed (`timeouts.rs`). That takes more than f failed views in a row: counting each failure would let f liars in neighbouring seats double them f times.
Queues share a proposal by bytes, weight and length, which mends K81.

**Wrong guesses.** Naming removes the limit that the leader's line put on stuffed blocks, so it needed a ration of its own. And a restarting member threw away every answer that took over 200 ms:
the new test with round trips of 500 ms stood for two minutes after its restart. Questions now wait as long as answers have lately taken.
A post's next repeat was at first fixed by the line's rate when it left, which could put it off for an hour after the line had recovered.

**Seen.** 31 nodes with uplinks of 10 Mbit/s and no added delay, on five cores, before the changes to posting and relaying. Two terms turned in 200 s. Meanwhile 42 uploads took 0.3 to 2.2 s, and 0.6 s at the median.
With ten of the 31 killed, 18 took 0.3 to 0.9 s.

The real council of 31, in one process on five crowded cores, had uplinks of 10 Mbit/s that were 60 ms long (`of_31` in `council/tests/council/lines.rs`). It was given an entry of 1 MiB and 800 of 520 bytes at once,
and meanwhile one of 2 kB after another, as batches. The entries were noise, so no ledger or term was involved. One run each:

| Ten of the 31 | The 800 | The 1 MiB | The first batch | The other batches |
| --- | --- | --- | --- | --- |
| are honest | 3 s | 20 s | 3.2 s | 0.6 to 0.8 s |
| are dead | 6 s | 19 s | 6.0 s | 0.5 to 1.0 s |
| have no limit, and stuff their queues and blocks | 12 s | 83 s | 12.0 s | 1.1 to 7.8 s |

**What it costs.** Ten nodes with a council of seven and uplinks of 20 Mbit/s, before and after, side by side on a crowded machine. One run each, of 30 uploads and then 64 s at rest:

| | Before | After |
| --- | --- | --- |
| `load` of five trips: least, median and most | 0.12, 0.22, 0.67 s | 0.11, 0.20, 0.63 s |
| an idle councillor sends | 2,149 bytes a second | 2,169 |
| an idle node without a seat sends, the mean of three | 762 | 912 |

The last difference was not traced. By design:

- An entry that fits the proposal takes no more round trips than before. A longer one, or one in a backlog, waits for its fetch and up to one spacing of blocks, 50 to 240 ms.
- An idle member sends nine bytes more in each copy of a proposal, and nothing else. An idle councillor of four received 0.01 Mbit/s, as before.
- Beyond what proposals carry, a member of 31 gets 4 kB a second into the log in the long run, after 1.5 MB in each term. It was 256 kB, on lines that could carry that.
- After an outage a short entry is posted again within six seconds, not one.

**After all the fixes,** on nine cores of a crowded machine, with an optimised debug build. One run each:

| Run | Outcome |
| --- | --- |
| `of_31`, with ten honest, dead and stuffing | the 800 took 3, 5 and 10 s, and the 1 MiB 19, 13 and 58 s. No batch took over 13.4 s |
| The narrow storm: `checker soak --rounds 1 --committee 7 --nodes 100 --council 31 --pace 3 10 4 --faults exodus --mbit 20 --seed 1` | no violation, with 41,817 trips and 24 jobs. Every partition was whole 64 s after the loss. A first try, on four saturated cores, was stopped after ten minutes |
| 31 nodes, all on the council, with uplinks of 10 Mbit/s and 60 ms each way through a TUN device | two terms of 75 s turned in 176 s. Meanwhile 39 uploads took 1.0 to 4.1 s. With ten nodes killed, twelve took 1.0 to 4.5 s |
| The same, tried first beside a build, seven simulations and other networks on those cores | **no term turned in 283 s,** an upload had no receipt in 60, and a last `status` gave no state. Its logs were not kept, so that it was only the load is a guess |

A later run of 31 at 10 Mbit/s, with under two cores for all, was watched through `status`. Blocks came throughout. By the positions, two resharings had all their records and ran out of time, and the third seated its term, after 115 s and
250 s of processor time in all. That third took about 110, or 3.5 a node. With one core for all, no term had turned 125 s after the roll call, when the run was stopped, and the log still grew.
A resharing has 9 s at first, and each doubling repeats the work. So starved cores would explain that run. Nothing was changed, so by that figure 31 nodes that share under a core cannot finish even in the longest time, 144 s.

Ten nodes with a council of seven and uplinks of 20 Mbit/s, side by side with 49f3c0c's release build:

| | 49f3c0c | After |
| --- | --- | --- |
| `load` of five trips, 30 times: least, median and most | 0.11, 0.16, 0.38 s | 0.13, 0.17, 0.33 s |
| an idle councillor sends, over 120 s: the mean of seven | 1,984 bytes a second | 2,060 |
| any other idle node: the mean of three | 643 | 653 |

**Later** it turned out that [very late proposals and replies](bugs/LG9-late-proposals-and-replies.md) still stopped the log.

**Tests that failed on the way.** The first view that passed doubled the timeouts once more, so that is now undone when its block is final.
The simulator's `narrow-bulk` once left 449 contributions open. The budget of repeats was blamed, but the slow runs that were traced had [another cause](bugs/lists-of-uploads-fill-narrow-lines.md).
`a_paused_member_holds_nobody_up_and_catches_up` failed with a broken pipe, which was put down to load. It does so, 9 times of 9, if the shell that started it ends while a member is stopped, since that member then gets SIGHUP.
