# M3. Late parcels kept honest members without shares

**Status:** fixed

**Found by.** The review of the committee's protocols at db05a7c.

**How it showed.** In each transfer a liar sent one parcel to the members outside the crew late, or never. No attempt failed. A handoff among seven ended with
three honest holders, and a wiped member was never topped up.

**Cause.** Such a member complains after up to six seconds, and the leader waited for four. So the dealer was never in debt, and its victims were taken for idlers.

**Fix.** The leader waits for as long as its worker keeps the attempt's clock, which ends with a strike for each dealer that still owes a parcel. If one that was not
known for it has cost a receiver the part, the same leader makes the errand again, and nobody is taken for idle.

**Tests.** In `network/misleading.rs`: `an_empty_disk_is_topped_up`, and `a_handoff_reaches_every_member_though_parcels_are_late` and `_withheld`.
The first two fail without the fix. The last passed without it in two runs, since the victims got their shares by errands of their own, so it is only a guard.
`world::withheld_parcels_leave_no_member_out_of_an_honest_leaders_re_sharing_or_of_a_release` fails without it.

That test found more. When a liar led the handoff, its victims' own errand outlasted the grace period, and the old committee was released with t+1 honest holders after all. A member now
puts off signing a Release, for two minutes at most, while parts of a top-up keep arriving. A leader also waited out a receiver that had never answered the roll call (Q3), and no longer does.

**Cost.** A receiver that joins and then falls silent, or a dealer that withholds, costs a leader up to 30 seconds where it cost four: the first once in two minutes,
the second once.

**Second reader.** It checked by reading that the retries are bounded, and ran no attack.
