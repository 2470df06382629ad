# The archive's cipher

## The problem

Shares cannot be handed over for ever, but ciphertext can be [erasure-coded](archive-fragments.md), and then only its keys are shares. Nobody may see a row or a key, so the committee must compute the cipher on shares, and every
product costs each link. Archiving has to outrun a partition's intake, which is 5.9 padded rows a second, three times over. Restoring matters more: a question on 40 million archived trips waits for 1.4 million rows in each of 32 partitions.

## Which cipher

| Option | Why not, or why |
| --- | --- |
| **A keyed sponge over the original Poseidon,** as in SAFE | chosen: it is the mode in which Poseidon has been studied, and Plonky3 has an instance for our field, with constants and a test vector |
| Even–Mansour over Poseidon | twelve elements a permutation for eight, but we found no analysis of it |
| HadesMiMC | we would have to make an instance of our own |
| Ciminion, Hydra | far fewer products, but less tried |
| AES or ChaCha | thousands of products a block, in a prime field |

Published ciphertext cannot be recalled, so wherever speed and margin met, we kept the margin. Doubling the rounds would double the figures below, and add about two fifths to a whole question on the archive.

The driver's key is what an erasure drops. The object's key is fresh, so that a captured committee cannot read later objects.

**Each upload has a nonce of its own.** The first design had one for the attempt, and told uploads apart by key and sequence number. Then two uploads with one sequence number, whose keys had both been zeroed or were the same by a slip,
would share a keystream. An object lists a nonce for each upload anyway, and this costs no product. The nonces are part of the vector that is opened, so followers need not know how they were drawn.

Nodes [came to fix each nonce in advance](key-table.md#nonces), and to encrypt in ordinary attempts. So the crew-only figures below now hold only for restoring.

It lives in the crate `archive`, and not among the committee's gadgets. It needs only their public operations, and drivers' programs are spared ten of Plonky3's crates.

## The roofline

A permutation has 118 S-boxes. x^7 takes four products in three layers: x²; x³ and x⁴; their product. Our products may be sums, so any quadratic form costs one, but three still do not do: after two the highest degree is four, and its square
overshoots while all else stops at six. That is 472 products in 90 layers, and 180 steps through kings.

An upload of 13.5 rows takes 7.75 blocks, its key check among them, and one permutation for its keys. Among 22 a product sends 322 bytes, or 217 if [only the crew](crew-only.md) holds it. The links carry 137.5 MB/s.

| | Products a row | kB a row | Rows a second, on full links |
| --- | --- | --- | --- |
| the first estimate, with notes | 306 | 112 | 1,230 |
| products alone, with the first round shared | 282 | 91 | 1,510 |
| the same, crew-only | 282 | 61 | 2,250 |

## What was measured

`ledgerline-lab bench cipher` runs real workers and the real sender on the simulator's links: 50 Mbit/s each way and 60 ms, in virtual time, with 10 ns of CPU for each byte received. It leaves out the headers of TLS and TCP,
which are about 5%, and pouches, loss, the log and all other work. Every answer is checked against Plonky3's permutation. These are single runs of 22 members, from the first roll call to the last result.

An earlier form of the benchmark absorbed the keys in each batch's own attempt, which then had about 380 steps:

| Batches in flight × uploads | kB a row | % of the links | Rows a second |
| --- | --- | --- | --- |
| ordinary attempts, 1 × 1,024 | 106.0 | 32 | 413 |
| ordinary, 6 × 1,024 | 108.1 | 74 | 936 |
| crew-only, 1 × 1,024 | 73.4 | 24 | 453 |
| 3 × 1,024 | 73.4 | 52 | 974 |
| 6 × 1,024 | 73.4 | 71 | 1,320 |
| 9 × 1,024 | 73.9 | 81 | 1,505 |
| 12 × 512 | 82.0 | 82 | 1,374 |
| 6 × 2,048 | 69.7 | 73 | 1,443 |

With one attempt for the keys of several batches, which leaves each about 200 steps. The first line is the benchmark's default:

| Lanes × batches × uploads | kB a row | % of the links | Rows a second |
| --- | --- | --- | --- |
| 6 × 3 × 1,024 | 71.1 | 72 | 1,399 |
| the same, restoring | 69.5 | 71 | 1,403 |
| 9 × 4 × 512 | 76.1 | 74 | 1,337 |

That is 62% of the roofline. Notes and the opening are 14% of the bytes, and idle links are the rest. We did not find out why they idle: a step waits for its slowest link, and more in flight was all that helped.
At that rate the 1.4 million rows are restored in 17 minutes.

So the assumption that links stay 70% full holds, but only with six batches in flight. One alone is 70 times the intake, so archiving can be a single batch of background work, and only restoring needs more.
A batch in flight took the process about 55 MB for each member, and so more for one of its crew. The real CPU was about 1.5 ms a row over all members, which is a tenth of a core each.

## What each change gained

| Change | By itself |
| --- | --- |
| Crew-only attempts, which leave shares of the ciphertext for a short ordinary attempt to open | 32% fewer bytes, and 41% more rows a second. The nonce is in those shares, so opening them twice is harmless. One liar can force ordinary attempts |
| Six batches in flight for one | 2.9 times the rows a second |
| One attempt absorbs the keys of three batches | 3% fewer bytes, and 6% more rows a second. We had guessed 20%, since half the steps should have filled the links better. It did not |
| The first round is paid for once an upload. Its blocks differ only by a public number in one lane, and (x + j)^7 is linear in the powers of x | 282 products a row for 306, counted |
| x³ and x⁴ are one matrix product | a quarter less to prove, counted |
| A proof after every 2^17 S-boxes | it bounds what is held for the proof to about 25 MB and a round, for four steps each |

## What did not help, or was not built

- **Starting batches apart.** We expected that six batches in step would leave the links idle through their partial rounds, which are two thirds of the steps and a fifth of the bytes. With starts 5 s apart, two rounds took 147 s for 126:
  the 25 s of the stagger, and next to no gain.
- **Sparse matrices for the partial rounds** save only local arithmetic: about 3,000 multiplications a permutation, which is a few percent of what its products cost in CPU. So the rounds are written as the paper defines them.
- **A stock.** With r, r², ... r^7 shared beforehand, an S-box is one opening. But the stock takes six products, an opening takes 446 bytes, and each must wait for a proof. Both bytes and steps would grow.
- **Three factors at once.** All 3t+1 members could make x³, and then x·x³·x³, in two layers and about 94 elements, where a crew alone sends 108. It needs a cubic proof, and one vacancy would stop it.
- **The second round by powers too** would save 4%, with a longer proof. Making only the last round's eight outputs would save 1%. Both are calculated.
- **The key check from the keyed state,** in place of a block of its own, would save 11%. But then one permutation, and not two, would stand between a public value and an erased driver's key, for whoever has the object keys.
- **No permutation for the keys,** by adding the two together and absorbing the nonce beside them, would save 12%. It has the same flaw, and brings related keys.
