# Whole nodes in the simulator

The simulator ran one task's workers, and the worst waits are in the layer above them. That layer is to be rewritten, which needs
its faults to be repeatable. `docs/simulator.md` says what was built.

## Where to cut

| Option | Why not, or why |
| --- | --- |
| an interface for clock, disk and randomness, passed to everything | hundreds of edits, and a way to seeded secrets in the volunteers' program |
| a Cargo feature, or madsim's `cfg` | features are unified over a workspace, so a release built beside the lab would have it; a `cfg` builds everything twice |
| turmoil | it steps every host at every tick, and seeds `select!` only under `tokio_unstable` |
| **defining six functions of the C library in the lab's program** | nodes keep `std::fs`, `Instant` and Tokio as they are. Hash tables and `select!` are seeded for free, and every file gets power cuts, not only the store's |

Only sockets, threads and the council's engine needed a seam. The price is Linux, some `unsafe` in the lab, and a process for each seed.
What got past it at first was `governor`, whose default clock counts the processor's cycles.

## What it found

Each is a power cut at a moment that killing a process cannot imitate, since the page cache outlives that.

1. **Epoch keys.** `epoch-keys/` was never synced into the node's folder. 13 of the first 57 or so seeds hung, and the six that we read had lost their keys.
2. **Shares,** by reading the same class: a seat's folder was made for its bids, so the store took it to be durable already.
   `make_durably` now syncs every folder above.
3. **Records.** Seed 15 of one build, alone in about a thousand runs, cut all power seven seconds after a handoff. The new members had signed for
   Release with the partition's records only in memory, and the old ones and the council had dropped theirs. A member now syncs them before it signs.
   The seed takes another course in any other build, so nothing yet shows this one failing before the fix and passing after.

Still open: a node fetches missing records one history at a time, so one that nobody has stops it from repairing the others.
And a councillor that restarts may jump to a relay's snapshot, past blocks from which it could have made records again.

The stand-in at first left no term's folder, so its members did not save snapshots durably as real ones do. It now does.

## Sweeps

After the first two fixes and before the third, in two builds: seeds 0 to 389 and 1,000 to 1,599, with no violation. That is 10.7 hours
of virtual time, 12,077 receipts, 3,987 jobs, 733 handoffs, and 188 of 710 liars named. A seed takes about 2.5 s of a core.
After the third, seeds 0 to 247 had none either.

| Planted bug | Seeds that fail | As |
| --- | --- | --- |
| a version one batch short | 4 of 4 | a wrong answer |
| a proof that is not checked | 5 of 8, with a liar | an honest upload refused. We had expected a wrong answer first |
| a verdict that is never posted | 4 of 8, with a liar | never named |
| an early receipt | 3 of 16 | no progress |
| an early erasure | 3 of 16 | no progress |

The control failed one of those 16 seeds, which is how the third bug was found. So one of the three for an early receipt, seed 15, may be that.

## Baselines for the runtime

Seed 0, committees of 13, lines of 60 ms and 50 Mbit/s with a tenth at 240 ms and 5 Mbit/s. Times are virtual.

| Run | Medians by city | Receipts: median, slowest | Attempts at tasks | MB | Messages |
| --- | --- | --- | --- | --- | --- |
| `tail --trips 5000` | 5.1 to 7.6 s, 150 to 189 hops | | 63 at 62 | 394 | 95,547 |
| `storm --trips 3000`, calm | 6.0 to 8.0 s | 0.8 s, 2.2 s | 117 at 107 | 294 | 133,563 |
| the same, five members gone | 38 to 52 s | 1.0 s, 34 s | 123 at 113 | 322 | 175,039 |

The storm's wait is there, but attempts do not pile up, and rival conductors hardly show. We guess that both need more data, and
processors that are really short, which the simulator does not model.

`crowd` passes with 100 nodes (76 s of a core) and with 300 (331 s). With 800 it had drawn its committees, taken its load and begun
its first job when we stopped it, 88 s in, after 17 minutes of a core and with 7 GB. Every node checks every signature in the log, which was 72% of the time at 100.
