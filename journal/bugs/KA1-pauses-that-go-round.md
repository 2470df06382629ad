# KA1. Jobs wait while pauses go round

**Status:** open. Five mends were tried, and none held.

**Found by** a test of the core among 22 on home links.

**How it showed.** At most three members were paused at a time, for 3 to 12 s, and each time others: 17 of the 22 in a minute. A small upload came every 3 s. Those who held everything fell to three, and a median had no answer in 185 s, in two runs of two.
With the same pauses on the same three members it took 6 to 13 s. Receipts went on, and nothing was lost.

**Cause.** A top-up replaces a batch's sharing, so it must reach every holder again. Whoever is paused meanwhile loses the batch, and leads for it in turn. So a lack is passed on, and ends only when a top-up meets no pause.
Each batch keeps 2t+1 holders, but a job needs 2t+1 who hold all. A wait for one pause meets the next: a top-up that takes 0.7 s in calm took up to 20. A fifth ended in a refusal to pass a holder over.

## What was tried

All are in [a patch](../roaming-pauses.patch), with switches in the environment. A cell is the longest wait of a job, in virtual seconds, in one run of `world --scenario roaming-pauses`. The pauses end after 240 s, so about 205 means that the job waited for that.
The first column had four jobs, and the others eight.

| Seats, and seed | 22, 0 | 22, 1 | 22, 2 | 13, 0 | 13, 1 |
| --- | --- | --- | --- | --- | --- |
| as it is | 67 | 83 | 17 | 121 | 203 |
| **A.** A pause is waited out, however small the top-up | 71 | | | | |
| **B.** While too few hold all, a leader carries what all its fellows lack | 71 | | | | |
| A and B | 101 | | | | |
| **C.** Members probe during a top-up as they do during a job | | | | 112 | 206 |
| C and **D.** Nobody who has been found silent is waited for | | | | 48 | 205 |
| B, C and D | | | | 61 | 206 |
| C, D and **E.** A refused leader rests for 16 s, and not 60 | | 104 | 40 | | |
| B to E | | 72 | 64 | | |

- Under A more top-ups reached everybody, but each step met a new pause, and some ran out of their 30 s.
- Under B the batches had too few senders in common, and went as up to six loads. Each lost other receivers.
- We took the refusals for pauses that the signers had not noticed. But C did not make them rarer.

**What might work.** A top-up that costs no holder. Either a member that was paused adopts the new sharing when it wakes, or jobs may use the former sharings that members keep anyway. Both change what the log knows of holders.

**Test.** `jobs_end_while_pauses_go_round` in `lab/tests/world.rs` is expected to fail.
