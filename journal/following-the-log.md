# Following the log

## The problem

Hundreds of nodes and any number of clients need the log, off the council's mesh, through nodes that may lie, hang or
vanish. A job's wait contains two trips through the log and the start of a command. An idle node has 40 MB and 1% of a core.

## Decisions

- **Two upstreams at once.** With one, a hung relay costs a timeout, which must exceed the one-second heartbeat, and a
  relay can delay each block to just inside it. With two, a block comes from whichever is first, and its copy is dropped
  by height before any signature is checked. An upstream is replaced when it fails, is behind, sends nothing for two
  heartbeats, or leaves the tip more than three seconds old.
- **Relays are the first sixteenth of the roster,** council first, of those that joined earlier. So there are no cycles,
  and with a council of 31 nobody relays until there are 500 nodes.
- **Entries go up the same links,** which are open and known to be alive. A retry also goes straight to the council. Each
  hop first rehearses the entry on its own state, so forgeries and replays never reach the log. A client rehearses too,
  which is how it can *verify* a refusal without a gateway's word.
- **Nodes and clients run the same follower.** A client replays entries as a node does, from the last snapshot.
- **Snapshots are endorsed by the council, in the log.** Which blocks get one follows from their times: every four
  seconds while the state changes, and every minute otherwise. Endorsements take no position, or each snapshot would call
  for the next. The other way was to have voters check a state hash before voting, so that the block's own certificate
  covers the snapshot. That is smaller, and survives a change of council for free, but makes consensus wait on the
  ledger. The endorsement was f+1 signatures at first, and is now a threshold one: see `council-rotation.md`.
- **The council keeps every partition's history.** Otherwise a committee that is killed between signing a batch and seeing
  its block could come back past a snapshot, and find the record nowhere. It now keeps [only the latest part](convoys.md).
- **Histories are flushed before the snapshot that covers them is written,** and nothing else here is flushed: all of it
  is checked when read, and can be fetched again. At first the flush ran under the lock that applies blocks. It was moved
  to the background on reading, not on a measurement.
- **Fresh means three seconds by one's own clock.** A node signs nothing before it has seen a fresh block. A client looks
  for one for three seconds, then takes anything younger than an epoch, and never goes back behind its last checkpoint.
  So a node whose clock is over three seconds fast never counts itself caught up.

## Figures

Release build, 200 nodes with a council of 31, on a 32-core machine that was shared and busy (load 25 to 90).

| idle, over 20 to 30 s | CPU, of a core | resident | threads |
| --- | --- | --- | --- |
| outside the council, empty log (169 nodes; mean, most) | 0.27%, 0.33% | 13.2, 13.5 MB | 5, 7 |
| the same after 2,005 batches from 50,000 drivers | 0.24%, 0.30% | 15.8, 16.3 MB | 6, 7 |
| on the council, after those batches (31 nodes) | 3.2%, 3.4% | 48, 49 MB | 21, 24 |

These are for the log alone, before nodes saved shares or ran jobs. The plan was to cover several empty blocks with one
certificate check. One check a second turned out cheap enough, so that happens only when catching up.

While those batches streamed in from one client, 13 at a time, an entry's verified outcome took 228 ms at the median and
366 ms at p99.

One run with faults: 100 nodes, a council of 31, and 1,204 such batches streaming in, at a machine load of about 170. In
six rounds, 151 nodes were killed, 116 of those wiped, and 30 paused; each round wiped one whole committee. Every batch was
accepted (median 459 ms, longest 2.7 s), and at the end all 236 copies of the partitions' histories were byte for byte equal.

`status` took a median of 42 and 43 ms in two runs of 40, of which `--version` accounts for 3. The guess was the 32 worker
threads, and two workers barely helped. A trace showed one gap of 38 ms before the first handshake: the TLS library was
gathering CPU jitter for its seed. With that turned off in `.cargo/config.toml`, alternate runs took 12 and 11 ms.

## What went wrong

A client waited for "some upstream is set", and an upstream with a stale tip was set and cleared without a pause between.
So when the council stood still, `status` could time out where it should have warned. This was found by reading. It now
waits on a flag that stays set.

Counting sockets in a network of 160 nodes with a council of four showed that nobody used a relay. Every node had picked
its upstreams before the roster existed, and good upstreams were never left. They are now picked afresh every minute or
two. In the same network three relays then stood out; six seconds after they were killed, no other node was behind.
