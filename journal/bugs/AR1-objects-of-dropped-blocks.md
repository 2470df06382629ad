# AR1. Heirs could not bring back objects that only dropped blocks had confirmed

**Status:** fixed, unless the partition split in the dropped blocks too

**Found by.** [A reading of the archive's losses](../archive-losses.md#not-solved).

**How it showed.** A decree with `--unpledged` went on from a state that had some batches indexed. The dropped blocks had archived them, retired them and destroyed their shares. The heirs had the keys, the owners had the fragments, and every job waited for good.

**Cause.** Heirs could salvage a key table only if the log had confirmed it.

**Fix.** Each heir reads the objects that have the batches which it lacks, and signs an *heirloom*: those objects, and the table that the log would have had. At t+1 equal words the log takes it as its confirmed table.
All the rest was there: heirs cut it out of their later one, it is salvaged, and the objects are retired by force.

An object may have dropped batches after kept ones. Each upload is encrypted by itself, so heirs make a shorter object of the kept ones without any key, and send that to the owners.

| Option | Why, or why not |
| --- | --- |
| Decrypt the objects, and salvage the batches as from a dropped pack | the sketch that we had. A batch needs its papers, which objects lack, and no object of rules 4 could gain them |
| One heir gathers t+1 signatures | another call, whose answer takes a read of the whole archive |
| **Each heir posts its own word** | chosen. The state keeps a hash for each, until t+1 agree |

The words must be equal without any talk. So they go by the first batch on the heir's disk, the earliest table that has such an object, and the last key that those use.
Our first thought was to give the table the log's next number, but each withdrawal spends one, and the heirs may have a table of that number already. It is 65,536 beyond theirs.

**Tests.** `trips_that_were_both_archived_and_retired_in_dropped_blocks_still_count`, in `network/heirs.rs`, was the expected failure. It now has an object that must be shortened too, and sends the trips again. `rules/derived/heirlooms.rs` has the log's part.

**Cost.** One kind of entry. Each heir reads the partition's archive once more. If the decree has also dropped the resolution to archive, the groups must pass that again first.

**Still open.** After a split each half has zeros for the other's keys, and its later objects have the same batch numbers as the other's, under other keys. One catalogue cannot list both, and two objects cannot be joined without decrypting them.
The way would be for the log to split again where the dropped blocks did. That was not built, and has an expected failure. By reading, heirs also still wait if an object that the log lists has been given up, or was made again in the dropped blocks.
