# OP9. A node computed with another's shares

**Status:** fixed

**Found by.** A test of operators' steps.

**How it showed.** Two members started on each other's `data`, as when two disks change names. In a committee of seven both were named as cheats. In one of four, `count(*)` of 300 trips was 17607684650730717586, with exit 0, and the next handoff made that permanent.

**Cause.** Nothing said whose a store was. A sharing has one name at every seat, and the store's key lies in it. With the first and third shares swapped, three of four lie on one wrong line.

**Fix.** `data` and each seat's folder have an empty file that is named after the node and its network. A node does not start on another's `data`, and does not open another's seat.

| Option | Why not |
| --- | --- |
| The name inside a file | One bad sector would keep a sound node down. |
| The name in the store's key | Old stores would need rewriting, and another's would be set aside and erased at Release, though its owner needs it. |

**What is left.** Folders of earlier releases are marked at this release's first start. If they are swapped just then, [only a councillor notices](UL7-swapped-before-the-first-mark.md).

**Test.** `network/identities.rs` swaps the folders, and then the seats alone. It passed 30 runs of 30.

**Cost.** One listing of a folder at each start, and for each seat.
