# N1. A lost pack's trips had to be given up, though their sources were still on disk

**Status:** partly fixed

**Found by.** The design of packs, which left it out.

**How it showed.** When every member lost a pack just after its sources were retired, the log took those batches to be lost.

**Cause.** A pack was due only while its sources were not retired.

**Fix.** A retired pack that no committee can rescue is due again. Members offer the sources that their disks have, and the log takes the result as a re-sharing with 2t+1 holders. Liars cannot bring that about, since t+1 honest holders keep a pack from being due.

**Not chosen.** Taking the retirement back. A read that fails for now looks like a loss, and a member that was topped up has the pack alone, so that could drop the last copies.

**What is left.** Only the committee that sits makes packs. Between the next Seat and its Release, the old committee still has the sources, and nothing uses them. Nor do fewer than 2t+1 holders of them suffice.

**Test.** Seed 2 of the simulator's `lost-packs` used to give its trips up, and must now keep them. Seed 4 loses the packs after a Seat, and gives those up. `open_bugs` in the ledger's `derived/packs.rs` has the rest.

**Cost.** While a pack is lost and its sources are too, nothing else is derived in that partition.
