# M6. t liars steer the choice of inputs into a dead end

**Status:** fixed

**Found by.** The review of the committee's protocols at db05a7c.

**How it showed.** Liars had one chunk summed again without one honest member, and then offered that sharing and nothing else.
All honest members held a whole set, and yet no attempt was ever made.

**Cause.** `one_of_each` took the most held sharing of each slot, and never went back.

**Fix.** It searches (`committee/src/choice.rs`). The first fix went by slots, remembered its dead ends, and gave up after 8,192, which was complete only up to 16 seats.
The search now keeps or drops one offer at a time. That meets no set twice, so it needs no memory and no limit. A slot with nothing left for the kept offers ends a branch, as does a
count of the offers that must yet be lost.

**Tests.** `attacks/dead_end.rs`, `network/dead_end.rs`, and in `choice.rs` a comparison with trying every quorum, and `the_honest_members_choice_is_found_behind_any_number_of_dead_ends`, on which the first fix gives up.

**Cost.** None unless the first choice fails. That test, with 2,000 slots at 22 seats and 400 at 31, takes 0.14 s. The problem is as hard as hitting sets, so liars may find worse.

**Second reader.** They attacked a copy of the first search with a bait in each of 8 to 21 slots. It found a choice at 13, 22 and 31 seats.
Another ran the second search on random hitting sets of 60 to 2,000 slots. It always found the choice, in at most 0.23 s.
