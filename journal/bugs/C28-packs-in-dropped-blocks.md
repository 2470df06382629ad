# C28: packs whose retirement a decree drops

A decree with `--unpledged` can drop any block. If it drops a retirement and the handoff after it, the sources are erased, and the heirs hold only packs. The new log asks them for the sources, and
they have none. It was found by reading. A test then showed it: 200 trips were packed and split in dropped blocks, and every job was refused, since "only 0 members" held them.

## Options

| Option | Why, or why not |
| --- | --- |
| Erase no source until no decree can drop its retirement | there is no such time |
| Have the log adopt the heirs' packs | a pack may reach past the decree, and two halves may cut their row groups differently |
| Make the new log's packs from runs that are rescued out of the heirs' | this was the earlier plan. But the new log may want no packs, its last row group may not be whole, nothing is made in a handoff, and a job that waits for the batches holds up their retirement. One half may also have packed a batch that the other has not. Each needs a rule in the log |
| Unpack inside each part of a rescue | all the parts of a batch need one seal key |
| Derive that key from the pack's | two halves' packs have different keys |
| **Make the key first, then rescue, then unpack and seal** | chosen. All three are errands in one lane, as the halves of a split already were. The result is an ordinary re-sharing, so the log does not change |

A heir sends each batch as if it were a pack of its own: its sealed rows, and the pack's key. So the rescue checks seals as ever, and t+1 honest holders are enough. Its directory says which batches a pack has, by number and
position. A decree gives numbers out again, and never positions. A half that is still indexed is sealed again too. Receivers take these errands only in their order, so a lying leader cannot mix two keys.

## Tests

Both are in `network/heirs.rs`, with real nodes, and passed 30 runs of 30: split, and then packed by one half; and a pack that reaches past the decree, with a withdrawal.
That last one then empties two of four disks, since only a rescue shows that the new seals are true.

**A wrong guess.** That test first asked its question at once, and was refused before the fix and for another reason: heirs' zeros end the versions that were made before they are shown. It now waits for them.

Nothing was tried with liars, or with a row group of the real size.

**Two more tests are not in CI,** since they fail now and then: packed and then split, and the same with a member who missed the split. With epochs of 8 s, five at once on four cores that other tests shared, they passed 28 and 29 runs of 30.
No count was wrong. In each failure packing did not end in time: once before the decree, and twice after the trips had been counted rightly. A handoff ends the pack that is being made, which is the likely cause. It was not traced, and is open as K83.
