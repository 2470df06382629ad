# A node's heap

**The problem.** After one median on 150,000 trips, members stood at 350 to 550 MB and stayed there. Workers compute on
short-lived threads, and glibc keeps a heap for each.

Two medians each on 15 nodes, on a machine at a load of about 100, so the CPU figures are rough.

| Allocator | A member's peak | System CPU, all nodes |
| --- | --- | --- |
| glibc as it comes | 340 to 570 MB | 8 to 11 s |
| mimalloc 2.0, preloaded | 270 to 350 MB | 18 s |
| jemalloc, preloaded | 420 to 570 MB | 14 s |
| glibc, two heaps, large vectors kept in them | 230 to 270 MB | 6 to 8 s |
| **glibc, one heap, large vectors kept in it** | 200 to 220 MB | 6 to 7 s |

We expected mimalloc to win. It returns memory promptly, and so pays for the page faults again at every step. One heap is a lock
that all threads share, but they take few and large blocks. The node returns free pages itself once it has been quiet for six
seconds. This needs two `unsafe` calls into libc.
