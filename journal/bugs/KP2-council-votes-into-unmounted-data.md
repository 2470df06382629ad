# KP2. The council went on voting into a `data` that had been unmounted

**Status:** fixed

**Found by.** A test of disks on 49f3c0c.

**How it showed.** Three councillors' mounts dropped for three seconds. Votes were saved under the empty mount points, and hidden when the disks came back. Each then found its disk old, and the log needed a decree.
Some runs also panicked with `BlobMissing`.

**Cause.** The engine's storage goes by plain paths, and makes the whole path anew for each file, which is one for each view. So did the council's own start, and the saving of a share.
The node looks at its mount only once a second.

**Fix.** The term's folder is made only through the node's open `data`. Each call of the engine's that goes by a path is made between two checks that the folder is in its place, as in `crates/disk`, and otherwise blows the fuse.
So the engine never gets a stray file to vote in, nor hears that a file is missing. The notes `jobs` and `suspects` go through the open folder too.

A path through `/proc/self/fd` was not built: the council would go on voting into a folder that has been mounted over.

**Test.** `a_folder_that_leaves_its_place_ends_the_run_and_nothing_is_made_or_missed_there` in `crates/council/src/runtime.rs`.

**Cost.** Two `stat` calls for each file, not measured. An unmount between the first check and the call can leave an empty file, which is never written to.
