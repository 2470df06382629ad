# N46, N47. The council's voter panicked when it could not remove a file

**Status:** fixed

**Found by.** N46 by a storm of 200 nodes, and N47 by a test with injected disk errors.

**How it showed.** The storm's logs had 22 panics, and a smaller storm's said "unable to prune journal". N47 was one panic of the voter, whose message was not kept. The nodes stayed up.

**Cause.** Every failure of a file stops the engine before it can panic, but "the file is missing" was passed on to it. The storm's benchmark deleted its folders under running councillors, which explains N46.
The library's runtime also gives that error for *any* `unlink` that fails, so one disk error has the same effect. That fits N47, but cannot be proved to be what was seen.

**Fix.** After that error the folder is listed. A file that is gone counts as removed, and one that is still there stops the engine as any failed write does.
The benchmark ends its nodes before their folders go, and fails if a log has a panic.

**Wrong guesses.** An earlier search for N47 failed reads, writes, syncs and opens, but no removal. A first fix for N46 took every "missing" for success, which would have hidden a disk error and left the file.

**Test.** `a_file_or_folder_that_was_deleted_under_the_engine_can_still_be_pruned` and `a_removal_that_fails_ends_the_run_and_never_reaches_the_engine` in `council/src/runtime.rs`.

**Cost.** None.
