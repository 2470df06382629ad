# R2. Stuffed blocks could leave starved nodes behind without bound

**Status:** fixed. The flood by many colluding nodes is tested on one queue, and has not been staged on a network

**Found by.** A run with the lab's `stuffer`. Who ran it is not on record.

**How it showed.** The lab's `stuffer` made blocks of forgeries faster than 14 nodes on two cores could check them, and uploads took over 180 s. After the first fix `make check-liars-3` still failed on three cores:
nodes without a seat jumped to a snapshot 156 times, and a census took over 180 s. Nothing was lost.

**Cause.** The engine never waited for its node, and nothing bounded how often one leader's blocks were full.

**Fix.** A member votes for no entries while more than 24 final blocks wait for its node. That helps only the members. So each leader also has a ration of 500 signatures a second, where 512 bytes count as one,
and nobody votes for more (`council/src/allowance.rs`). The leader splits it evenly between the members' queues, so liars can use up only their own parts, and any entry fits a part.
Blatant forgeries now [stay out of the log](K55-K57-lies-that-cost-nothing.md), and get their leader named. That alone would not do, since old entries cost as much to check.

The ration made a member's queue easier to fill from outside: eight colluders on committees could have kept each full with long claims of what they hold. That was found by reading.
Relays now charge a claim by 512 bytes, and not by 4 kB, so it takes about sixty. A claim of over 128 kB takes its signer's whole burst, so against a partition of 100,000 batches ten would still do.
So a queue is now in the order in which its entries are due. One signer's claims fall due at 512 bytes a second, and every other entry as it comes. A full queue drops the claims that are due last, whose signers post them again.
Plain turns by signer would not have done, since ten of the longest claims fill a queue.

One ration for all of a leader's queues was tried first. It left bytes free, and two liars who send each leader other entries could have kept every honest leader's ration spent.

**Tests.** In `council/src/chain.rs`, `one_leader_cannot_have_every_node_check_signatures_as_fast_as_the_members_can` was expected to fail, and `nor_can_it_have_them_fetch_bytes_as_fast` is new.
So are `liars_who_have_used_up_their_parts_hold_back_no_entry_however_large_or_many` in `pool.rs`, and `a_voter_allows_all_that_an_honest_leader_can_propose`. The test that another member's rubbish only trickles now allows a quarter as much.
For the queues, `sixty_colluders_cannot_hold_an_entry_back_in_an_honest_members_queue` in `pool.rs` was expected to fail, and now also has claims that fill the quota. Two tests beside it hold that no other entry is dropped or changes its place, and one in `node/src/council/referee.rs` that claims are known as such.
For claims, `long_claims_cost_a_member_what_they_cost_the_council_and_the_longest_still_passes` in `node/src/relay.rs`. For the backlog, `the_log_takes_no_more_entries_while_its_members_nodes_are_far_behind` in `council/tests/council.rs`.
With the ration and nothing else, `liars-3` passed on three cores with the seed that had failed. It now has a `sly-stuffer` too, whose forgeries no member can tell.

**Cost.** The log takes 500 signatures or 256 kB a second from each member, and as much for each leader that is up: 2,000 with a council of four, and 6,500 with 13. Each member can first spend a full block with each leader.
The hoped-for 50,000 uploads an hour take about 200 a second even if each is a batch, and a roll call of 800 nodes fits one member's savings with one leader.
While more than f members' nodes are 24 blocks behind, entries wait.
While a queue is over its ration, a long honest claim gives way too, for up to a second for each 512 bytes. In a flood the other members may refuse some of what that queue sends them, and those entries wait for its member's own turn to lead.
Over 500 colluders could still use up a queue's part.

The ration is a bound, and no cure for a narrow line. Each liar can still waste its own, and two thirds as much through honest leaders: for ten among 31, about 8,000 signatures or 4 MB a second. A node that cannot keep up with that jumps to a snapshot.

**Second reading.** The backlog at first counted blocks that were not final, and 24 of those in a row would have stopped the log for good. `blocks_that_are_not_final_yet_are_no_backlog`, in `council/src/chain.rs`, fails on that rule.
The reader of the ration found no way to stall the log or to keep an entry out, and worked out the figure for ten liars.
