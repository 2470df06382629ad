# C18. A decree with all its pledges can drop a top-up that a holder has acted on

**Status:** open

**How it showed.** Three of four members held a trip, and one of those lost its shares. The other two signed for its top-up, and one of them stopped before the block came.
The council was then lost, while the holder who had the block was down. The other three pledged, one of them from an old disk, which a liar could as well have feigned.
Afterwards one holder had the old sharing, and the other only the new. Questions were refused, and the trip could only be given up as lost. Two honest holders had kept their disks throughout.

**Cause.** A member replaces a sharing as soon as it reads the `Reshared` record. But a block is safe from decrees only once 2t+1 members have it. So up to t honest
members can act on one that is dropped, and a batch with only t+1 honest holders cannot spare one. What is left of [C2](C1-C2-C3-K1-decree-drops-trips.md) has the same cause.
By reading, so has erasing the store of the whole after a split.

**Fix.** None has been tried. Waiting for 2t+1 members before reading the record would stop a rescue by t+1 survivors who restart. Instead the store should keep the replaced sharing
until 2t+1 members say that they have the block, and take it back if a decree drops that. A split's estate should wait likewise.

**Test.** `decrees::open_bugs::a_top_up_that_a_fully_pledged_decree_drops_costs_no_holder`.

**Seen on the way.** A member whose `data` was wiped got none of the log while the council was lost, and so could not pledge. `recover` then failed for three minutes, with only two others up.
