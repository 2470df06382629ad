# A hostile review of kings, batons, splitting and convoys

Somebody who wrote none of them attacked them as t liars with restarts, racing conductors and control of the schedule. Another did
so again once [kings dealt their sums](#kings-who-deal-again), and carried transfers and rescues too. No way was found to a wrong
output, to a leak through kings, or to an honest member's being named. Convoys could lose data in two ways, and the new transfers
had two faults that needed no liar; all are mended. One narrow leak is closed for transfers, and bounded for products. Kings were
attacked with tests; all else was only read.

## What broke

**A load could cost a member shares that it had signed for.** A load is one file, which goes by its first batch's name, and
the seat committed it if that one name was current. But a later re-sharing may take over any part of a load.

| The liars | Before | Now |
| --- | --- | --- |
| keep a signer from the log, or restart it, while the load's first batch alone is shared again | it read both records together, and discarded the whole load | a load is committed if the log ever took it |
| hold back the last note of an errand, and let it through once the member has signed for a newer sharing of another of its batches | the late load was committed over that | a load that would cover a current sharing is discarded; its member cannot have signed for it |
| do the same, and have the member crash before it discards that load, and restart from a state older than the newer sharing | it took the newer sharing for a stale one, and covered it | a load covers only sharings that the member has read the log replace |

A re-sharing needs only 2t+1 signers, so with t liars among them either leaves t honest copies, which no rescue can use. The
first can also befall one member by mere bad luck. The rule is in `seat/commit.rs`. Its tests use a real store and index; no test
mounts the whole attack on real nodes.

**Sums could go to a released committee.** An errand's sender checks its receivers against a fresh state. A job's sender took
whatever state it had, however old. So a member that is cut off from the log during a job would deal its share to a former home.
Whoever has since taken t+1 seats of that, and has t in the partition, learns the partition's sums for that round. A sender now
abstains unless its state still lists the receivers, and a node whose state is a minute old takes part in no task at all. Jobs so pause when the log has stood still for that long.

At first only a job's senders had that limit. An errand's sender checked once, when it joined, and stayed in its place for ever if it
was then cut off; so did a member summing a chunk. A minute is still left, for less would cost busy nodes attempts, and no limit
helps against a parcel that is held up on its way. So a sender's parcels are now encrypted to the receivers' epoch keys, which
Release erases, and taking a released seat gains nothing. The minute remains for products, which are dealt within a committee
at every step, and for a node that needs one key for two seats. The tests hold that a sender asks before it deals, and that only the epoch key opens its parcels. A later one stops the log for a minute, and holds that a real committee then makes no product.

## What held

- **Chunks and partitions count once.** Senders check a cover against their own cut; a baton is of use only under the cut's name,
  which commits to its runs; and each transfer and conclusion commits to the tree, ranges included.
- **Milestones** need t+1 signatures of the sitting home, and what it opens is a function of the version. A stale member can only
  sum a round again, to the same numbers.
- **A split** gives a new tenure, so no signature carries over. One committee is never forked twice, so no estate is forgotten.
- **Release** needs 2t+1 fresh signatures on every batch that the released committee ever had, each after a look at the disk.

## Kings who deal again

Both faults lay where the simulator's tests did not reach.

| Fault | What came of it | What holds it now |
| --- | --- | --- |
| A node opened only pouches from a transfer's senders, though the crew's parcels now travel in them too. | Between two committees each dealt sum was dropped, and came by way of a witness after a timeout. A handoff moved over 40 elements for each one stored, and now moves 20.6. | the handoff's test of bytes. It asked for 40 to 50, and so had passed; it now asks for 19 to 22 |
| The senders of a rescue overheard the sums, as a transfer's must, and so ran on into the seal's test with no shares. | Each one's worker panicked. No test in the simulator had run a rescue through kings. | `attacks/rescues.rs` |

What held:

- **Pieces hide whatever the views are.** A sender's streams are its own and serve once, so nothing that it is told bears on them.
  t corrupt senders leave one honest one, and t receivers have t of its pieces.
- **A lie is an error that its teller knows.** Whatever a king does with a piece, such as dropping or scaling it, it does with a
  vector that it has seen, and that is uniform. So neither a gap nor the seal's test can depend on the data.
- **Every lie opens a gap,** since each output's weight is drawn after the sums are fixed. A liar can move an error between a claim
  and its fold K, or from a king's sum into a sender's K. Then the gap is zero, and the proof or the differences catch it. Padding
  has no weight in the gap or in any account, so a lie there does nothing.
- **Senders with different challenges are never compared.** Their fingerprints are signed under their views, and a king that
  splits those is named before anything is opened.
- **Every branch of the inquest ends at a liar.** An honest member's pieces, sum and accounts each match something that it committed
  to. A transfer's senders have left by then, but need say nothing more: the receiver shows the piece, and the commitment binds both.
- **Public sums show r² and no more.** An honest member states its sum only if the whole crew has scattered under its own view,
  which covers the dealing of the roots. The roots come from a dealing and never from a product, so no earlier lie gets in. That
  is why `PublicSums` must serve nothing else: it would open an unproved product.
- **Folding by eight** states 14 coefficients a round, each under a pad of its own, and 128 pads reach 2^27 elements.
- **The home's probes** each open whether a digit is above a value that earlier probes fix, so the digit tells them all.

What is left:

- A liar that spoils a rescue through kings is not named. It costs each leader one errand, and that leader's rescues then go by
  dealing for as long as it holds the seat.
- An inquest names one liar, so 2t liars cost a transfer 2t attempts.
- A shown piece travels in no pouch. A liar had it already.

## The tests

`attacks/{kings,transfers}.rs` have a liar for each branch of an inquest, and were [seen to go red](attacks.md). `privacy/{kings,packing}.rs`
compare the ranks of views, for kings, maskers, followers and their mixes, among 4 and among 7. Three leaks are planted: no streams,
one stream for two maskers, and a piece shown for a liar outside the coalition. Inquests among 7 take minutes, and are not in `make test`.

To a test of ranks any stream looks like noise, even one whose seed the liars have. So a masker's piece is read as its stream, and other
tests look for honest members' pieces on the wire, and try a guess against a salted hash. Not tested by ranks: views that liars have split.

Of the tests that changed with the protocol, `attacks/lots.rs` went with the stock that it held, and `attacks/stock.rs` holds the same
rule for masks. The network's `stock.rs` no longer sees that a job drew on stock, since no count of that is kept. The rest ask what they did before.

## Silence in an inquest

This held only while accounts were dealt after the gap, which has since been [changed](bugs/M10-unnamed-lies.md).

A liar that falls silent during an inquest is struck, and not named. We looked for a proof against it, and believe that there is none.

- **Silence is no evidence.** Let a king K and a member A both say nothing more. Either A sent a wrong piece and K is slow, or K
  dealt a wrong sum and A is slow. All others have seen the same in both cases, so naming either names an honest member in one.
- **Elimination leaks.** If only one is silent, the others could show all the pieces that it sent and got, and find
  whether it lied. But if it is honest and slow, that publishes its product. Rule 6 forbids just that.

It gains no more than a staller does: one attempt of each conductor. `a_liar_that_falls_silent_at_the_inquest_loses_its_place_in_the_crew`
holds that.
