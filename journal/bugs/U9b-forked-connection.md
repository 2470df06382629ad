# U9b. A Python connection hung in a forked process

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A worker of `multiprocessing` that used its parent's connection hung, whatever its `timeout` (P50).

**Cause.** The connection's threads, which also keep its timers, do not survive a fork.

**Fix.** In any process but its own, a connection raises an error that says to connect again, and is dropped without waiting for those threads.

**Test.** `test_a_forked_process_is_told_to_connect_anew` in `python/tests`. It fails without the fix.

**Cost.** None.
