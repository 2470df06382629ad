# Rotating the council

Volunteers leave at 5% an hour, so a fixed council of 31 loses its quorum within a day, and without the log nothing hands
over. The council has to replace its own members, under the same key. `docs/council.md` is the operator's side of this.

## Each term is an agreement of its own

Commonware's glue runs resharing inside one chain whose epochs count blocks. Our blocks come from one to twenty a second,
so that would tie a term's length to the load, and a resharing that is not done in time would have to be handled inside
the engine. We read it and did not try it. Instead each term has its own engine, links and folder, and the ledger decides
when it ends. Deleting the folder is then both the erasure of the share and the pruning of the blocks. The price is a
second port, since a survivor runs two engines for a moment, and a pile of blocks for as long as a term cannot end.

Two terms must never both certify a block at one height. Voters accept a *last* block only once a final block has shown
that the successors are ready, and that state cannot be undone. After it they accept only empty *void* blocks, which may
be needed to make it final, and whose certificates every verifier refuses. The engine's epoch is the term's number, so no
vote or certificate carries over. The rejoining member had to learn that: it took any certificate under the group key.

## Who is ready

- **All nominees, not a quorum.** A quorum may hold f liars, and the other f+1 could never make a block. So one nominee
  can spoil an attempt. It is then benched for the rest of the term, and the old council has lost nothing.
- **Ready means linked.** A nominee says so only when its share is on disk and it has heard a quorum on the new links. The
  first version did not wait, and a council that could not reach itself would have ended the log.
- **Revealed parts.** The library's dealers publish the parts of up to f nominees that do not acknowledge. We wanted no
  reveals, as at founding, but then "he sent nothing" and "she will not acknowledge" look alike, and liars could get honest
  nominees benched. So reveals stay, and a sharing in which the library finds any share exposed never sits. One with fewer
  reveals does. That it is as strong as one with none rests on the library's analysis, not on ours.
- **The roll call is not a second kind of absence.** It gets each nominee's port and shows that it is up this minute; it
  marks nobody. The musters' absence, a verdict or a wish to leave ends a term early and puts a node last.
- **The council never shrinks,** though that would help it through a shortage: delaying honest answers would raise the
  liars' part of it. With too few nodes it stays as it is, dead members and all.

## Who sits

At first survivors kept their seats for ever. The sizing model showed that 16 colluders who never leave then hold 11 of
31 within a year. Now the senior member retires every half hour, so a colluder sits for 15.5 hours at a stretch, against
an estimated 10.8 for an honest volunteer. `ledgerline plan` does not count this yet. The lot first came from the hash of
the last sharing, which the last dealer could grind. It is now the beacon's value from the committees' latest draw, and
nodes that joined after that draw was fixed come behind all the others.

## Snapshots

They were signed by f+1 members' own keys, which a new client cannot tell from strangers' once the founders are gone. A
chain of councils, each signing for the next, grows for ever and rests on keys that are never erased. A state hash in the
header makes votes wait for the ledger. So members exchange parts of one threshold signature, and the log carries that:
one entry in place of n, and one pairing to check. An old term's blocks are deleted only after such a snapshot from the
new term has been flushed to this disk.

## A flush of the whole disk

Commonware's runtime calls `syncfs` as it starts. With many networks on one disk we saw that take 18 s and 45 s, and the
checker saw 195 s; rotation would have paid it in every term. There is no setting for it. We flush the term's own files
and let the runtime start on a link to an empty folder in memory (`door.rs`). It is a trick, and leans on the pinned
version resolving its paths late. The end-to-end tests took 450 s before and 71 s after, but the load had also fallen.

## A seat that fails

A damaged file used to stop the whole node at every start. Now the node goes on as a follower and tries again. It deletes
the folder after two failures, and only while the log grows without it: one full disk under a local network fails every
member at once, and if all of them cleaned up, the log would be gone. A full disk still panics the engine's thread.

## Recovery

A decree is a snapshot that a majority of the groups certify in the council's place, so it reaches nodes and clients the
way snapshots do. The key is new, since a lost council's key is lost with it. Whoever holds a block beyond the decree's
refuses it aloud, and does not roll back.

## Measured

The machine was shared, with a load of 100 to 350 on 32 cores.

20 nodes, a council and committees of 13, epochs of 20 s: we added three nodes and killed and wiped three, 14 times over,
always hitting three members. The dead were off the council after 13 to 19 s, with terms of 10 s, and a client with only
the charter and the hints got the same answer each time. A member's council folder was under 500 kB at the end.

Three networks of 13 at the same time, at a load of 200, with some 250 entries each from a client, one after another:

| | idle, share of a core each | wait for an entry: median, p95, longest |
| --- | --- | --- |
| before rotation | 1.8% | 131, 475, 824 ms |
| terms of five minutes (none ended) | 1.9% | 131, 473, 1,007 ms |
| terms of 10 s (8 ended), and handoffs every 20 s | 6.7% | 136, 546, 1,065 ms |

Over 34 terms a node's memory went from 37 MB to 47 MB in the first nine, and to 48 MB in the rest.

When a whole council was replaced at once, a waiting entry went with the old members' pools, and a Release came a second
late. Whoever waits for an entry now posts it again as soon as the term changes. The table is from before that.

## Not done

No test runs a lying voter, and lying dealers and nominees are tested only without a network. Rotation has run only once
with 31 members, where it replaced three dead ones, and never across a power cut. A member that votes but never proposes keeps its seat until it retires. A quorum of any
past term that kept its shares can forge the log for a client with no recent checkpoint. Each term has since got [a key of its own](bugs/K46-old-councils-forge.md) as well.
