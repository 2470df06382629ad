# Splitting partitions

Their number was fixed at founding, so a roster that doubled gained neither disk nor speed. [docs/keeping.md](../docs/design/repair.md)
says how they split now. The difficulty is that a batch mixes drivers from all over a range, and that receipts, sequence numbers
and versions all point into one partition's history.

## Options

Only the last was built. The others were weighed by reading the code that they would change.

| Option | Why not, or why |
| --- | --- |
| Found many small partitions, and move them whole | Nothing ever splits, but each is a chain of batches, a share of every job and a transfer to its home. Those costs are paid from the first day, and growth still has a ceiling. |
| Give the upper half to a new committee that sits at once, as in a rescue | The least code. Every job waits for a whole handoff, which at full size is hours. |
| Two incoming committees, each dealt its half, as the design has it | Seat must take both at one position, so the slower holds up the faster. A custody would send to two partitions and be released by both. Errands, redraws and Release would each get a second case, and Release is where data can be lost. |
| Fork, with both halves reading one store through a filter | No copy and no pause. But every read has two layouts, and one half's old shares last until the other half's Release. |
| **Fork, divide each store locally, and then hand off twice as usual** | Chosen. Errands, Seat and Release know nothing of it. The price is a local copy, for which jobs wait. |

Dividing needs no protocol. The same rows of everybody's shares are shares of those rows; which rows are whose is public; and a
seal covers one row, so half a batch can be rescued like a whole one.

## What had to survive

- **Receipts, repeats and versions.** Both halves' histories begin with the whole's records, at the same indices and positions. A
  seat skips the uploads outside its range. Batches keep their numbers, even where a half has no rows of one.
- **Each row counts once.** The lower half keeps the id, so "the total of partition 0" means two things. Every task of a job is
  named by the ranges that it covers, and a member sums only through a seat that has its range. The fork is one log entry, so every
  state's ranges tile.
- **Signatures in flight.** The committee is the same before and after, so the fork gives it a new tenure.
- **A driver's rows lie with one committee,** before and after, since both halves are cut by the hash of the pseudonym.
- **Masks are used once.** Two seats of one committee would make lots under one name, so neither makes any.
- **Secrecy.** A new committee gets only its half. Both get the seal keys of old batches, though. So more than t colluders in one
  half, who have that half's rows anyway, could help liars to spoil a rescue in the other. A captured committee could already do
  that to all its successors.

## When

Partitions do not merge, so a mistake is for good. Replacing nodes doubles the roster for a moment, and so a split counts only
the fewest candidates that any draw has had over two epochs and four grace periods. The founding rule of nine nodes in ten
leaves a small network no reserve to speak of, so t must be left over too: 13 nodes split at 30.

The state lists no drivers, so it cannot say how many rows fall in each half. The committee could attest that, at the price of
another kind of entry and a wait between draw and fork. Nothing needs more than the sum, so each half is simply credited with
half. A half may therefore be asked for a version in which it has no rows, and sends a total of zeros.

## Measured

13 nodes with 50,000 trips grew to 30, with a file of 60 trips and a median each running in a loop. A debug build, on 32 cores
that others kept at a load of 150 to 250, so the times are poor and the samples few.

| | Before the fork | From the fork to both Releases (20 s) |
| --- | --- | --- |
| load: median, worst | 0.62, 4.4 s (107 samples) | 0.40, 1.1 s (26) |
| job: median, worst | 4.9, 9.7 s (21) | 4.3, 6.1 s (6) |

All 29 answers were right. Dividing 162 batches, about 63 MB, took each member 0.7 to 1.0 s. The first version wrote each batch
as a file of its own, with three waits for the disk, and took 13 to 14 s for 150; but the load was 790 then, so the two do not
compare fairly. The pause grows with the partition, and has not been measured on a large one.

To see that the tests can fail, a job was made to keep the ranges that it began with. It published a median of 1087 as 1089, with
the right count and sum, and the test under load caught that. A rescue from two members of four also works on halves, one of which
had a batch with no rows.
