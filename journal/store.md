# The store

## The problem

A member signs for a batch before the log has taken it, so the batch must be durable under its name while rivals exist.
Batches may have 20 rows, yet a job wants a million rows of one column in a few large reads. Batches arrive late (holes),
are replaced (topping up) and rot, all while jobs read. At Release the shares must become unusable.

## No database

The design suggests redb or fjall for metadata. The store needs neither. A segment says what it holds, its name carries a
range of sequence numbers and a generation, and of two segments that hold one sequence number the newer counts. Staging,
committing, replacing, repairing and merging are then one rename each.

A database beside the files would be a second truth to reconcile after a crash, and one place whose rot loses everything.
I did not build or measure that version. Memory has one small entry for each file, and a full file is 32 to 256 MB. A
snapshot holds an entry for each batch that it names.

## One primitive for secrecy and checksums

Over a 64 kB block in cache, encrypting; the best of five, on a shared Xeon with VAES:

| | GB/s |
| --- | --- |
| ChaCha20-Poly1305 (aws-lc) | 1.9 |
| AES-256-CTR (RustCrypto) and keyed BLAKE3 | 3.1 |
| AES-256-GCM (ring) | 7.9 |
| **AES-256-GCM (aws-lc)** | 12.7 |

Each segment has its own key, derived from the store's key and a random salt, and a block's nonce is its offset. So a block
that has moved fails like one that has rotted. One bad block names every batch with rows in it.

## Merging

The design has members merge in an order derived from the log. They need not: rows are addressed by batch, so which file
holds them is each member's own affair. That lets a member merge by size (eight or more segments of one tier, below
512 kB, 4 MB or 32 MB) and go round a hole or a rotten file. A replaced batch stays in its file until half of that is dead.

Two traps, each with a test. A merge must take its generation before it reads, or it undoes a replacement made meanwhile.
And it must not move a batch that an unreadable newer file may shadow, or a passing read error becomes a loss.

## Figures

`cargo run --release --example store_speed`: a million rows of 128 columns, one thread, ext4 on a virtual disk, machine
shared. Reads come from the page cache. This disk syncs far faster than a volunteer's will: a batch costs three syncs.

| batches | files | stage | commit | merging, a batch | find all rows | read a column |
| --- | --- | --- | --- | --- | --- | --- |
| 10,000 of 100 rows | 25 | 0.6 to 0.8 ms | 0.2 ms | 1.0 to 1.2 ms | 8 to 11 ms | 2.6 ms, 3.1 GB/s |
| 33 of 30,000 rows | 5 | 25 to 26 ms | 0.2 to 0.3 ms | 38 ms | 0.1 ms | 2.2 to 2.6 ms, 3.0 to 3.6 GB/s |

The first version read at 1.8 to 2.3 GB/s. I had expected the cipher to be the cost; it was the passes over the output
(zero it, copy into it, reduce it). Now each block is appended once, with AVX2 where there is any.

## How it is tested

The store sees its folder through a small trait. Tests put a model in its place, and at every disk operation of a scripted
life they kill the process, fill the disk, or cut the power, which keeps any subset of the unsynced renames and deletions.
Other tests flip every byte of a merged segment and cut it at every length.

Ten defences were removed in turn, and each removal failed a test: the syncs of a new segment and of the key; the folder's
syncs at opening, staging, committing and retiring; the two traps above; overwriting the key; the offset in the nonce.

## Limits

- Power cuts and full disks have been modelled, not yet inflicted on a real disk.
- The key lies beside the data. It is there for erasure, and does not protect a stolen disk. Overwriting it does not reach
  copies kept by a copy-on-write file system, by flash memory or in a backup.
- A merge needs up to 256 MB free. On a nearly full disk it can make a batch that is being staged fail too.
- Nothing marks a missing file or an old disk. They look like holes, which only the log can reveal.
