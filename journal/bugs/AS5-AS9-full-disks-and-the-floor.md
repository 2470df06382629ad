# AS5, AS9. Erasure needed room, and the council's floor could be ahead of the disk

**Status:** fixed

**Found by.** A reading of the libraries' and file systems' documents. Neither was seen on a running network.

**AS5.** Erasing a seat or a term first overwrites the manifest and the key. Where a file system copies on write, that takes room, so a full disk would stay full.
If either fails for want of room, `Folder::erase_part` now deletes all but the part's marks and secrets, and tries again. The manifest stays true meanwhile. Deleting first in every case was not chosen, since the key should go before what it unlocks.
On such a file system the zeros still miss the key's old blocks.

`a_part_is_erased_though_a_full_disk_refuses_even_to_overwrite` fails every write while a segment exists. No real btrfs was tried.

**AS9.** A seat that is far behind skips to a block that its node has applied, and deletes those before. Empty blocks are not synced, so after a power cut the node could be below that floor, and the seat would fail until it had caught up from others.
The node now names only a block that is synced. Waiting for the next snapshot was thought of first, and would be a stall: if the log needs this member's vote, none comes. For the same reason the first blocks after a jump are synced even if they are empty.

`empty_blocks_count_as_synced_only_once_they_are_or_right_after_a_jump` holds both. It costs one sync a jump.
