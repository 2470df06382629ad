# Products through kings

These kings have since been replaced by [kings who deal again](kings-who-deal.md).

**The problem.** A median sent 4,900 bytes a trip against a target of 4,000, and four fifths of that was dealt products, at 576
bytes each. On one machine bytes are cheap. Between machines a byte cost about 20 ns of CPU in tunnels, and on a volunteer's
100 Mbit/s link dealing is most of the wait.

## Options

| Option | Elements a product, n = 13 | Why not, or why |
| --- | --- | --- |
| dealing (kept, for short batches) | 72 | one step, and no supplies |
| pseudorandom secret sharing | 20 | each member expands 495 streams an element: about 10 µs a product (calculated) |
| double sharings, with no veils | 20 + 72 | a sharing of degree 2t cannot be checked as a dealing is, and one built of degree-t sharings takes t+1 of them |
| one king an attempt | 20 + 14 | that member's link carries all 20, where the others' carry 2 |
| **each of the crew is king of a realm, with pairwise veils** | 20 + 14 | chosen; [stock](stock.md) takes the 14 off the wait |
| no proof when all n deal, and check each other | 104 | more bytes, and with 5% leaving an hour some partition always has a vacancy |
| a 31-bit field | half the bytes | a count of 40 million times a denominator does not fit, and challenges would need a quartic extension; not built |

The design falls back to dealing when the stock is empty. Making the sharings on the spot is still half the bytes of dealing, so
long batches go through kings either way.

## Measured

`ledgerline-lab bench core --without-mpyc --only product`: the simulator, with no TLS, five runs each on a busy Xeon.

| Outputs in the attempt | Dealing: bytes | CPU, µs | Kings, no stock: bytes | CPU, µs | Of which stock saves: bytes | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 131,072 | 580 | 2.3 (2.3 to 2.8) | 282 | 2.0 (2.0 to 2.0) | 116 | 0.4 |
| 8,192 | 627 | 6.0 | 367 | 9.3 | | |

So kings lose on short batches, where their four more steps are 27 ms of signatures. Hence the thresholds in `multiply.rs`. On a
real network a median went from 4,900 bytes a trip to 1,830, and a filtered regression from 4,660 to 1,360;
[Earlier runs](earlier-runs.md) have the waits.

## Blame

The design has the crew deal their folded shares of r and check them as in a transfer. That needs 2t+1 who agree, and a crew with t
liars has only t+1. But a share of r is that share times one, so it is one more term of the inner product that is proved anyway.

Evidence that a stranger could replay would have to hold every tribute, which is megabytes. So the inquest runs inside the attempt,
and its evidence is 2t+1 members' word on the finding. A failed proof's evidence rests on the same 2t+1.

## Squares in the open

A driver's median sent 16 times the bytes of a trip's, nearly all for masks, and three quarters of a mask was the opening of 64
squares, at 1,249 bytes each. But a king's sum *is* an opening, if no r is added. That is safe only here: the square of a fresh
random element depends on no secret and on no earlier lie. It is proved before it is used. By count, a random bit now takes 282
bytes, or 166 from stock, where it took 1,650.

## What we guessed wrong

- That kings would halve a product's CPU, as they halve its bytes. They save a seventh. The fold and the proof, which all 13 members
  follow, are the same either way, and are most of it.
- That they would save memory. An attempt holds less at once, but keeps three elements an output for latecomers where it kept one.
