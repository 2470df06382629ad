# The council

`crates/council` orders opaque entries with Commonware 2026.10.0 (simplex, threshold BLS with its VRF, marshal). This
records what we had to decide around that engine. Of n members f may lie, and a quorum is n - f.

## What it costs

`cargo bench -p ledgerline-council`: a process for each member, on loopback and one disk, so no network delay is in
these figures. The machine has 32 cores and was shared (load average 13 to 33). A wait runs from `submit` at one member
to the block, durable, at the same member, one entry at a time.

| members | 4 | 13 | 31 |
| --- | --- | --- | --- |
| start to first block, founding included | 1.8 s | 2.1 s | 3.6 s |
| idle, each: share of a core, memory | 1.4%, 22 MB | 1.6%, 26 MB | 2.8%, 35 MB |
| short entry: median, p95 (100 entries) | 16, 26 ms | 30, 61 ms | 63, 94 ms |
| CPU for that block, each member | 12 ms | 19 ms | 28 ms |
| 1 MB entry: median (10 entries) | 68 ms | 182 ms | 304 ms |
| f members down for a while: median, p95 | 16, 19 ms | 24, 34 ms | 58, 130 ms |
| 500 entries of 1 kB a second, each: share of a core | 30% | 37% | 57% |
| all members held to 2 cores, short entry: median, p95 | | 82, 110 ms | 337, 492 ms |

The last row's cores were shared too (load average 42 to 71). Idle, 31 members take 0.8 of one core between them.

## Pace

The engine makes empty blocks flat out, so `propose` waits: for an entry, or for the heartbeat (1 s after the parent).
Every submitted entry goes to every member, so the leader of the moment has it one hop later, and a leader that leaves
it out delays it by one turn. Each member has its own quota in the others' pools, and the queues fill a block by turns.

A block costs the same signatures however little it holds. With 4 members and 500 entries a second (folders in memory,
machine heavily loaded), each member used 76% of a core with no least spacing between blocks and 26% with 50 ms. We
took 50 ms. An entry that follows a quiet 50 ms does not wait for it.

The engine passes over a silent leader at once, but only after a silence longer than its vote timeout, which must be
longer than its proposal timeout, which must be longer than the heartbeat. So when members die there is one stall,
measured at 2 s, or 4 s when two of them lead in a row; after that their turns cost one round of votes. A shorter
heartbeat would shorten the stall and raise the idle cost of every follower. Stable leaders would avoid most stalls, but
let one liar hold entries back for a whole term and leave some rounds without a beacon; we did not try them.
**A liar that votes but never proposes costs 2 s at each of its turns,** for as long as it sits.

## Founding

`commonware-glue` can run the key generation over a throw-away chain, and tolerates absent founders by publishing their
parts. It has to keep running until everybody has finished, with no way to know when. We use the same Feldman
primitives with unanimity instead: founders are few, chosen and present, nothing is ever revealed, and no consensus is
needed. One absent founder stalls it. The result is the library's `Output`, which is what a resharing starts from. As in
any joint Feldman scheme, the last dealer can bias the public key; it learns nothing of the secret.

What failed: the first version resent everything every 100 ms. 31 founders on 32 cores finished in seconds; on 2 cores
none had a share after 30 s and there was no block after 120 s. Every copy of a dealing had its curve points checked
again. Now a dealing is decoded once and an unchanged letter is resent once a second: 9.6 s to the first block.

## Restarts

*Since replaced: see [C5, K47](bugs/C5-K47-old-council-disks.md).*

Rule 4 of the design says that a restarted member votes only in views past those that a quorum reports. Taken
literally it deadlocks when all restart: leaving the current view takes votes in it. What holds:

- **Disk intact.** Votes are journalled before they are sent, and blocks are on disk before the vote to finalize. Any
  members may be killed at any time. `tests/crash.rs` kills one, two or all four under load and compares all that they
  ever printed; two runs of 60 rounds found nothing. SIGKILL does not lose unsynced writes; power loss is untested.
- **The council runs without the member.** It asks a quorum of the others for their latest certificates, and starts the
  engine on a finalization two views past them all (`rejoin.rs` has the argument). The age of its disk does not matter.
  When idle this takes a few heartbeats, during which it follows the log.
- **The council does not run without it** (too many others are starting too, or no certificate for 4 s). It trusts its
  journal. If that is old, it may sign twice in a view, and so counts among the f. Whoever can stall the council can
  force this case: here a timeout does decide something.
- **Its folder is empty.** It knows that it has forgotten, and never takes that way out. More than f empty folders at
  once therefore stop the log for good, rather than fork it.

The bound on views has unit tests, and members with old and empty disks are tested to catch up and vote. No test mounts
a second signature from an old disk. One known gap: a peer asked while it replays its own journal reports too low a view.

## A lost share

*Lying helpers are now found out: see [K35](bugs/K26-K35-K37-councils-way-back.md).*

Each wiped disk would cost the council a seat until its next term. Leaving each share with the others,
encrypted to its member's identity key, is simple, but the group key never changes: those copies would outlive every
later erasure. Instead a quorum of the others rebuilds the share, each sending its Lagrange term under pairwise masks
(`repair.rs`). It is a known construction but our own code. Whoever holds a member's identity
key can get its share this way. A lying helper spoils an attempt unnamed; with several among 31 members, drawing a clean
quorum at random is hopeless. Commitments to the masks would name them.

## Certificates and the beacon

Every block is delivered with a certificate that stands alone (124 bytes), so that nobody downstream buffers blocks. A
block that has no finalization of its own carries the headers up to a descendant that has. Marshal fetches part of a gap
backwards, without finalizations: 30 blocks of a gap of 1,000. Such a run grows with the gap, so the feed asks the
others for one finalization in 16. The longest certificate was then 1,444 bytes, against 2,764.

We first offered the seed inside a block's certificate as the beacon. That was wrong: members can hold different
certificates for one block, and leaders can steer which rounds finalize. The beacon is now asked for by round, and
rounds that made no block have one too. Members keep the last 4,096 proofs, in memory.

## A second reading

Somebody who had not written this crate attacked it on paper.

- **Repair holds.** A piece goes only to the seat that asks. Its masks are bound to the asker, the helpers and the shares,
  so pieces for other helpers, or from another term, do not combine, and f liars learn only a share of their own.
- **Fixed: repair as a load.** A member could ask for 64 pieces a second, each a curve multiplication for every helper, on
  the threads that vote. Each asker now gets one in 400 ms.
- **Fixed: holding an entry back.** The pool took an entry only once. A liar that queued it first, behind megabytes of its
  own, kept the honest copies out. One that has waited half a second is now queued for whoever offers it again.
- **Open.** f liars who say that they are starting too make a restarted member trust its journal at once, without the
  stall described above.

## A full disk, and a taken port

The engine panics on either. Checking for room beforehand cannot cure that, since another program may fill the disk between
the check and the write, and neither can binding the port once to see. Space set aside in a file of our own is no use to the
engine's files. Hiding the panic's message would have passed the check and mended nothing.

The engine is generic over its runtime, and is built to survive a crash. So it now gets a runtime in which a failed open,
write, sync or bind never returns (`fuse.rs`): the error goes to the member's own thread, which stops the engine. That costs
some 200 lines of forwarding. A node whose disk is still full does not try again, and does not blame its files: it used to
throw its share away after two failures, with no room to save the repaired one. The checker's full disks then passed (seed 1,
two rounds). A failed *read* of a running engine can still panic.

## Lying members

Votes are the library's, and only this crate may name it, so the lab cannot forge one. It need not. The `equivocator` runs two
engines with one share, each linked to some of the others: a bare quorum, and the rest. Both propose in its turns, and each
votes for what it sees. The only seam in this crate is a look at a block before it is proposed, which gives the `censor`,
`bad-proposer`, `idler` and `stuffer`. None forked or stopped a council of four (`traitors.rs`). The test first waited for three rival
proposals in one council, and took up to 150 s: after one or two there was none for about a minute, which is how long the engine
blocks a peer that it catches. It now waits for one in each of three councils. That took 37 and 40 s on a
very busy machine, but 98 s and over 100 s in two runs of four, presumably when the liar was blocked before it had proposed.
Not mounted: lies in the
answers to a member that rejoins or is repaired, and two faces that choose their sides anew in each round.

## Not done

Nobody is named for lying on the council, but for [voting twice](bugs/C9-equivocator-unnamed.md). Rotation, pruning and the slow start are in `council-rotation.md`.
