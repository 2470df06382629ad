# AR6. A third of the slots, withholding, can destroy archived trips

**Status:** no fix is possible. It is a bound of the code, which can be moved and not removed

**Found by.** [The simulation of churn](../fragments-that-keep-up.md#liars-who-hide-an-object).

**The attempt.** [Twice the pace of repair](AR2-lying-slots-on-40-nodes.md) did not help: ten lying groups of 40, with 360 slots, still lost an object on 800 nodes, and so did thirteen.

**Why.** Pace is not what is short. An owner that says it has a fragment, and even proves it, may withhold it later, so nothing tells such a slot from an honest one until the fragment is needed.
An object that is due at 707 may thus have only 707 - w honest fragments before anybody has a reason to repair it, and one that is retired on the word of 640 only 640 - w.
With w = 360 that is 347 and 280. A storm takes an eighth, and each hour a twentieth more, and 256 are needed.

Higher thresholds move the line. Repair at 790 would cover a third, for about 45% more traffic for ever, by calculation. Then two fifths could do the same, and with 769 slots no threshold helps.
So the line is put where the shares' is. The log gives a group 256/t slots for each seat that it may have, so groups that cannot have over t seats cannot have over a quarter. Those with a third could have t+1 seats, and with those the keys.

**Test.** `a_third_of_the_slots_can_destroy_one`, in `archive/churn.rs`, shows the limit, and `archive/slots.rs` the cap.
