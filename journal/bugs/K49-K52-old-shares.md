# K49, K52. Old shares outlast their tenure

**Status:** K49 is fixed. K52 is fixed for memory, and no fix is possible for disks

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it shows.** A member that has not heard of its Release works on for a minute, and dealt products to whoever had a fellow's seat by then (K49). Frames, parcels and other copies of shares were freed
without being wiped, and a node that vanishes never erases (K52).

**Cause.** Only the key that names a node, which outlives its tenure, guarded what members sent each other.

**Fix.** Every parcel travels in a pouch, which only the epoch key opens, and a released seat has erased that. `ledgerline` has an allocator that wipes all that is freed.

Notes were still signed with the key that names the node, so the taken seat could lie, as one liar too many. Notes and waybills are now signed with the epoch key, and the naming key only vouches for that.
A rescue must still hear a sender that has lost its epoch key. So there a sender keeps to its first key, no fingerprints are compared if that is not its epoch key, and the log takes no load from a released committee.

A load that is put together from [several heirs](C1-C2-C3-K1-decree-drops-trips.md) at first named only the last, so the log took it though an earlier one had been released. It now names them all
(`the_log_takes_no_load_that_is_put_together_…` in `rules/heirs.rs`, which was expected to fail). On processes, lying leaders who named only the last heir got no signatures.

**What cannot be fixed.** Every node may lose power at once, and must come back unattended with its shares (P2). So all that it takes to read them is on the disks, and the key can lie nowhere else.
A disk that has left runs no code, and t+1 such disks are the same bytes that a rescue must be able to read.

**Tests.** `erasure::so_does_every_parcel_of_a_product`, and `wiping::tests`. For notes, the other `whoever_takes_…` tests there, `senders_without_their_epoch_keys_…`,
`a_sender_without_its_epoch_key_…` in `attacks/rescues.rs`, `a_made_up_epoch_key_convicts_nobody`, and `the_log_takes_no_load_…` in `rules/handoffs.rs`. Each fails with its rule taken out.
The test of a second signature on one note now tries that of the epoch key, and the warrant. `open_bugs` in `store/src/tests/folders.rs` shows what is left of K52.

**Cost.** One public-key encryption for each parcel of a job or a batch, and a pass over all memory that is freed. A vector that grows is always copied.
A note is 96 bytes longer and takes three times as long to sign, and the simulated trials take a quarter more processor time. Notes, waybills and loads have new forms. An errand that is under way at its senders' Release
is made again, and a committee whose quorum includes a member without its key is rescued.

**Second reader.** Found that a taken seat, as a sender without its key, could learn its true shares' fingerprint from a comparison. At first any errand took such senders, and compared them.
Another read that mend. Each sender's key is in the view, so all who go on agree on whether to compare, and a taken seat cannot pass for one with its key. The seal's test opens only zero or not. A liar can sign without its key
on purpose, and so is not named for wrong shares in a rescue. The seal gets past it, and the protocol now says so.

**Planted.** The first test fails if a product's parcels need no pouch, and the second if nothing is wiped. `the_program_wipes_what_it_frees` in `cli/src/main.rs` reads freed memory back through `/proc`, and fails with the usual allocator.

**A second reader of the proof** tried to keep the store's key with other nodes, who would erase it at the Release and hand it back after a power cut. That does make vanished disks useless, so the key *can* lie elsewhere. But the data would then
be lost with those nodes, though t+1 honest holders had kept their disks, and P2 promises it with no other condition. With that premise the proof stands: whatever t+1 disks are enough for a rescue is enough for a thief.
