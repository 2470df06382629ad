# Finding the honest survivors

**The problem.** The design tests "all subsets in one batch". With m survivors there are C(m, t+1), and m can be 3t.

| n | t+1 honest, t liars | 2t honest, t liars |
| --- | --- | --- |
| 13 | 126 | 792 |
| 31 | 352,716 | 54,627,300 |

Each subset needs a blinded product and an opening, about 14 kB at n = 31 by count. One batch cannot be right.

**Options.**

- *Open the differences first, as a transfer does, and decode.* With exactly t+1 honest survivors any t+1 points lie on a
  polynomial, so the differences say nothing about who is honest. It helps only in the cases that are easy anyway.
- *Solve for the error in place of searching.* If the key is right and the errors have rank one, one ratio gives it. A liar
  picks the rank, and an error in the key makes the equations quadratic. We gave up on it.
- *Open the gaps bare, and make a new key afterwards.* An attempt that is stopped after the opening leaves the liars knowing
  the key for the next one.
- **Search in a scattered order, in growing batches.** With no liar the first subset passes. With 2t honest and t liars at
  n = 31, one subset in 325 is honest, wherever the liars sit. Only the bare minimum of honest survivors makes it long.

What keeps a subset cheap is that its gap is a quadratic form in its Lagrange weights. One matrix product of every sender's
key with every sender's folded row serves all subsets, so the data is touched once however long the search is.

The worst case, 11 honest survivors among 10 liars at n = 31, ran once in the simulator: 30 s for all 52 nodes on one core.

**Soundness** is that of one 64-bit seal: about 2/p for each subset tried, so 2^-53 an attempt at n = 13, and 2^-37 for an
exhaustive search at n = 31. Unlike the other checks it cannot be tried offline, since it rests on the secret key. A second
seal column would square it, for one more element a row.
