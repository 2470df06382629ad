# Packs, and retiring the shares that they replace

Figures are measured (m) or calculated (c).

## The problem

At 50,000 uploads an hour, 800 nodes are full on their sixth day. A trip takes 1.4 to 1.9 kB at each member, nearly all of it one-hot digits that only make jobs fast,
and every repair moves all of that. Its information is about 220 bits. So old rows should be four elements. By a model of churn and storms, a year then takes 16 GB a seat and
75 minutes a handoff, with a yearly risk of loss of 0.9%; five months stay under 0.1% (c).

This is the first code that destroys a driver's original shares on purpose. So it is off by default, until somebody else has failed to lose a trip, to count one twice, or to find a withdrawn one.

## Who protects a pack

| Option | Why, or why not |
| --- | --- |
| Keep it among the derived batches, and teach each safeguard to ask for it | Release, Seat, repairs, losses, receipts, salvage, splits and heirs all ask who holds `0..batches`. Each that was forgotten would be a loss |
| Add its number to each seat's missing ranges | the log coarsens those, and one vague range would cover every future batch |
| Pack each batch under its own number | nothing to teach, but a live batch is one upload. A load of 512 would be a seventh of a part, and a salvage could mix two forms of one number |
| **To hold a retired batch is to hold its pack** | chosen. The log's safeguards are untouched. It translates a pack to its sources in five questions about holders, and a node translates the other way where it looks at its disk or plans an errand |

## Confirming

2t+1 signatures do not make a pack safe, since t may be liars' and the leader can leave t honest members out. The design had Release confirm it. But a `Handover` is
a signed statement that can never change, so it cannot say which packs its signers read. Inferring that from the state lets a liar block it, or slip in a thin sharing between the signing
and the entry. So confirmation is an entry of its own, which names the last re-sharing. It also comes one handoff sooner. Release still does all the destroying.

Two races were found on paper, and each has a test. A re-sharing that leaves a member out can land just before the confirmation, which it therefore voids. Or it can be signed
before and land after, when members would no longer pass a fellow over so lightly: the log refuses that one.

Members wait five minutes for fellows who lack the pack. Waiting for ever would let one liar stop all packing, and with 16 colluders in 800 a third of committees have one (c).

## Jobs

Fixing a job's sources in the log would make it need either a pack or batches that are only weakly protected. Cutting a job anew at each retirement could starve a long one.
Instead a job cuts small chunks for every pack that was confirmed before it began, and reads whichever form is stored. The log keeps one time for each confirmed pack, and nothing for each job.

## The packed form

The design had guard bits, so that a number unpacks in one product and a bit in two. Masks are now in radix 4, where both bits of a place and its borrow come of two products. So everything is bits: a mask
is about 100 products anyway. Unpacking goes back to the *upload* row, of which the stored one is already linear. That covers thresholds, shared tiers and limbs in any layout with no code of their own.

The city has one more bit than planned. Without it an erased header, which is all zeros, would come back as the first city, and no group with a withdrawal could pass the comparison.

## Measurements

A network of the first release, upgraded and then packed: real nodes, 4 seats, 100,000 trips of 4,964 drivers, on four busy cores (m). Its old version gave the same answers, and the file sent again got the same receipts.

| | Indexed | 92% packed |
| --- | --- | --- |
| a seat | 146 MB | 18.3 MB, of which the packs are 7.3 |
| bytes a row | 1,350 | 71 in a pack: 34 of shares, 37 of papers |
| `local leave` | 3.7 s | 1.3 s |
| median by city | 1.0 s | 38 s, where `--explain` said 12 |
| four sums | 0.3 s | 23 s, where it said 8 |

Packing took 56 s. Then on simulated home links, with 4 seats and 32,768 trips, one seed (m): `ledgerline-lab world --scenario packing`. Bytes are over all nodes, and a repair includes 35 s to miss the member.

| | Indexed | Packed |
| --- | --- | --- |
| repair | 43 s, 202 MB | 35 s, 10 MB |
| filtered median | 7 s, 11 MB | 121 s, 1,371 MB |
| packing | | 286 s, 1,438 MB |

So packing has paid for itself after eight handoffs, and one such median costs seven, since every round unpacks again. It took 147 attempts at 94 tasks, and
on a slightly earlier program 245, with 2,453 MB. That is not explained.
Nothing has been measured at 22 seats, or with 1.5 million trips.

## What the tests found

- Five of the log's rules were taken out in turn. The random histories caught three. Only the test written for them caught the two races, so a walk of 16,000 steps is weak evidence about timing.
- Making a summary from packs panicked on its page of sums, which asked for more cities than there are. Each had been tested alone. What a circuit says that it reads is a second list beside what it loads, and only packs use that list.

## What is not built

- **Packs from dropped blocks.** If a decree drops a retirement and the next handoff, the heirs have only packs, of row groups that the new log may cut otherwise. Adopting the heirs' groups fails when
  those reach past the decree, or differ between halves. Unpacking in a salvage fails since a batch's parts need one seal key. What should work is a making whose parts are rescues of runs from the heirs' packs, sealed anew.
- **A year's directories.** A directory has whole papers, so that one holder can still prove them, and no client changes. The design keeps 463 bytes an upload, on the word of t+1. The seat's index, its book's Merkle tree
  and the state's list of row groups also still grow. So packed rows count in full towards a partition's bound. The store can already read a part of a directory.
- **Going back to the sources** if a pack is lost while they are still on disk. That takes more than t faults, and the groups must then give up trips whose shares exist.
