# The key table, and how rows become ciphertext

## The problem

[The cipher](archive-cipher.md) and [the fragments](archive-fragments.md) were a library. A committee with t liars, whose members restart and are handed over 32 times a day, had to turn 262,144 packed rows into one object, about twice a day.
That takes some forty attempts and many minutes. All of them must use the same fresh keys, 2t+1 members must arrive at the same ciphertext, and one slip publishes something that cannot be recalled. The state must not grow with the objects,
and a withdrawal must still destroy something.

## Agreeing on the keys

An attempt can succeed under several coordinators, and each result has other random keys. Only the log is agreed.

| Option | Why not, or why |
| --- | --- |
| The first plan: one attempt makes the keys, and each later task names its result | Members must first agree on which result. A liar gives one to t+1 honest members and another to the rest, and makes a new one whenever they settle. Nothing is mixed, but no object is ever finished |
| One leader for the whole object, as in a repair | Each liar can waste an object's time, and leaders need turns, timeouts and new calls |
| Keys of its own for each part | Forty object keys for one, and a long upload spans parts |
| Spare keys, made with the last table | A captured committee could read later objects |
| One table, logged before the ciphertext, with the object's name only in the state | After a decree, heirs would have a table that does not name its last object |
| **Two generations for each object.** The first adds the keys, and the second the name | chosen |

The log then agrees on the keys, and they are on disk and topped up before any row is encrypted. Both generations are made by the code that makes every derived batch, so turns, patience, staging and signing were not written again.
Each signs an ordinary derivation, whose transcript commits to the table. The price is a second sealing, which is one product a key. The tables that withdrawals can change are also the quick ones: the long step reads its keys from a directory that the log has.

## Nonces

The library hashed each nonce from its attempt's name. We gave that up, for two reasons. An upload may have 131,072 rows, which is 600 MB in one attempt, and it has one nonce. And each attempt had its own ciphertext, so a liar who had
parts done twice could keep signers from having a whole object in common.

**A nonce is now the hash of the network, era, partition, tenure and upload.** Every attempt at a part opens the same ciphertext, any result will do, and a member that missed one asks for it again. That is safe while one nonce and one pair of keys never
meet other rows. Rows change only by an erasure, and three things each stop that by themselves: an erasure begins with a new tenure; a draw drops the object's key; and an erased upload is not encrypted. A decree changes the era, and drops the key too.
A replaced object has a new key.

So the crew-only way to encrypt went too, though it made 1,399 rows a second to 936. Archiving needs 18.

## What an object has

The plan left out uploads whose withdrawal was in effect but not yet erased, and had retirement wait for their erasure. That set changes at any moment, so members would disagree on an object halfway through it. And a batch restored from such
an object would have zeros where an older version still needs trips. **An object now has exactly the rows that its committee holds.** The cost is that a withdrawal which takes effect in the hours before its upload is archived leaves
ciphertext, under a key that the next erasure drops. One that still waits for others, for up to a month, did so in the plan too.

## The directory

- **It is the table's metadata in the store,** so it is staged, scrubbed and lost with the shares. A file beside them would have needed all that again.
- **Pages are cut by count, and carry their bounds.** They were ranges of a public hash, into one of which drivers could grind their keys without limit. Now a proof has sixteen accounts at most.
- **The catalogue is an accumulator that the log extends.** In the state it would be 11 MB after ten years, over 32 partitions. We first gave each object a leaf among the pages, but nobody needed a proof of one object, and a reader needs them all.
- **The running hash covers no ciphertext,** so an object can be made again. An upload that has been erased since then keeps its tags, beside zeros.
- A sender first read the whole directory to see which keys stay, for each part of a handoff. At 300,000 drivers that is about 120 MB each time (calculated). It now reads a megabyte at a time.

## Which table the retired rows stand on

The plan had them stand on the last confirmed table, and kept the one before on disk as a fallback. We keep a *settled* table, the last that a Release has read back, and hand on both while they differ: one handoff for each object.
A later table is then an ordinary derived batch, whose loss costs only work, and the log forgets it by itself.

So a confirmation need not wait five minutes for fellows to be topped up, as a pack's does. We had copied that wait. With one liar and epochs under five minutes, every draft would have been dropped before it ended.

A split costs nothing: keys keep their numbers, both halves keep the whole table, and the other half's keys are erased like withdrawn ones. The zeros stay, at 40 bytes a key.

## Sizes

With `--indexed-rows 5000` and row groups of 32,768, nothing would have been archived before 262,144 rows. So row groups are an eighth of a small window, and objects a quarter. A window of zero would then make an object of each 64 rows, so the least
row group grows with its number: a million rows make about 350. Each draw that drops a draft halves the next object, three times at most, or a network with short epochs might never finish one.

A charter's hash names its network, so older charters keep their bytes. One with options sets the top bit of its committee's size, and appends them.

## Speed

`ledgerline-lab world --scenario encrypting --trips 6400` runs 22 whole nodes on simulated links of 50 Mbit/s and 60 ms. They make one object of at least 4,800 rows, and by its bytes nearly all 6,396. These are single runs, in virtual time.

| | Packing and the keyed table | Encrypting and the draft | Fragments and the confirmation |
| --- | --- | --- | --- |
| alone | 52.0 s, 2,019 MB | 22.0 s, 680 MB | 1.2 s |
| with a filtered median asked at each stage, which took 4 to 7 s | 52.4 s | 22.0 s | 1.2 s |
| with a seat vacant | 54.3 s | 21.9 s | 1.2 s |

That is 64 rows a second or more, and eleven times a partition's intake, with one attempt at a time and links a quarter full. We had expected the cipher to be the dear part. Packing takes three times its bytes, since it unpacks every row again to compare.
Several attempts at once would fill the links, but would take jobs' memory and gain nothing that is needed. A whole object should take 15 to 20 minutes to encrypt, which a handoff must not interrupt (calculated; none has been run).

## What the tests showed

`ledgerline-lab world --scenario keys` strikes with five kinds of fault at five stages. It then puts together every sharing of every table on the honest disks, tries every pair of those keys on every object that has fragments, confirmed or not,
and compares the trips with the receipts. Each defence was then taken out in turn:

| Without | What failed |
| --- | --- |
| a draw dropping the draft | the log's test |
| a new key after a withdrawal | the disks had 43 trips for 36 with the corrected file in the same object, and 73 for 66 with it in the next |
| that, and zeros only for a wholly erased key | the disks had none of 36 |
| the wait, or the window | rows were encrypted too soon |
| zeros for erased keys, or for the other half's | 73 trips for 66, and 154 for 119 |
| the key check, or the test for a zero key | the cipher's tests |
| the log's checks that a draft has the keyed table's keys, and the object that was signed for | the log's test |
| members making up for one who sends no fragments | the object was never confirmed, in three seeds of four. The first that we tried passed, probably since the silent member's own slots were just those that it was to send |
| syncing the object before signing | after a power cut it had to be made again |
| going back to the settled table | the log's test |

Sweeps with thirteen kinds of liar found one fault. Pages of the summary came before packs. A liar who added five seconds to each page made one generation follow another for ten minutes, and nothing was packed or archived meanwhile. Packs now come first.

Reading found another: a salvage took any sharing with a table's pages for that table. One that is made again after a decree has the same pages and other keys, so the catalogue is now compared too.

## Why it is off by default

It destroys the original shares, and its cipher has had no outside review. `ARCHIVES_BY_DEFAULT` in `crates/cli/src/blueprint.rs` turns it on for every new network whose layout allows.

## Not solved

- A withdrawal that reaches the log later than `--archive-after`, and ends inside a key's range, erases no key. Nor does the driver's next, since the directory has only the ends of the range, and cannot tell that no upload lies between the two.
- Any withdrawal of older uploads begins the keyed table again. That takes seconds, so enrolled attackers would need thousands of withdrawals a day to stall it.
- Uploads without trips count towards no row group. About 700,000 of them in one object would make it too long, and archiving would stop there.
- A member has a whole directory in memory while it makes the next: about 180 MB at 300,000 drivers (calculated). Nothing of that size has been run.
