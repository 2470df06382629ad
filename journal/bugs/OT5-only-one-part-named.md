# OT5. Only the first missing part was named, and `accept-data` gave up all of them

**Status:** fixed

**Found by.** A test of operators' steps.

**How it showed.** `data/council` was lost for good, and `data/seats` was the empty mount point of a late disk. The node and `node doctor` named only `council`, and said to run `node accept-data`.
That named only `council` too, and gave up both. The node then made a new store on the mount point, which the disk would later hide.

**Cause.** The examination returned at the first part that it missed, and accepting lists whatever is there.

**Fix.** The examination collects all that is lacking (`storage/lacks.rs`), and the node, the doctor, `accept-data` and `local start` all show that one list. A part inside a missing one is left out, unless it was on a disk of its own.
An option to give up single parts was not built: a node cannot start until the rest is back, so accepting after the mount does the same.

Two more of the kind were found by reading, and then shown:

- `mounts` was consulted only for parts that the manifest lists. With `data` deleted, new or restored from an older copy, a late disk at `data/seats` was not waited for. It now is, for the four folders that a node never deletes.
- If a part was a link to a disk that is lost, the node said to run `accept-data`, and that failed, or left a link under which nothing could be made. It now removes the dead link.

**Tests.** In `node-core/src/storage/tests.rs`: `every_part_that_is_missing_is_named_before_it_is_given_up_and_then_again`, `a_late_disk_is_waited_for_though_the_manifest_that_listed_it_is_gone` and `a_link_to_a_disk_that_is_lost_can_be_given_up`.

**Cost.** A node whose `data` is deleted, and which had a part on another disk, now waits for that part or for `accept-data`.
