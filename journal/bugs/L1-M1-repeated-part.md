# L1. One lying member rewrote saved trips (also M1)

**Status:** fixed

**Found by.** The review of keeping (L1) and the review of the committee's protocols (M1), at db05a7c.

**How it showed.** The leader of an errand had one part carried twice, and asked for each result to be adopted. All honest members put the
second in the place of the next part, and signed. Three sums over 2,000 trips became 0, with exit code 0. If the next part was longer, they panicked.

**Cause.** A receiver counted the results that it had adopted, and did not know which part its worker was for.

**Fix.** `Adopt` names its part. A receiver keeps a result only if that is the part that it joined, and the first that it lacks.
`Cargo::paste` refuses elements of the wrong length.

**Tests.** In `network/misleading.rs`: `a_part_that_is_adopted_twice_spoils_no_batch`, `a_leader_cannot_put_one_part_of_a_transfer_in_place_of_another`
(a committee of 7) and `a_leader_cannot_put_one_part_of_a_rescue_in_place_of_another`. Each gave a changed answer without the check of the part.
`a_part_that_is_adopted_in_a_longer_ones_place_makes_nobody_panic` passes with either check.

**Cost.** Four bytes in a call, so the wire format changes.

**Second reader.** By reading, it tried `Adopt` twice, for the next part and after a repeated `Join`, and results of the wrong length. Nothing got through.
`world.rs` also has liars who make a leader's calls at random.
