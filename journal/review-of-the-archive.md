# A hostile review of the archive

## The problem

`crates/archive` holds [the cipher](archive-cipher.md) and [the fragments](archive-fragments.md). Its formats freeze when a node first uses it. So we tried to break it before any did.

**This was a short review by reading, and nothing was run.** Its figures are calculated, for t = 7. We took Poseidon, the Reed–Solomon library and the committee's proofs on trust,
so the cipher still needs its outside review. We found no way for t liars to open a row or a key, or to repeat a keystream. Each flaw below is told as it was found, and then what was done.

## Flaws in the library, worst first

Files are in `crates/archive/src`.

### 1. Liars can lift the cap on their own slots

`cap` in `slots.rs` gives up its 36 slots a group whenever the *stated* rooms would leave one slot empty. Take 40 groups, of which eleven honest ones are short of disk and stand aside. Committees are safe, and 29 groups fill the slots.
One lying group now states no room, and the cap becomes 64. Six others with many nodes take the vacancies and the hourly moves, up to 384 slots. A third can destroy the archive.
Or let honest nodes have room for only 600 slots: the cap rises until liars have the other 424. They claim everything, so repair begins with 283 honest fragments, and a storm takes 35.

**Done.** An empty slot is better than a liar's, since a census counts it as missing. The review would have had the cap follow the seatable groups. But liars can lower that number too, by leaving: 29 groups become 28, and the cap rises for the other six.
So the cap now follows from nothing that a node can do: 256/t for each seat that a group may have on a committee, which depends only on the number of member groups. The search for a cap that fills the slots is gone.
Whoever can fill a committee has 768 slots or more, so an object can always be confirmed. With 29 to 31 groups the cap is 72 where it was 36, but such a group may have two seats as well.

The review also wanted `due_at` raised by whatever the t largest groups have over 256. We did not: with ten groups that is 460, so all repair would be eager, and t of those groups have the committee anyway.

### 2. Slow owners set the pace of repair and of reads

`put` and `held` in `access/mod.rs` return only when every owner has ended. They go 64 at a time in the order of public keys, which liars can choose, and ignore `is_suspect`. A liar denies every object, and answers each call just before the transport would give up.
With 252 such owners a repair's `put` takes four timeouts, and its census four more. On a roster of 40, one liar's 25 slots are sent in turn, which is 25 timeouts. The simulation that left a margin of 36 fragments lets a repair take no time.

In `access/gather.rs` a late, empty reply marks nobody, and no more are asked until a call ends. A quarter of 272 owners is far over the 16 spare, so reads wait for about two timeouts, for ever.

**Done,** but not by the deadline that the review proposed. A deadline cannot tell liars from a slow link of one's own. On such a link everything would be half sent when it passed, and nothing ever stored.
In its place a clock ticks whenever the calls under way should have ended on a fifth of the link, and each tick lets more begin (`access/flight.rs`). A read then replaces the late, and asks them last from then on. Sending and counting widen from 64 calls to 320, which has room for a quarter of the slots.
All go in a seeded order, suspects last. A census ends soon after 640 slots have answered. Only the end of a `put` still waits for a timeout, so four repairs overlap.

| With a quarter of the slots answering after 15 s, in virtual time | 800 nodes | 40 |
| --- | --- | --- |
| a census | 8 s | 2 |
| the first read, and later ones | 1, 0 | 1, 0 |
| a repair that sends to all the liars | 18 | 18 |

Those are for an object of one stripe. [The simulation of attack 11](archive-fragments.md#slow-liars) now has a case with such waits.

### 3. The store deletes sound fragments of another format

`Header::decode` gives `None` both for damage and for a format that is not `FORMAT`, and `check` in `store.rs` deletes whatever does not decode. A release that raises the constant would scrub away every older fragment, on all nodes alike.
One that is rolled back would delete the newer ones. Anybody's `Request::Header` does it too. `WholeCopy::read` calls such an object damaged, and `Object::rebuild` always builds in today's format.

**Done** as proposed. A header whose bytes have its name, and whose format is not among the known ones, makes its file unavailable: it is kept, in a store and in a whole copy. An object is rebuilt in its header's format.
That binds every later format to keep a fragment's three outer fields.

### 4. An erasure does not reach the tags

`Listing::tags` is under the driver's own lasting key, and under none that can be dropped. It has each trip's platform, start and length. Encrypted tags [are public already](../docs/design/saving.md#tags), but an object puts them
in every whole copy for ever, even for an upload that was withdrawn *before* it was archived. Whoever later gets the driver's key reads when that driver worked.

**Done:** `Object::new` refuses tags on an upload without ciphertext. The other tags stay as they are, and the driver's guide says that they outlast a withdrawal.
A member gives anybody who asks the encrypted tags of any upload, withdrawn or not, and anybody may keep them. So an object shows nothing new.
We did not put them under the droppable key. A recall would then be a committee's work, at about 35 kB for each tag, and the copies that were public in the window would still be out there.

### 5. The running hash ties a driver's account to ciphertext

`Account::add` in `directory/mod.rs` hashes the whole listing, with its key's number, nonce and ciphertext. An object that fails its check at retirement is replaced under fresh nonces, which changes the hash of each of its drivers from there on.
A chain cannot be edited, so mending it means reading their other objects again. A recall must also carry ciphertext that no device can use.

**Done:** it covers only the upload, record, position, and the tags with their nonce. Giving up one object would still need that reading. The directory's root now has a format number.

### 6. Encrypting under an erased key succeeds

`Keys::absorb` in `cipher/mod.rs` takes zeros, which is what an erased key is. The key check then passes at every restore, and the rows rest on the object's key alone, which is never dropped. With both keys zero they are public.
One slip between a withdrawal and a draft cannot be recalled, so this should not be left to callers.

**Done:** `encrypt` first zero-tests one element of each key, and refuses. A fresh key fails that once in 2^64.

### 7. Each liar can make one small read cost the whole object

One wrong shard sends `stripes` in `access/mod.rs` for 256 whole fragments: 16 MB for 147 kB. That exposes only those who lied *in that read*. So 252 liars take turns, at each reader, and then rejoin under new keys.
A recall reads one stripe of many objects, and can be made a hundred times dearer.

**Done,** by neither of the review's ways. Suspecting a group would let one rotten disk in each put everybody last. A tree over the shards would change the format, and cost each signer 131,072 short hashes an object.
But a fragment's hash is BLAKE3's, which *is* a tree, over chunks of 1 KiB. So after a failure the reader asks for the same shards with the subtrees beside them (`slice.rs`), and no stored byte has changed.
With one liar, a driver's part of an object of 4.7 MB cost 670 kB in all, where it cost the object. The request for a whole fragment is gone.

### 8. `hand_on` lets a node delete the only copy

It returns true when the slot's owner is the sender itself, as after a slot has gone and come back. Two nodes with different dealings can also each acknowledge the other's copy, and both delete.

**Done.** It refuses the sender itself. Looking at the log after the reply was not enough: the slot can come back between that look and the deletion, and the node then acknowledges a copy that it is about to delete.
So the store looks again under the slot's lock, which an acknowledgement needs too.

### 9. Smaller ones

| Where | Scenario | Done |
| --- | --- | --- |
| `object.rs` | A ciphertext or tags of a length that does not fit `runs` are accepted, and so is one sequence number at two positions. A restore that takes its lengths from `runs` then panics | `new` refuses them. The ciphertext must be a multiple of the rows, since a packed row's width is the schema's |
| `listing.rs` | The frozen bytes include the ledger's `Upload` and `Position`, which later rules may change. Only the fixture would notice | a listing writes those fields itself, and stops compiling if they change |
| `directory/mod.rs` | `Directory::add` takes an object twice or out of order, which doubles `rows` or sets `next_sequence` back | it refuses batches that do not follow the last |
| `directory/mod.rs` | `sample_hash` is public, so drivers can grind keys into one page, which has no limit | pages are cut by count, and carry their bounds |
| `repair.rs` | Liars' claims lift a lost object over 256. It is then the most urgent for ever, and each try reads most of it | it rests for up to 16 censuses. So does one whose count a repair has not raised, which a liar on a small roster could bring about for every object |
| `wire.rs` | Fragments are public, and each replayed `Put` costs a write and two syncs | a sound one that is held is acknowledged after a read |
| `store.rs` | One slot's unreadable folder fails `open` for all | it is reported, the others open, and it is tried again at its next use |

## Duties of callers

- **Name everything in the task:** the keys' result, the pairs' order, the uploads, and the object. `Keyed` lies lane by lane, so two cannot be joined end to end.
- **Each member reads ciphertext itself,** by a name from the catalogue. The key check covers no element of it, so ciphertext on a coordinator's word lets that add anything to a proved row.
- **Erase `Keyed` with the keys.** The permutation can be inverted, so it *is* both keys. Shares of a keystream are as secret as the rows.
- Never give `encrypt` one nonce and one pair of keys for other rows. The review saw nonces that were drawn from the attempt's name; they are [now fixed by the committee and the upload](key-table.md#nonces). Draw a fresh key for each object, and a new one for a driver after a withdrawal.
- Sign only for an object that one has built. Readers notice a non-codeword only by chance, unless they `fetch`.
- Leave out withdrawn uploads before restoring: one erased key refuses the whole call.
- Never let a researcher choose a sample's range freely. A narrow one is a single driver.
- Take a directory's root from a current state. An old root proves a driver's absence just as well.
- Limit callers of `answer`. A `Held` of 67 kB asked for eight million look-ups, and may now ask for 65,536. A `Header` reads and hashes a whole fragment. `fragments/src/callers.rs` shares out the threads and the link.
- `STORED` and a census are claims. Of 640 slots that confirm an object, 256 may be lying.

## What we tried that holds

| Attack | Why it fails |
| --- | --- |
| Repeat a keystream by a retry, a restart or an old disk | The transcript begins with the attempt's name, and a member joins only a plan with a ticket of its own, which it spends. Each call and each upload then draws afresh |
| Steer the nonce by speaking last | It has 256 bits, and a repeat needs the same keys and sequence number too |
| Confuse blocks, uploads or keys | Nonce, sequence number and counter have lanes of their own, inputs have fixed lengths, and the capacity is never opened. Block 0 covers no row |
| Spoil a product, and learn from what is opened | `open` proves all products and has the transcript signed first. The crew-only parts open no value, and their result fixes the nonce |
| Learn from a failed key check | Only a blinded zero test is opened |
| Pass a fragment off as another slot's or object's | The name fixes the header, and that the root and the length. A path's length and index are checked, and leaves and branches are hashed apart |
| Crash a decoder | Lengths are limited first, a header's offsets lie within its object, and shards of a wrong length never reach the code |
| Have a reader accept wrong bytes, or blame an honest owner | Stripes are hashed after either way of reading, and blame comes from encoding checked stripes |
| Cut the power in a `put` | The file, its folder and that folder's parent are synced before the reply. Opening removes drafts and syncs again |
| Prove a false absence | The root fixes the number of pages, and so the driver's page. The catalogue's index is never a driver's |
