# EX1. Any command could die of SIGSEGV after its work

**Status:** fixed

**Found by.** One CI run, in which `ledgerline load` ended with signal 11 and no message, and then by reading the way out.

**How it showed.** By chance, one core dump in 14,000 runs with 128 threads and no cache of stacks. With the main thread paused by gdb inside
`pthread_detach`, `load` crashed in 5 of 8 runs at 32 workers, and never at 8. That this was CI's crash is likely, and unproved.

**Cause.** Both programs ended with tokio's `shutdown_background`, which tells the threads to end and drops their handles, so each is detached
while it exits. glibc 2.36 marks a thread detached and then reads its descriptor, which lies on that thread's stack. In between, the thread can free the
stack, and glibc unmaps freed stacks beyond 40 MB. So it takes over twenty threads, and a busy machine.

**Fix.** The runtime is never shut down, since `_exit` follows: `lasting_runtime` leaks it, for `ledgerline` and for both places in the lab.

| Option | Why not |
| --- | --- |
| Drop the runtime, which joins its threads | It waits for blocking tasks, such as a fit that `jobs` has given up on |
| `shutdown_timeout` | It detaches whatever is left, which is the same race, made rarer |
| `mem::forget` after `block_on` | It works, but each early return needs it too, and `bench apart` in the lab has several |

**Others of the kind.** The Python module drops its runtime, which joins, and in a forked child forgets it. So it detaches nothing. The loader and
the council detach one thread each as they start it. That stack could only be unmapped if the thread ended at once, and twenty others had just ended too.

**Test.** `checks/tests/test_exit.py` preloads a `pthread_detach` that aborts. Its four commands all abort with 5bdaa8b.

**Cost.** None seen. Tasks now run for the few microseconds until `_exit`, as they could before.
