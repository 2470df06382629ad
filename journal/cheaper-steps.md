# Fewer steps, and cheaper ones

At 22 seats a step cost about 0.25 CPU-seconds over all members, however small it was, and a hop on home links 30 ms. A median at full size had 734 steps. Pouches were 23% of a small median's CPU.

Bytes and steps below are from the simulator at 22 seats, and repeat exactly. Its times were taken on a machine that was overloaded twice over, so they are rough.

| Change | Gain by itself |
| --- | --- |
| One wrapped session key for many pouches | no curve arithmetic in a pouch, which had cost 375 µs. The prototype took 18% off a median's CPU |
| Pads are dealt with the sums, and accounts ride with the proof | a proof after kings is 3 steps for 5: 630 messages and 526 kB fewer |
| Signatures are checked by AWS-LC, and an epoch key is expanded once | 13 small steps took 416 to 459 ms, for 568 to 624 |
| Kings from 384 products, for 4,096 | ten layers of 2,048 products: 17.7 MB for 40.1 |
| Long vectors are opened through kings | 20,000 values: 11.1 MB for 74.2; 4,096: 4.3 for 15.4; 1,024: 3.0 for 4.1. Always five more steps |
| The home hurries | no second step under 3,072 products, no stating under 8,192 values, and no shared round of folding under 2^18 terms |
| Short runs are summed by running totals | runs of 1 to 3 rows: 1.5 to 2.6 times as fast; of 4 to 63: 1.2 to 1.9; none from 128 |

With all of these, nine seconds of a median of 500,000 trips on 22 real nodes, with crew-only chunks, spent their CPU so: field arithmetic 20%, allocating, copying and wiping 18, the kernel 16, the council's pairings 10, curve arithmetic 9,
AES and BLAKE3 7, Tokio and TLS 6, and all else 15. Curve arithmetic had been 18%, and the kernel 28. Copies are next: a parcel is copied twice on its way out and three times on its way in, and each copy is wiped. Link-time optimisation was not tried again.

## Session keys

Each pouch carries its wrapped key, which is 56 bytes more than HPKE's own. A handshake would save those, but then a pouch would depend on another's arrival and on what a restarted receiver remembers.
The prototype drew a salt and set up a cipher for each pouch, and never let a key expire. A counter does for the nonce, since the key dies with the process. A ratchet would keep even the last 30 s from whoever takes the sender,
but that has the sender's shares anyway, and pouches that overtake each other would need a window of old keys.

## The proof's steps

The plan was to save one step, by sending the accounts with the next. The step before them dealt each member's fold K_d, and its pads. But K_d is what its accounts add up to, so it need not be dealt at all, and pads can go with the sums.

**The first version of that was unsound.** It kept one sum of pads for each member, those sent less those got, and *defined* K_d as what makes d's balance zero. That would have done away with balances. But K_d then depends on
others' accounts, which are stated in the same step as d's proof, and so after its challenges can be known. Each of several liars can then make a list of false proofs, each of which passes for a random false claim, and an accomplice fits its accounts to them.
They need only errors that add up to one given element of E. Four lists do that in about 2^43 hashes, by Wagner's algorithm. So pads sent and pads got are dealt apart, K_d depends on d's own note alone, and that note is hashed into
its challenges. A test holds that.

Old evidence is still judged as it was. The log takes the new form, whose note goes on after the accounts, only under the second rules.

Steps that stay:

- **The endorsement between proof and check.** Without it a two-faced dealer has one blind opened at two points. With the liars' t shares, one honest share of each is enough.
- **The check before the values.** Opening a masked value beside the check would be harmless, and save a step an opening. But "nothing is opened before its proof" is the rule that every audit rests on.
- **The last product before the proof.** To merge them each dealer would need a fold of its own, which is 15 times the work.

## Where kings pay

| Ten layers of so many products | 128 | 256 | 384 | 512 | 2,048 |
| --- | --- | --- | --- | --- | --- |
| dealt, MB | 7.8 | 9.9 | 12.1 | 14.3 | 40.1 |
| through kings, MB | 11.4 | 11.9 | 12.3 | 12.7 | 17.7 |

The guess was 256. A step's notes are 440 kB, not the 233 that it assumed, since each has a commitment of 844 bytes. By calculation the point is about the same from 7 seats to 31, so it is one constant.
A hop is worth 190 kB of a home link, and a step's notes are 29 kB of it. That is the factor of eight by which the home hurries. A transfer keeps 4,096, where dealing takes a sender's link 78 ms and kings take two more hops.

## Signatures

With pouches cheap, checking notes' signatures was over half of a small step's work in the protocol. Checking in batches would halve that too, but a batch accepts some signatures that the strict rule does not, so a liar's note could count
and be no evidence. A table for each key would be faster still, but is curve arithmetic of our own. AWS-LC is already in the program, and differs from the strict rule only on points of small order or with other spellings. Those, and whatever it rejects, still go to ed25519-dalek.

## A false lead

The first profile, of a test build, had inner products at a tenth of all CPU. At that level of optimisation the compiler built each register through the stack. The release build never did, so the fix speeds up only tests.
