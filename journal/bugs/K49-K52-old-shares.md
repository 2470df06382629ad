# K49, K52. Old shares outlast their tenure

**Status:** K49 is partly fixed. K52 is fixed for memory, and no fix is possible for disks

**How it shows.** A member that has not heard of its Release works on for a minute, and dealt products to whoever had a fellow's seat by then (K49). Frames, parcels and other copies of shares were freed
without being wiped, and a node that vanishes never erases (K52).

**Fix.** Every parcel travels in a pouch, which only the epoch key opens, and a released seat has erased that. `ledgerline` has an allocator that wipes all that is freed.

**What is left of K49.** Notes are signed with the key that names the node, so the taken seat can still lie, and with t others could make a wrong product pass and learn from what is opened.
Notes would have to be signed with the epoch key, which changes all evidence. That has not been tried.

**What cannot be fixed.** Every node may lose power at once, and must come back unattended with its shares (P2). So all that it takes to read them is on the disks, and the key can lie nowhere else.
A disk that has left runs no code, and t+1 such disks are the same bytes that a rescue must be able to read.

**Tests.** `erasure::so_does_every_parcel_of_a_product`, and `wiping::tests`. `erasure::open_bugs` shows what is left of K49, and `open_bugs` in `store/src/tests/folders.rs` of K52.

**Cost.** One public-key encryption for each parcel of a job or a batch, and a pass over all memory that is freed. A vector that grows is always copied.

**Planted.** The first test fails if a product's parcels need no pouch, and the second if nothing is wiped. No test shows that the program has that allocator.
