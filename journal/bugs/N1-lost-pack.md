# N1. A lost pack's trips had to be given up, though their sources were still on disk

**Status:** fixed

**Found by.** The design of packs, which left it out.

**How it showed.** When every member lost a pack just after its sources were retired, the log took those batches to be lost.

**Cause.** A pack was due only while its sources were not retired.

**Fix.** A retired pack that no committee can rescue is due again. Members offer the sources that their disks have, and the log takes the result as a re-sharing with 2t+1 holders. Liars cannot bring that about, since t+1 honest holders keep a pack from being due.

**Not chosen.** Taking the retirement back. A read that fails for now looks like a loss, and a member that was topped up has the pack alone, so that could drop the last copies.

**Second fix.** At first only the sitting committee made packs. But a lost pack lets the next one sit at once, and that gets no sources. An outgoing committee now makes the pack too, and hands it over like any other.
A split did not copy retired sources to its halves, and so destroyed them without a Release. That was a lead from a test of keeping, and the simulator then lost the trips by it. They are now copied, which takes their room once more.
Two more ways were found by reading. Members made no lost pack once the groups had switched packing off. And they tried for ever at the first lost pack, even if their committee had never had its sources.

**Limit.** It takes 2t+1 holders of the sources, since packing multiplies.

**Test.** Seed 2 of the simulator's `lost-packs` used to give its trips up, and must now keep them. Seed 6 loses the packs at a Seat, and seed 5 at the first Seat after a split.
Seed 4 was thought to strike before the Release, but its log shows that it comes a tenth of a second after, so it still gives them up. The ledger's rules are in `derived/packs.rs`.

**Cost.** While a pack is lost, and its committee has had the sources and lost those too, nothing else is derived in that partition.
