# N17. Some traffic is not paced

**Status:** open

**Found by** reading [the sender's design](../one-sender.md). It costs delay, since TCP then shares the line. No stall has been traced to it.

| What | Why it stays |
| --- | --- |
| Bulk to t peers or fewer never lowers the rate | their word is all that there is, and t liars could give the same to throttle the node towards everybody. A rate for each peer would be safe, but is a second TCP. It was not tried |
| t liars who report no delay can let the rate run away | they decide only while few others are sent anything, which is the same case |
| Many senders can overflow one downlink | a sender must not slow down for one narrow peer. The receiver would have to grant credit, at a round trip for each burst. That was not tried |

**Test.** `a_sender_slows_down_for_a_queue_that_only_t_peers_report` in `net/src/rate/tests.rs`, which is expected to fail.
