# N17. Some traffic is not paced

**Status:** partly fixed

**Found by** reading [the sender's design](../one-sender.md). It costs delay, since TCP then shares the line. No stall has been traced to it.

| What | Why it stays |
| --- | --- |
| Bulk to t peers or fewer never lowers the rate | their word is all that there is, and t liars could give the same to throttle the node towards everybody. A rate for each peer would be safe, but is a second TCP. |
| t liars who report no delay can let the rate run away | they decide only while few others are sent anything, which is the same case |
| Many senders can overflow one downlink | a sender must not slow down for one narrow peer. The receiver would have to grant credit, at a round trip for each burst. |

**Partly fixed** by [a bound on each link](H10-rescue-carried-twice.md#a-bound-on-what-each-link-has-on-its-way), which needs nobody's word but that peer's. In its model one link fills lines of 60 kbit/s to 48 Mbit/s, and never queues for 3 s.
That is far from the 100 ms that the rate gives. A shorter bound would give way to others' queues in the modem. Replies are not acknowledged, and so not bounded.

**Fixed for jobs, repairs and background work** by [a window that follows each link's delay](../repairs-that-give-way.md), which also covers their replies to nodes. Uploads, rescues and other replies are as above.

**Test.** `a_sender_slows_down_for_a_queue_that_only_t_peers_report` in `net/src/rate/tests.rs`, which is expected to fail.
