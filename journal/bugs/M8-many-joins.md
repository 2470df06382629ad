# M8. A few requests from one member took gigabytes of a fellow's memory

**Status:** fixed

**Found by.** The review of the committee's protocols at db05a7c.

**How it showed.** 48 calls to send one batch of 40 MB, all in one lane, took a member from 44 MB to 1.7 GB.

**Cause.** Each call read the batch with no lock held, and the read went on after the call had timed out.

**Fix.** A sender has a lock for each lane of each leader, which the read itself holds. Further calls wait for it, or time out.

**Test.** `misleading::a_leader_holds_no_more_of_a_senders_memory_than_its_lanes_take`.

**Cost.** None for an honest leader, who makes one call in a lane at a time.

**Second reader.** By reading, it tried calls that are given up half way, and lanes that are swept while in use. The lock held.
