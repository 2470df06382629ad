# C18. A decree with all its pledges could drop a top-up that a holder had acted on

**Status:** fixed

**Found by.** Somebody who attacked the fixes to keeping and decrees, and had written none of them.

**How it showed.** Three of four members held a trip, and one of those lost its shares. The other two signed for its top-up, and one of them stopped before the block came.
The council was then lost, while the holder who had the block was down. The other three pledged, one of them from an old disk, which a liar could as well have feigned.
Afterwards one holder had the old sharing, and the other only the new. Questions were refused, and the trip could only be given up as lost. Two honest holders had kept their disks throughout.

**Cause.** A member replaced a sharing as soon as it read the `Reshared` record. But a block is safe from decrees only once 2t+1 members have it. So up to t honest
members could act on one that was dropped, and a batch with only t+1 honest holders cannot spare one.

**Fix.** Since [K4](K4-passed-over-holder.md) a store keeps a sharing until it is told to forget it. It is told only once 2t+1 members say that they have the record that spent it
on disk (`seat/securing.rs`). After a decree the log's sharing is simply still there. The rest of what a member cannot undo:

| On a block that is dropped, it | Why nothing is lost |
| --- | --- |
| erases the store of a partition that has split | It now waits for the same word. |
| erases its store and its key at a Release | The 2t+1 who signed had on disk the blocks that gave them everything, which they now check. A decree asks them, since their [draw lasts](C1-C2-C3-K1-decree-drops-trips.md). |
| discards a staged sharing | The blocks that were kept had not taken it, and its signatures count in no later era. |
| erases withdrawn trips | Only in what it deals to a committee that was drawn later, which is dropped too. |
| erases an epoch key | It resigns any seat that is drawn with it, and still sends what it has. |

**Tests.** In `decrees.rs`: `a_top_up_that_a_fully_pledged_decree_drops_costs_no_holder`, which was an expected failure, and
`the_store_of_a_partition_that_splits_stays_until_a_quorum_has_the_split_on_disk`.

**Cost.** A round of calls within the committee after each top-up and split. Replaced sharings, and the store of the whole, keep their room until 2t+1 answer or the committee is released.

**Second reading.** It tried t lying answers, outgoing committees, and dropped Seats and Releases, and found nothing.
