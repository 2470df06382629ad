# FS9. A lost or passed-over member has chunks repeat their earlier rounds

**Status:** partly fixed

**Found by** the simulator, after [the first run on home links](../keeping-crews.md).

**Cause.** Only a chunk's crew holds what it keeps for the next round, and all 2t+1 are needed to go on from that. Each member is in two crews of three.

**What is fixed.**

- The repeat was an ordinary attempt if the member was lost in mid-round. It is now crew-only. One death in the last round of 17 chunks costs 1,357 MB and 51 s, for 1,488 and 57. Calm takes 1,054 and 36.
- A member that came back was first in turn again, lacked the columns, and had them made anew. Only the last crew now has turns.
- A death had honest coordinators marked, for each attempt that it ended. They then differed from the others on whose turn it was.

**Tests.** `scans::a_member_that_returns_has_no_chunk_repeat_its_earlier_rounds` in `lab/tests/world.rs`. With five chunks, its scenario resumed nine of ten without the fix.
In `lab/tests/attacks/crew_only.rs`: `a_broken_link_is_no_reason_to_fall_back`, and the two on a coordinator's turns.

**Still open.** A member that is really lost takes its crews' columns with it. `open_bugs` in `world.rs` shows that.

| Option | Why it was not built |
| --- | --- |
| A spare in each crew, who computes and does not deal | about 7% more bytes in every calm scan (calculated), and it covers one loss |
| The other 2t give a follower the lost share | it is a new protocol with its own check, and for a median costs about what making the columns again does |
| Sum the chunks with whole crews first, while a member may only be pausing | members would have to agree on the window's order |

A member can also die when its last note has reached the coordinator and not all of the crew. The coordinator then waits for one who waits for the dead, through four timeouts: 6 to 9 s in two runs of `world --scenario scan` with t killed, of which we traced one.
[A patch](../falling-back.patch) ends a crew-only attempt as soon as one of its crew is lost. Those two scans then took 44.4 and 45.1 s, for 51.0 and 53.8, and their first rounds 3 s, for 9 and 11. That build had other changes too.
It passed the tests of crews, laggards and losses. It is not applied, because it redraws every simulated test and there was no time left to run them all.
