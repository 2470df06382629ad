# A hostile review of kings, batons, splitting and convoys

Somebody who wrote none of them attacked them as t liars with restarts, racing conductors and control of the schedule. No way
was found to a wrong output or to an honest member's being named. Convoys could lose data in two ways, both now mended. One
narrow leak is closed for transfers, and bounded for products. Kings and their lots were attacked with tests; all else was only read.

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

- **Every lie to a king or as one opens a gap,** since each output has a challenge of its own that is drawn after it is fixed.
  A dealer's claim and its fold K are added with no fresh weight, so it can move an error from one to the other. Then the proof
  passes, and the gap catches it; or the gap is zero, and the proof catches it.
- **Every branch of the inquest ends at a liar.** An honest member's tribute, sum, folds and seed each match something that it
  committed to. A stream is the same whether it is read in blocks or whole, even past a word of p or more, so a seed that is
  ground to hold such a word frames nobody. The gap is the sum of what steps 2 and 3 open, so one of those is not zero.
- **A wrong sum teaches nothing in the next layer,** which is the known attack on unchecked kings. It needs spare points of a
  polynomial of degree 2t. Here there are just 2t+1, and a king learns only their sum.
- **A lot hides one sum.** Sums come before any endorsement, so the argument for masks does not carry over. But no tribute is
  paid until the whole crew has scattered seeds, and the honest member that two crews share does so in only one.
- **Chunks and partitions count once.** Senders check a cover against their own cut; a baton is of use only under the cut's name,
  which commits to its runs; and each transfer and conclusion commits to the tree, ranges included.
- **Milestones** need t+1 signatures of the sitting home, and what it opens is a function of the version. A stale member can only
  sum a round again, to the same numbers.
- **A split** gives a new tenure, so no signature carries over. One committee is never forked twice, so no estate is forgotten.
- **Release** needs 2t+1 fresh signatures on every batch that the released committee ever had, each after a look at the disk.

## Squares in the open

`random_with_squares` came later, and was attacked by reading only. No way was found to learn or bias a bit, or to frame anybody.

- **A king learns r² and no more.** The t+1 honest tributes are uniform but for their sum. Knowing r² and t shares leaves both roots
  equally likely. So whatever the liars then do, be it a wrong sum or an abort, cannot depend on the bit.
- **Split views give noise.** A batch's name comes from the view, which covers the dealing of the roots. Honest members who hold
  different dealings so have veils that do not cancel, and each sends one tribute for a step. Stocked roots have an endorsed name.
- **No earlier lie gets in.** The roots come from a dealing or a lot, never from a product. That alone is why no r is needed, and
  so `pay_tribute` must stay private: zeros under any other product would open it, unproved.
- **A root is never also an r.** That would be the real danger, since r² and xy + r give xy away. Within an attempt `take` removes
  it. Across attempts, whoever conducts, the honest member that two crews share gives the lot up before it signs, and the other
  attempt stops at its seeds. Each lot has a name of its own, and the plan fixes their order.
- **A wrong square is never used.** `prove` comes before the return, and opens its gap under an endorsed view, so the honest agree
  on the squares. A king may lie in the padding, which nothing reads.
- **The inquest is unchanged,** with zero for the fold of r. The tributes that it shows add up to the squares, and the roots die with
  the attempt.

No test has a liar in this very step; they lie in `pay_tribute` by way of products.

## The tests

`attacks/kings.rs` and `attacks/lots.rs` have a liar for each branch, and each was [seen to go red](attacks.md).
`privacy/kings.rs` compares the ranks of views, with three planted leaks: no veils, no r, and one r for two outputs.

A veil is a stream, so to a test of ranks any veil looks like noise, even one whose seed the liars have. Their own must be
held still. They come first in the crew and so pick those seeds, and a batch's name is now a challenge, which the test already
holds still, in place of the bare view. For the same reason ranks cannot tell that a seed has been shown, so a test looks for
the honest members' seeds on the wire. Not tested: views that liars have split, and corrupt members later in the crew.

## Silence in an inquest

A liar that falls silent during an inquest is struck, and not named. We looked for a proof against it, and believe that there is none.

- **Silence is no evidence.** Let a king K and a member A both say nothing more. Either A paid a wrong tribute and K is slow, or K
  stated a wrong sum and A is slow. All others have seen the same in both cases, so naming either names an honest member in one.
- **Elimination leaks.** If only one is silent, the others could show its tributes and all the seeds that they share with it, and find
  whether it lied. But that lifts its veil, and if it is honest and slow, publishes its product. Rule 6 forbids just that.

It gains no more than a staller does: one attempt of each conductor. `a_liar_that_falls_silent_at_the_inquest_loses_its_place_in_the_crew`
holds that.
