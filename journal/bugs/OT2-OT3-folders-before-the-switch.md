# OT2, OT3. Before the switch, a node waited for good on an old copy, or on a new disk

**Status:** fixed

**Found by.** A test of upgrades.

**How it showed.** A volunteer of the second release installed the new program, and later put a whole copy of `data` back. One of the third release installed it, and then had to replace the disk.
Both nodes waited for `node accept-data`, though the guides say that neither step needs anything.

**Cause.** Folders of those releases have no manifest, so the node must tell them from one whose files have been taken. It knew a backup only by a log of earlier rules, and before the switch the rules are the same.
And the third release noted that `data` was mounted, and not on which disk, so no empty disk counted as new.

**Fix.** Both are now told by their age (`node-core/src/storage/earlier.rs`). A copy with no manifest was made before this release first had the folder, so its log ends before `mounts` was written. What a running node
writes into an emptied folder ends later. A file system that was made after the note is not the one that the note is about.

Counting the seats that the copy's own log gives the node was thought through, and dropped: a running node makes those folders again too.

**What is left.** A spare disk that was formatted before the note still waits, and so does a `data` that an earlier program made afresh after this one had had the folder. Each looks just like one that was emptied.

**Tests.** `before_the_switch_an_old_copy_is_taken_…` in `network/upgrades/previous.rs`, and `a_disk_is_another_than_…` in `storage/tests.rs`.

**Cost.** If a node's clock was ahead when it was installed, a folder that is emptied within so long of that is taken for a backup.
