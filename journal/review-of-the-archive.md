# A hostile review of the archive

## The problem

`crates/archive` holds [the cipher](archive-cipher.md) and [the fragments](archive-fragments.md). No node uses it yet, and its formats freeze when one does. So we tried to break it first.

**This was a short review by reading. Nothing was run, and nothing is mended yet.** The figures are calculated, for t = 7. We took Poseidon, the Reed–Solomon library and the committee's proofs on trust,
so the cipher still needs its outside review. We found no way for t liars to open a row or a key, or to repeat a keystream. Flaws 4, 5, 7 and 9 touch the formats, and must be settled before those freeze.

## Flaws in the library, worst first

Files are in `crates/archive/src`.

### 1. Liars can lift the cap on their own slots

`cap` in `slots.rs` gives up its 36 slots a group whenever the *stated* rooms would leave one slot empty. Take 40 groups, of which eleven honest ones are short of disk and stand aside. Committees are safe, and 29 groups fill the slots.
One lying group now states no room, and the cap becomes 64. Six others with many nodes take the vacancies and the hourly moves, up to 384 slots. A third can destroy the archive.
Or let honest nodes have room for only 600 slots: the cap rises until liars have the other 424. They claim everything, so repair begins with 283 honest fragments, and a storm takes 35.

An empty slot is better than a liar's, since a census counts it as missing. **Fix:** work the cap out from the seatable groups, whatever their room, and leave the rest empty. Raise `due_at` by whatever the t largest groups have over 256.

### 2. Slow owners set the pace of repair and of reads

`put` and `held` in `access/mod.rs` return only when every owner has ended. They go 64 at a time in the order of public keys, which liars can choose, and ignore `is_suspect`. A liar denies every object, and answers each call just before the transport would give up.
With 252 such owners a repair's `put` takes four timeouts, and its census four more. On a roster of 40, one liar's 25 slots are sent in turn, which is 25 timeouts. The simulation that left a margin of 36 fragments lets a repair take no time.

In `access/gather.rs` a late, empty reply marks nobody, and no more are asked until a call ends. A quarter of 272 owners is far over the 16 spare, so reads wait for about two timeouts, for ever.

**Fix:** give each operation a deadline, and return what has been done by then. Send in a seeded order, suspects last. Ask further owners after a short wait, and let lateness make a suspect. Then give the simulation slow liars.

### 3. The store deletes sound fragments of another format

`Header::decode` gives `None` both for damage and for a format that is not `FORMAT`, and `check` in `store.rs` deletes whatever does not decode. A release that raises the constant would scrub away every older fragment, on all nodes alike.
One that is rolled back would delete the newer ones. Anybody's `Request::Header` does it too. `WholeCopy::read` calls such an object damaged, and `Object::rebuild` always builds in today's format.

**Fix:** hash the header's bytes against the name before parsing them. If they match and the format is unknown, keep the file and report it as unavailable. Rebuild in the header's own format.

### 4. An erasure does not reach the tags

`Listing::tags` is under the driver's own lasting key, and under none that can be dropped. It has each trip's platform, start and length. Encrypted tags [are public already](../docs/design/saving.md#tags), but an object puts them
in every whole copy for ever, even for an upload that was withdrawn *before* it was archived. Whoever later gets the driver's key reads when that driver worked.

**Fix:** have `Object::new` refuse tags where `rows` is `None`, since devices skip withdrawn tags anyway. For the rest, either encrypt the tags under the droppable key too, which makes a recall a committee's work, or tell drivers before they save.

### 5. The running hash ties a driver's account to ciphertext

`Account::add` in `directory/mod.rs` hashes the whole listing, with its key's number, nonce and ciphertext. An object that fails its check at retirement is replaced under fresh nonces, which changes the hash of each of its drivers from there on.
A chain cannot be edited, so mending it means reading their other objects again. A recall must also carry ciphertext that no device can use.

**Fix:** hash only the upload, record, position, and the tags with their nonce. Giving up an object still needs that reading, and no function does it yet. The directory has no format number either: give its root one.

### 6. Encrypting under an erased key succeeds

`Keys::absorb` in `cipher/mod.rs` takes zeros, which is what an erased key is. The key check then passes at every restore, and the rows rest on the object's key alone, which is never dropped. With both keys zero they are public.
One slip between a withdrawal and a draft cannot be recalled, so this should not be left to callers.

**Fix:** in the attempt that opens ciphertext, first zero-test one element of each key, and refuse. A fresh key fails that once in 2^64.

### 7. Each liar can make one small read cost the whole object

One wrong shard sends `stripes` in `access/mod.rs` for 256 whole fragments: 16 MB for 147 kB. That exposes only those who lied *in that read*. So 252 liars take turns, at each reader, and then rejoin under new keys.
A recall reads one stripe of many objects, and can be made a hundred times dearer.

**Fix:** suspect the liar's whole group. Or make a fragment's leaf the root of a small tree over its shards, and ask for those paths only after a failure. That is about 220 bytes a shard, and changes the format.

### 8. `hand_on` lets a node delete the only copy

It returns true when the slot's owner is the sender itself, as after a slot has gone and come back. Two nodes with different dealings can also each acknowledge the other's copy, and both delete.

**Fix:** pass it the sender's key and refuse that owner. Delete only if the slot is still another's in the log as it stands after the reply.

### 9. Smaller ones

| Where | Scenario | Fix |
| --- | --- | --- |
| `object.rs` | A ciphertext or tags of a length that does not fit `runs` are accepted, and so is one sequence number at two positions. A restore that takes its lengths from `runs` then panics | refuse them in `new` |
| `listing.rs` | The frozen bytes include the ledger's `Upload` and `Position`, which later rules may change. Only the fixture would notice | give the archive types of its own |
| `directory/mod.rs` | `Directory::add` takes an object twice or out of order, which doubles `rows` or sets `next_sequence` back | refuse batches that do not follow the last |
| `directory/mod.rs` | `sample_hash` is public, so drivers can grind keys into one page, which has no limit | limit a proof's bytes where it is received, and allow for such pages |
| `repair.rs` | Liars' claims lift a lost object over 256. It is then the most urgent for ever, and each try reads most of it | back off after `TooFew` |
| `wire.rs` | Fragments are public, and each replayed `Put` costs a write and two syncs | acknowledge a sound one that is held, without writing |
| `store.rs` | One slot's unreadable folder fails `open` for all | report it, and open the others |

## Duties of callers

- **Name everything in the task:** the keys' result, the pairs' order, the uploads, and the object. `Keyed` lies lane by lane, so two cannot be joined end to end.
- **Each member reads ciphertext itself,** by a name from the catalogue. The key check covers no element of it, so ciphertext on a coordinator's word lets that add anything to a proved row.
- **Erase `Keyed` with the keys.** The permutation can be inverted, so it *is* both keys. Shares of a keystream are as secret as the rows.
- Encrypt only through `add_keystream`, and never give `keystream` a nonce for that purpose. Draw a fresh key for each object, and a new one for a driver after a withdrawal.
- Sign only for an object that one has built. Readers notice a non-codeword only by chance, unless they `fetch`.
- Leave out withdrawn uploads before restoring: one erased key refuses the whole call.
- Never let a researcher choose a sample's range freely. A narrow one is a single driver.
- Take a directory's root from a current state. An old root proves a driver's absence just as well.
- Limit callers of `answer`. A `Held` of 67 kB asks for eight million look-ups and a reply of 1 MiB, and a `Header` reads and hashes a whole fragment.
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
