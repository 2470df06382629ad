# Reading fragments wherever they are

[AV4](bugs/AV4-nodes-stand-aside.md) showed an archive that could not be read, and was given up, with all 3,072 of its fragments on running nodes. The mistake was one of kind: everything took a fragment to be with its slot's owner.
But the log moves a slot in one block, and the fragment follows only if there is a next owner, and that has room.

## Who owns the slots of nodes that stand aside

| Option | Why, or why not |
| --- | --- |
| A slot that nobody can take stays where it is | Our first thought. The last node of five is still dealt 512 before "nobody can", a dead leaver would own its slots for ever, and slots that rules 4 left to nobody stay so |
| Deal among all leavers when the rest cannot own 768 | The log cannot tell a node that stands aside from one that has left and been deleted, so slots would go to the deleted |
| The rest take what they can, and leavers the remainder | The nodes of a small network fill up together, so this only pushes the last ones over their limits sooner |
| **A leaver that keeps a seat, because the rest cannot fill a committee, is a candidate like any other** | Chosen. The log knew such nodes already, they must keep running anyway, and those who fill a committee can own 768 slots. At the switch the empty slots are dealt by the same rule |

No registration waits for a leaver, so one that is alive often counts as absent for a block or two. Its slots would then pass on at each draw. So it is gone only once it has missed two.

## Reading

That alone leaves the loss in place wherever next owners refuse, as they do with under 64 MB of room. So a reader that has run out of owners asks every node on the roster which slots it has, and goes on with those.
We thought of asking only former owners, from a list in the state. But rules 4 kept no such list, and a disk that comes back from a backup is on none. The search is one call to each node, and is made only by a read that would have failed.

Signatures, and the count that makes a repair due, still go by owners. An owner can lie about its own slots, and a group has at most 256. Any node can claim 1,024 strays. So strays decide only whether an object is out of reach.

## Giving up

A signer asks every node. The hard part is those that are silent.

| A silent node that owns no slot | Why, or why not |
| --- | --- |
| has nothing, as before | a leaver that is restarting, or an owner whose hour is up, may have hundreds of fragments |
| may have anything | each node that has left in good order stays on the roster for 256 registrations, and would hold a petition up |
| may have an even share, until it has missed a registration | needs no state. But that is an hour for one that has left, and no time at all for an owner whose slots pass on because it is absent |
| **may have as many as have passed from it, until it tells the log that it has handed them on** | chosen. It costs 42 bytes of state for each such node, and an entry for each handing on |

A dead node never says so. Its group says it instead, with `group revoke`, which the refusal asks for by the node's name. That also ends a liar's veto: of a revoked node only what it really sends counts, with proofs.
At the switch every node that owns nothing is taken to have an owner's share, and those that run clear that within seconds.

The owners are counted last. A fragment that moves during the count is then seen at one end or the other.
