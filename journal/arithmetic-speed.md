# The speed of the core's arithmetic

**The problem.** The core must cost a small fraction of MPyC's CPU in a portable build, and a median spends its time on the
same paths. The first run of `ledgerline-lab bench core` met the targets, the cross-products only just: 1/29.5 against 1/25,
and 1/24.7 at worst. `perf` then showed weighted sums at 24 to 41% of each kind of product, the kernel at up to 29% (page
faults), and square roots at 72% of a random bit.

All figures are from one shared Xeon with AVX-512, at a load of 40 to 200 on 32 cores. The same binary varies by 20% from
one minute to the next, and more on lines that touch much fresh memory, so binaries were compared side by side.

## Our own field

The design points to Plonky3's Goldilocks. In `p3-goldilocks` 0.9.0-rc.2, the SIMD modules are behind
`cfg(target_feature)`, so a portable x86 build has none; and an element's word is documented as not always canonical, so a
vector cannot be hashed or sent as it lies. We wrote the field, and loops in 32-bit limbs that the compiler vectorises, with
`multiversion` choosing among them at run time. Our own code has no `unsafe`. We did not time Plonky3.

In ns an element, on vectors of 8,192, as the median of 201 timings. The last two columns are the same processor with
versions of our loops removed, so the hash and the cipher keep theirs.

| | First version | Now | Now, AVX2 | Now, scalar |
| --- | --- | --- | --- | --- |
| inner product | 0.48 | 0.45 | 0.68 (scalar) | 0.72 |
| inner products of 20 | 0.95 | 0.94 | 0.95 | 0.94 |
| product, element by element | 0.88 | 0.88 | 1.54 | 1.54 |
| weighted sum of 9 vectors, a term | 0.50 | 0.41 | 0.81 | 1.12 |
| PRG | 2.50 | 1.48 | 1.55 | 2.24 |
| reading and checking a vector | 0.52 | 0.29 | 0.39 | 1.09 |
| a dealing to 13 | 88 | 48 | 70 | 91 |
| an inverse square root | about 1,200 | 99 | 149 | 147 |

## What we changed

- **Halving in place.** It was a general weighted sum of four vectors into fresh memory, though one of its two weights is
  one. Its own loop has half the products and allocates nothing.
- **Weighted sums in registers,** with several sums from one reading of the inputs, written straight to where they belong:
  a parcel, or the end of a proof's vector. Before, each zeroed its scratch and its result, and was then copied.
- **Folds** append to the proof's vectors, with the room reserved, and multiply over the extension with SIMD.
- **Square roots in batches.** Tonelli and Shanks find a logarithm a bit at a time, with branches and hundreds of squarings.
  Tables find it a byte at a time, in 74 products that are alike for every element.
- **`aes` 0.9,** which has VAES, and no second pass to reduce words. The stream is the same. Drawing a single element went
  from 11 to 36 ns; nothing on a job's path draws many that way.

| Side by side: ns summed over 13 members, median of 5 | Before | After |
| --- | --- | --- |
| a proved product | 3,022 | 2,419 |
| cross-products of 8 columns, a row of a million | 1,525 | 939 |
| handing over one element | 1,307 | 1,109 |
| a sum of 8 products in a row | 9,496 | 6,171 |
| 8 sums over logbooks of 20, a row | 2,466 | 1,913 |
| a random bit | 22,641 | 5,804 |
| opening one element | 1,427 | 1,460 |

Two more such comparisons agreed on the cross-products, the sums and the random bit. The handover's gain did not repeat
(1,289 to 1,411, and 1,249 to 1,218), and the product was faster in five pairs of six. A whole median by city over 100,000
trips in the simulator, set-up included, went from 12.7 and 13.9 CPU-seconds to 11.4 and 11.1.

## What we tried and left

| Option | Measured | Why not |
| --- | --- | --- |
| an allocator that never returns memory (glibc's tunables) | 18% off the two lines with the longest proofs, nothing off the rest | an idle node must stay under 40 MB |
| huge pages for the heap | from 9% faster to 13% slower | within the noise |
| keeping public keys decompressed | 49 to 44 µs a signature check | 2% of a median, for a cache or a larger key type |
| `ed25519-dalek` 3; aws-lc | 49 µs; 40 µs | 5% at most, and we would have to add the strict rules to aws-lc's check ourselves |
| checking signatures in batches | not tried | a batch can accept what the single check refuses, and evidence must convince everybody |
| solo proofs from 2^14, 2^15 or 2^16 elements, not 2^13 | that median took 11.1 to 11.4 s at 2^13, and 10.6 to 12.0 at the others | no gain in CPU; but see below |
| fixed blocks in the halving loop, to be rid of 64-bit SIMD multiplies | 3.8 against 4.0 ns | no gain |
| AVX-512 IFMA | not tried | by count, 7 multiplies a term in place of 6, and it needs `unsafe` |
| MPyC in batches of 1,024, 4,096 or 16,384 products | 158, 146 and 141 µs | the benchmark uses the last; one batch of 131,072 was no different |

We guessed that short inner products and the solo proofs' 2t+1 halvings would matter to a median. Evaluating all its products
is 2% of its profile, and all halving 6%.

## What is left

In that median, signatures are now 26% of the CPU, and page faults and copies while folding 18%. Both follow from the size
of a chunk: every step costs each member 2t+1 signature checks, and a proof holds 32 bytes for each row of each term. The
simulator keeps 13 members in one heap, so it may overstate the page faults.

Each doubling of the solo threshold saves a long proof one hop, at no cost in CPU that we could see up to 2^16. That should
pay on real links, and has not been measured on any.

## A median's CPU, the second time

A profile of a million trips on 60 nodes (126 CPU-seconds on a Xeon) had no peak, but nearly two fifths of it went by way of the
512 city columns: 4 kB a logbook, which all 13 members read, decrypt, sum and fold in each of four rounds.

| Change | Seen |
| --- | --- |
| combine 16 vectors at a time, not 512, so that the processor fetches ahead; add where the weights are ±1 | that kernel 19.4 s to 6.7, and 3.5 for the additions; kings came in between, and account for about 2 |
| keep a chunk's files open; pieces of 512 rows in wide tables; small sections at one go | not separated from the noise of a shared machine |
| 52-bit multiply-and-add | 0.51 to 0.21 ns a product, in a loop of its own, with four columns abreast |
| the same sum in 22-bit limbs, for AVX2 | 0.62 to 0.52 ns |
| another library's Ed25519 | 50 to 40 µs a check. Not taken: 2% of a job, and it accepts other edge cases |
| huge pages for the heap, by glibc's tunable | the page faults did not fall; not pursued |

We expected nothing of the 52-bit instructions, having counted one port for them, and nearly did not try. Then the benchmark machine
turned out to have no AVX-512 at all, and there the scalar inner product was the largest entry, at 15%.

Not built, with what each might save of a plain median (estimates): keeping decrypted headers between rounds, 8%, for 160 MB a job at
full size; two counts to an element, 6%, for a second mask at the home; checking signatures only when something goes wrong, 7%, but a
liar could then split the views and leave no evidence. Caching counts by filter and prefix would make a repeated question nearly free,
and does nothing for a new one.
