# Testing privacy

## The problem

A protocol that leaks still gives right answers, so no other test notices. The claim is that all that t members see is
distributed alike for two inputs with the same outputs. The tests are in `crates/lab/tests/privacy/`. They found no leak.

## Options

| Option | Verdict |
| --- | --- |
| Count views on a tiny field | Not built. The smallest product's view has 68 free elements, so no field is small enough to count it; and masks, square roots and soundness all assume Goldilocks, so it would test other code |
| The rank of the view's Jacobian in the coins | Not built. It would find equations of any degree, but needs each coin to be settable, seeded shares included: a hook inside the PRG that volunteers run |
| The affine hull of sampled views, with monomials added | Chosen. It runs the real workers over the real wire form, and needed one new seam: a proof's kit now passes through `Conduct::uttering` |

## How it works

The view is read off the wire: every note, whoever it was for; every parcel that the corrupt receive, deal, can decrypt or
find in a verdict, with seeds expanded; and what each opening decodes to.

Whatever is independent of the input is held still: the corrupt members' coins and input shares, the schedule and the
challenges. Views that are alike given these are alike. With t shares and the secret fixed the whole input sharing is fixed,
so a product of inputs is a constant, and nearly all of the view is affine in the honest members' coins.

A dealing's weights are hashed from its parcels, where no seam reaches. The test knows every share, so it subtracts the real
weights' term from the check polynomial and adds a fixed one's. What the dealer put in besides, pad or no pad, stays.

One input's views are sampled until their hull stops growing, and the other's must lie in it. Each run must also have the
same traffic, byte for byte and tick for tick, and each element must be constant or vary in all 64 bits.

## How strong it is

| Where | The view is | So the check is |
| --- | --- | --- |
| dealing, opening, random sharings, transfer | affine in uniform coins, hence uniform on its hull | equality of distributions |
| multiply, validity | affine but for each dealer's claim = u·v | equality of linear equations, and of quadratic ones in the proof's end |
| zero test, enough drivers, rescue | as above, and the crew's products of random shares | equality of linear equations; in most scenes also of degree 2 or 3 in what is opened |
| random bits, comparison | not polynomial | cut in three, below |

That a view is affine is read from the code; the test does not show it.

A comparison is cut so that each piece is within reach. The root behind a random bit is made the secret, r against −r. The
two inputs are given masks that make one and the same opened sum, after which the rest is a product's view. And masked sums,
opened squares, dealt randoms, pads and blinds pass Pearson's test on every four neighbouring bits, over 600 samples or more.

| Scene | n | Elements | Dimension | With monomials | Runs, both ways |
| --- | --- | --- | --- | --- | --- |
| inner product, in the crew, unused pads included | 4 | 836 | 324 | | 666 |
| one product, quadratic in the proof's end | 4 | 204 | 68 | 657 | 1,332 |
| one product, quadratic in **everything** (not in `make test`) | 4 | 204 | 68 | 2,408 | 4,834 |
| one product | 7 | 748 | 210 | | 438 |
| 8,193 rows, with a shared halving | 4 | 652 | 292 | | 602 |
| a wrong product under a second layer, and the retry | 4 | 481 | 249 | | 516 |
| zero test, cubic in the openings | 7 | 822 | 246 | 323 | 664 |
| comparison from end to end (not in `make test`) | 4 | 1,907 | 797 | | 1,612 |
| rescue with a wrong key | 4 | 729 | 319 | 334 | 686 |
| rescue with two liars among the senders (not in `make test`) | 7 | 3,810 | 1,365 | | 2,748 |

Other scenes put the corrupt outside the crew, on both sides of a transfer, and have them lie in transfers and proofs, load
their dice, accuse falsely, and demand other members' parcels.

`make test` takes two short cuts, and then costs 63 CPU-seconds on a shared machine. A hull of rank over 150 is built for one
input only, the more degenerate. And all scenes but one drop the pads of rounds that never happen, giving them no weight in
the check polynomial either. The table is from a run both ways, which took 253 CPU-seconds and passed:

    PRIVACY_BOTH_WAYS=1 cargo test -p ledgerline-lab --test privacy -- --include-ignored --show-output

## Leaks that fail it

Some tests plant one each, and are named `..._is_a_leak` or `..._are_a_leak`. One is there to justify the monomials: x·r
beside r² passes the linear check and fails the cubic one. These changes to the core itself were made once, one at a time,
and run against the 26 or 27 other tests:

| Change | Tests that failed |
| --- | --- |
| no pad on the check polynomial | 20 |
| its pad in the base field only | 20 |
| sharing of degree t − 1 | 21 |
| one seed for all t seeded seats | 4, all at n = 7 |
| no salt in parcels | 1 |
| the same dealing coins in every step | 9 |
| the same coins in a retry | 3 |
| a dealer's blinds from its own kit alone | 14 |
| one pair of blinds for all dealers | 18 |
| solo rounds reuse the shared halvings' pads | 1 |
| 2t+1 random sharings from 2t+1 dealings | **0**, then 1 |
| one blind for a whole zero test | 2 |
| a rescue opens its gaps bare | 1 |
| masks are not spent | 1 |
| a random bit's root is opened | 2 |
| a comparison's borrow is opened | **1, by luck**, then 2 |
| a handover is encrypted to the witness | 2 |

## What I got wrong

- The view first held only the shares of an opening, since the value is linear in them. A planted two-bit mask passed: the
  shares are uniform, and only the value is narrow.
- No scene drew enough randoms to use the mixing matrix's last row, so a matrix with too many rows passed.
- The comparison's two inputs happened to borrow alike, so only a count of the openings noticed an opened borrow. Two inputs
  show only the leaks on which they differ.
- The first test of a comparison ran it whole, under linear equations. It was the costliest and could not have seen an opened
  root, since a sign is no polynomial of low degree.

## What it does not show

- Hashes, ciphertexts, signatures and the PRG are taken on trust. A seed that gave away other seeds would pass.
- Equations of higher degree than each lens, and unevenness in a combination of elements or too slight for 600 samples.
- Any input but the two of each scene; committees over 7, but for one upload at 13; more than one schedule and one choice of
  challenges.
- The corrupt follow fixed scripts. None adapts to what it sees, is two-faced or restarts: `tests/attacks/` has those.
- The engine's programs, which are made of these gadgets and open digits of their own; and timing on a real machine.
