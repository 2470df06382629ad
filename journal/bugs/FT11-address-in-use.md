# FT11. A node that was restarted at once found its port in use

**Status:** fixed

**Found by.** The full suite on a machine with a load of 250, in `files_that_are_deleted_under_all_running_nodes_…`. The same message had been seen once before, and never reproduced.

**How it showed.** Four nodes were killed, their folders were free, and they were started again. One exited with "Address already in use".

**Cause.** By reading, and not traced. A start waited for a killed process to let go of its folder, and took that to mean that its port was free too. That holds while the lock is the older of the two files, since Linux releases a dying process's
files latest first. This test deletes `lock`, so the node makes it again, after its listener.

**Fix.** A start waits for its port as it does for its folder, up to ten seconds.

**Test.** `a_node_starts_though_its_port_is_let_go_of_after_its_folder`, in `network/addresses.rs`.

The same run failed `a_reply_to_a_node_is_of_its_requests_class`, which counted on 40 requests arriving within half a second. Its server now answers none until it has them all.

**Cost.** A node whose port another program holds says so after ten seconds, and not at once.
