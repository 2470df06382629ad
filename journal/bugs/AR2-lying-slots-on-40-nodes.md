# AR2. A quarter of the slots, lying and late, destroyed an object on 40 nodes

**Status:** fixed as far as it was seen, at the second attempt. The order that had been proposed made it worse

**Found by.** [The simulation of churn](../archive-off-by-default.md#a-quarter-of-the-slots-on-40-nodes).

**How it showed.** With ten years of trips on 40 nodes, two seeds of six lost an object in 60 days.

**Cause.** Repair was too slow, and we had blamed its order. On 40 nodes an object is due at about 900 fragments, but it had three fifths of the link only at 640. A fifth is less than so small a roster needs, so objects waited far below their threshold.
And slow liars could draw each read out for 18 s, of which a member made one at a time.

These are the fewest honest fragments in `archive/churn.rs`, beside seven groups who claim half of the objects and answer late. 256 are needed. Each figure is one run, and a dash was not run.

| Repair | Seed 0 | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| as it was | 327 | 302 | **0** | 304 | 326 | **0** |
| *if members knew the true counts* | 444 | 371 | 447 | - | - | 375 |
| *if all members knew when each object was last repaired* | 444 | 371 | 446 | - | - | - |
| in the order that each member saw objects fall due | 374 | 326 | 375 | - | - | - |
| the same, forgotten at each handoff | 351 | 303 | 306 | - | - | - |
| each slot names any object that it lacks | - | 279 | 306 | - | - | - |
| slots that lack fewer have better odds | - | 348 | 350 | - | - | - |
| three fifths of the link from 64 below the threshold | 329 | 325 | 326 | 304 | 326 | **0** |
| that, in the order that objects fell due | - | - | - | - | - | 350 |
| the same, beside liars whose claims rise and fall | - | - | **0** | - | - | **0** |
| **three fifths from 64 below, as a rescue, and three reads at once** | - | - | 420 | 443 | - | 374 |

The order of falling due looked best, until we asked how a member knows that a fellow has made a repair. It sees the count rise. Liars can make it rise for the objects that they hide, and then decide the whole order.
Both orders by lot lost objects to decoys, on seed 2. The first half of the last line passed the seed of the expected failure, and would have been taken for the fix had we not run three more.

**Fix.** An object is *late* once it is 64 below its threshold, which among 800 owners is about the 640 that it was. A late one has three fifths of the link and a rescue's class, and three reads overlap. Only the coding is admitted with its full memory, and that waits for nobody.

**Test.** `an_archive_of_ten_years_outlasts_lying_slots_on_a_roster_that_has_shrunk_to_40` was the expected failure, and now has both seeds. The simulation's time for such a repair fell from 18 s to 9 with the overlap, and is still calculated, not measured.
`slow_reads_overlap_and_one_that_fails_costs_nothing` has the overlap itself.

**Cost.** Under that attack repair moves 2.2 times the bytes, within three fifths of a link. On a small roster the fragments of a dead node are now sent beside rescues of shares, and no longer give way to jobs.

The margin is one of odds. Fewer owners or worse storms will find its end, so the bound on what a small roster may retire stays.
