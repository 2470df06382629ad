# Masks of one-hot digits, shared by rows

## The problem

The median driver took 25 minutes on the reference, and each member sent 3.9 GB. A driver's quotient took seven masks of 64 shared bits, and a bit cost about 2.5 products more to get out.
A number of 17 bits spent a whole mask, unless its own row had another to put beside it.

## The options

These were counted on paper, in elements over a committee of 22. Only the first was built.

| Option | Figures | Verdict |
| --- | --- | --- |
| One-hot digits in radix 4 | 100 elements a bit. A prototype's 31-bit comparison sent 28 kB, for 72 | chosen |
| Radix 2, 3, 8 or 16 | 120, 101, 120 and 90 | 16 has far longer proofs |
| Bits in a small binary field (edaBits) | about 31 | the largest gain left, but it needs a second field with its own proofs and conversions |
| Short masks that hide statistically | a million rows want 60 spare bits, of 64 | no room |
| A coarse test, and then only the close rows | | how many are close is secret |

[The protocol](../docs/design/protocol.md#masks) has what was built. It departs from the first design in four ways.

- **Numbers of all lengths are packed together,** longest first. Giving each column its own masks wastes 12 digits beside a number of 20.
- **The products that undo a wrap are padded** to their mean and six deviations. Their count is public and harmless, but with padding the traffic does not vary from run to run.
- **A borrow's tree halves, and adds all its upper halves in one gate.** A sign of 31 bits takes 19 gates in four layers. Blocks of four take 18, in six.
- **Short vectors are still opened by all.** Stating saves 3.3 kB a value, and takes a proof's steps at 233 kB each.

## What each change gained

The simulator, with 22 members and 40,000 trips in 32 cities, in a test build on a busy machine. Each is one run, and is the whole committee's, with the making of masks.

| After | Median driver since a date, with the floor: MB | CPU, s | Count under a floor: MB | CPU, s |
| --- | --- | --- | --- | --- |
| nothing | 2,174 | 62 | 3,448 | 65 |
| these masks, under the old division; and proofs of three steps | 1,673 | 52 | 2,374 | 55 |
| division by one estimate, and comparisons without common factors | 1,228 | 42 | 1,322 | 38 |
| clamped quotients, the new descent, faster kernels and signatures, and larger chunks | 618 | 16 | 1,321 | 21 |

Some of the last row's CPU is a repair of test builds alone, whose kernels had been four times too slow. A release build gains less.

**The wrong guess** was that the masks would be most of the gain. Under the old division a driver still took 6.5 of them, since nearly all its numbers had over 16 digits. The floor's
number too took a whole mask, until a common factor of 12 was divided out. Radix 4 pays where a circuit is designed to stay under 17 digits.

## The next bottleneck: drivers in flight

A chunk of the median driver takes some 200 steps, and memory lets only three or four run at once. So on home links the wait goes by how many drivers fit in a chunk. That was budgeted for the circuit of the longest driver, plus what
comparing 512 cities takes. But short drivers have a smaller circuit, and the first opening's proof frees the cities' part. Counting both gives chunks of over 2,000 drivers, where the first release had 766. Its wait alone was not measured.

Fourth roots were up to 18% of the floor's CPU, in the second row. Larger tables and one batch inversion would save about a third of that. Having each of the crew state a fifteenth of the roots would save nearly all, for 14% more bytes.
Neither was built, since a mask keeps a home link busy several times as long as a core.

## Bounds on every row

One number out of bounds now spoils other rows. Bounds that the planner asserts, and does not derive, are in robust errors, secret means and distinct counts. The first are zeroed on rows that are left out, the second are zero for NULL, and the third count bits.
The tests in the clear assert the bound of everything that is opened, on padding too.
