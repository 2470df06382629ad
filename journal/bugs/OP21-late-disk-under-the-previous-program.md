# OP21. Before a switch, a node ran on the bare mount point of a late disk

**Status:** fixed

**Found by.** A test of upgrades from the first release, which found the two smaller faults below too.

**How it showed.** Three nodes restarted ten seconds before the groups' time, and their disks came late. They were drawn after the switch. Once the disks were mounted, one member was left with 250 acknowledged trips.

**Cause.** The new program started the old one before it looked at `data`. The first release waits for nothing, and made a log there. At the switch that passed for the node's own.

**Fix.** The new program waits for `data` first, by the usual rules. It also watches it, and ends the child if it leaves its place, since the first release would write on by its path.

| Also | Cause | Fix |
| --- | --- | --- |
| A folder that was made again around a `data` of rules 3 never started while the old program was kept | the program was chosen by `format` alone | the format is first raised to the rules of the log on disk |
| `group upgrade --snapshot` refused a group that had just been admitted | it read no blocks, though `node upgrade` does | it verifies and takes the blocks beside the snapshot |

**Second fix.** A test of this fix found two gaps. A slow `mv data/* NEW_DISK` went unseen, since the first release leaves no owner's mark whose going shows it. The new program now leaves one.
And after `rm -r data` the node waited for a disk, since the child had made the folder again for its votes. That is told from a mount point that somebody has made by the two folders' times of birth. Where the file system keeps none, the node waits and says what to do.

**Test.** In `network/upgrades/previous.rs`, `the_previous_program_runs_only_while_data_is_in_its_place` and the two after it. The last in `network/switching.rs` has the new group.

**Cost.** Until the switch, a start reads the log once more.
