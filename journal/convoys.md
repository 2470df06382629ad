# Convoys

When 100 of 800 nodes vanish, some fifty partitions must each move 1.1 GB a member within 15 minutes, in about 36,000 batches.
Errands ran one at a time, with an entry in the log for each 2 MB, and a file, two fsyncs and a call for papers for each batch.
Reading one small batch out of a merged segment decrypted a block of each of its 645 columns. All that was known from reading the
code; the old errands were never timed at that size.

## Many errands at once

| Option | Why not, or why |
| --- | --- |
| the log takes any re-sharing that overlaps no later one, and several members lead | the state needs each batch's last position, and there is still an entry for each 2 MB: 29,000 entries of 13 signatures, for each of 800 nodes to check |
| one very long errand | nothing is on disk until its end, and one failure wastes all |
| **one leader, many errands, one entry** | chosen. The log's rule of one successor stays, and a failure only ends the convoy early |

A member that misses one load could sign for none, and all would be dealt again for it. So a convoy stops at the first such load,
and leaves it out. A load is read in one pass, staged as one file, and has its papers fetched in one call. A transfer now carries
the stored elements as they lie; only a rescue needs sealed rows, with the zeros that fill a header's last strip.

I let a staged load go by its first batch's name, and judged two races rare and self-healing: a later re-sharing that takes over
only that batch, and a load that is staged after a newer one. With t liars among the signers, either leaves t honest copies. A
second reader found that, and `seat/commit.rs` closes both.

## Giving way

| Option | Why not, or why |
| --- | --- |
| threads of low priority | TLS runs on shared threads, it does nothing for a link, and a starved member earns strikes that jobs then act on |
| the log grants turns | one more thing that can stall a rescue |
| **each leader reads the state, and times its own parts** | chosen: [the rules](../docs/design/repair.md) |

Two corrections came from runs. On 800 nodes a bulk load collapsed, because slow top-ups turned into rescues, which cost twice as
much. Slowness now gets a second try, and top-ups yield to their committee's intake; that load has not been repeated here.
And with loopback shaped to 250 Mbit/s, as
five dealers on 50 each would be, members complained of parcels that were only on their way: 24 MB a member took 121 s, and moved
85 elements for each. With a timeout that grows with the part, up to 6 s, the same took 41 s and moved 45.9.

## Carrying on

Any change of members needs a fresh dealing, so nothing dealt to a committee can be kept for its successor. What can be kept is
the Seat. A committee that is past halfway and has lost fewer than t goes on, and is repaired afterwards. Only a ledger test and
the forecast's simulation exercise this: at n = 4, which most tests of processes use, it never applies.

## Bounded histories

Re-sharings have a history for each committee, which ends at its Release. A checkpoint of the partition's history would have had
to list every batch anyway, and be signed by somebody. The council kept every partition's whole history, which each new
councillor fetched: about 1.5 GB at 40 million trips (an estimate). It now keeps what follows the draw of the oldest committee,
and proves that from the Merkle roots of what came before. The public history is [cut into volumes](volumes.md).

## Measured

All on a debug build, on 32 cores that others kept at a load of 200 to 1,200, so the seconds say little.
`ledgerline-lab bench handoff`, at n = 13:

| Trips, batches | MB a member | Replaced | Seconds | Moved for each element | CPU for each, µs | Most memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 in 51 | 120 | 13 | 25 | 45.9 | 3.9 | 183 |
| 40,000 in 1,985 | 51 | 2 | 8 | 41.7 | 3.8 | 284 |
| 100,000 in 22 | 120 | 2 | 14 to 42 | 41.3 to 43.0 | 3.7 to 4.1 | 207 to 245 |
| 400,000 in 83 | 482 | 2 | 57 | 41.5 | 4.1 | 261 |

Small batches cost no more than large ones, and memory goes by the lanes that are open, not by the partition. Replacing two is
cheaper only by the parcel that each dealer keeps. I guessed that parts of 0.5 MB would stay in the cache and save CPU: they took
4.5 µs against 3.7. The test of 50 elements, which counts trips only, now sees 46.7 to 47.0.

`ledgerline-lab bench storm`: 25 of 200 nodes killed, with 20 s of grace. Every answer was right, and nothing was lost.

| Trips, contributions an hour | Load | All at 13 holders | Receipts, p99: calm, storm (samples) | Slowest median | Slowest regression |
| --- | --- | --- | --- | --- | --- |
| 200,000, 50,000 | 1,190 | 173 s | 4.2, 9.4 s (764, 2,377) | 19, 43 s | 2.7, **12.5** s |
| 400,000, 50,000 | 710 | 341 s | 13.0, 22.8 s (1,108, 4,944) | 36, **127** s | 4.3, **27.7** s |
| 200,000, 12,500 | 1,175 | 214 s | 19.0, 20.5 s (534, 752) | 36, 105 s | 8.6, 17.1 s |
| 100,000, 25,000 | 740 | 89 s | 5.7, 10.1 s (500, 666) | 24, 24 s | 6.4, 10.2 s |

Receipts stayed within three times their calm wait in each run, and jobs in two of the four. **That does not show the target
either way.** The nodes got 6 to 10 cores, less in some storms than in the calm before, so the calm was already a queue; and
there were only two to five jobs of a kind in each phase. No committee lost its quorum in these runs.

One did when 15 of 60 nodes were killed, with 30,000 trips and a calm that was no queue. It had a quorum again after 31 s, and all
had 13 holders after 39. Its drivers waited up to 28 s. The others' slowest receipt took 2.2 s (of 86), against a p99 of 1.2.

The full size has not run. By the table it costs eight hours of CPU, so 15 minutes needs over 32 cores for that alone, or links of
about 130 Mbit/s if each node has its own machine.
