# What the log's state holds

## The problem

Every node and every client keeps the state, and a new one downloads it. The design lists what the log holds but not who
keeps it. With two million drivers, a pseudonym and a sequence number each would be 80 MB on every node (an estimate, at
40 bytes), against a budget of 40 MB for the whole process. At 50,000 contributions an hour, even a digest for each batch
would outgrow a snapshot within days.

There is a second problem. The council orders bytes without judging them, so a block's certificate shows that an entry
was *ordered*, not that it *counted*. Two rival successors of one batch can both carry 2t+1 signatures, and both be in
blocks. An inclusion proof is therefore no receipt.

## Decisions

- **Three tiers.** Everybody keeps the state: the roster, the committees, each partition's head and size, open jobs,
  versions and verdicts. What grows is in *histories*, of which the state keeps the roots of a Merkle forest. All nodes
  keep the [latest part](volumes.md) of the public history (questions, answers, evidence) on disk. A partition's history (its batches, with their
  pseudonyms) is on the disks of its committee, and its [latest part](convoys.md) on the council's.
- **A receipt is a record of a history,** proved against the state. Only entries that counted have records, and a record
  names its position. The same proofs let a member with an empty disk fetch its history from anybody, a page at a time.
  A hash chain would have been simpler, but proves an old record only by way of all the later ones.
- **The committee checks sequence numbers and enrolments, and the log does not.** 2t+1 signatures include t+1 honest ones.
- **Holders are kept by seat, as ranges of missing batches.** A member that is away for a million batches costs one range.
  A `Holding` entry says "of the first N, I lack only these", which serves both catching up and owning up to a lost disk,
  and needs no sharing's name in the state: a re-sharing voids all claims made before it. Past 64 ranges the narrowest
  gaps are filled, so a member that signs every other batch cannot bloat the state. That undercounts holders until it
  speaks again, which is the safe direction.
- **Positions count the entries that counted.** A rejected entry takes none, so it changes nothing at all.
- **The gap between versions needs only `gap` pseudonyms,** since counting can stop there. A job waits when between 1 and
  `gap` - 1 drivers have contributed since the last version. The first job never waits: there is nothing to subtract from.
  A waiting job's version is the position of the batch that closes the gap.
- **A request is good for an hour either side of its own time,** and its job is remembered for as long. Counters for each
  analyst would have made two terminals with one key race.
- **An outcome needs t+1 signatures, not 2t+1.** One honest signer makes it true, and the wait is for fewer members.
- **The draw names its round first.** The entry that completes the roster names the round after next. The council gives a
  round's value whether or not that round made a block, so a leader gains nothing by staying silent. If no value is
  revealed for 16 rounds, a later round is named; whoever can censor the log for that long gets a second throw.

## Figures

200 nodes, 13 partitions, on a shared 32-core machine. A script signed batches with the members' keys, so no shares were
involved: 2,005 batches, 50,000 drivers, a million padded rows. Afterwards the state was 48 kB. A node outside the council
had gone from 13.3 to 15.8 MB of resident memory. One such node's data took 464 kB of disk, and a council member's 13 MB.

What still grows is in [sizing.md](../docs/reference/sizing.md#what-grows).
