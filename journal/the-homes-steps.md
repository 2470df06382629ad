# The home's steps

## The problem

While the home concludes a round, every link is idle. At the reference a median's three conclusions took 2.9, 1.5 and 1.5 s, and with a summary they are most of its wait. A regression of 250,000 trips
on 22 seats took 2.9 s: 0.7 to sum, 0.35 to transfer, 1.1 at the home, and 0.8 for the client and the log. A step costs about 40 ms, as much as 10,000 products do.

## What each change gains

The steps are counted from the circuits, for 512 cities and 12 digits.

| Change | Steps, alone | Price |
| --- | --- | --- |
| The drivers' determinant loses three rows in two layers, as minors of four rows | 9 layers become 6: 3 steps for a few cells, and about 5 for 512 | a quarter more products, so only up to about 1,000 cells |
| In a large pool, a quantile's first comparisons run beside that determinant, under its proof | 8 to 10 | withheld cells are compared too |
| A sign's spans are merged by s(s − 1)/2, and its last layer is summed by cell | up to 2 in each go; 7¼ products a sign, for 19 | longer proofs |
| A regression tests whether a cell is empty beside its determinant, and adds the two. It used to test the determinant afterwards, which took a proof more | 7 | none |

`rehearse --rows 1250000 --cities 512 --committee 22` has a median's home at 120 steps for 139, and 21.5 MB a member for 23.6. Both count the making of masks, which is about 14 MB and as a rule is done beforehand.
That is less than the lines add up to: shared layers are longer, so more of them go through kings, in two steps. A regression's home has 29 steps for 37. A windowed median, with half its cells withheld, sends 15.4 MB there for 14.3.
So a median should gain about a second, and a regression 0.3 s. Neither has been timed alone.

A regression in 2 s is out of reach this way. With no steps at the home it would still take 1.85.

## Weighed, and not built

| Option | Why not |
| --- | --- |
| Euclid's algorithm on the power sums | as many products, in 18 layers |
| the adjugate of a block of five | 107 products in 7 layers, which is about 0.1 s better for 512 cells, and only for k = 10 |
| opening the matrix between two random ones | that shows its rank, which is how many drivers a thin cell has |
| signs as blinded products | five layers, for these four |
| signs as randomised branching programs, with no product after the opening | twelve matrices to open for each sign, and several times the masks |
| the first comparisons beside an audit's atoms | audited questions wait for review anyway |
