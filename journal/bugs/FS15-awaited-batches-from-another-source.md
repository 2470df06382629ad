# FS15. Standard questions waited for a whole rescue, if their batches had another source

**Status:** fixed. The mend has not run at full size.

**Found by** the third run at full size.

**How it showed.** One answer came in the storm's first 12 minutes. In two partitions the summary had arrived after 4 to 6, and questions then waited for 308 loads that they do not read, at ten a minute.

**Cause.** A half-filled incoming committee had been passed over, so its heirs had two sources, and the newest batches were best held by the later one. A route has one source. It was chosen before Seat, when no job waited for that committee,
and loads change places only within it. Small tails go on the track of top-ups, which is why the [earlier test](FS5-standard-questions-stop.md) passed.

**Fix.** A route starts no more loads once jobs wait for none of them, but for batches that it lacks. The next route begins with those. A route that was chosen in spite of them goes on, or batches that nobody can send would end every route.

**Test.** `though_those_are_large_and_come_from_another_committee_than_the_rest` in `lab/tests/world.rs`.

| `answers-amid-rescue --committee 4 --trips 36000 --kbit 1000`, one run each | Seed 20 | 26 | 32 |
| --- | --- | --- | --- |
| a median's wait, asked at the loss, in virtual seconds: before; after | 484; 390 | 502; 366 | 652; 439 |
| the rescue, from two minutes later | 346; 382 | 360; 367 | 498; 491 |

**Cost.** The lines run dry once between the routes. The loads that are under way still end first, and on lines this narrow those and the tail are most of the wait.
