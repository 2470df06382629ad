# K29. Thin sharings in several slots stall a job

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** In the simulator, with three slots. Every honest member held a good sharing of each. A liar offered only others, which one honest member lacked, gave a wrong share, and made fresh
ones for the next attempt. No opening or transfer ever ended.

**Cause.** A conductor doubted inputs one by one. A fresh one was never doubted, and a good one was doubted with the thin one beside it.

**Fix.** A sharing's name begins with the place of its conductor, so even another committee knows who made it. After every other failure a conductor takes one maker's sharings, and the makers take
turns (`worker/doubts.rs`). Members who are asked for a result again and again soon conduct themselves, so some honest maker has made every slot.

**Test.** `holdings::a_liar_that_always_has_fresh_thin_sharings_for_several_slots_stops_nothing`.

**Cost.** Names have 248 bits of hash. Liars can still cost each conductor 2t attempts, and a remake from deep in a job still goes back one task at a time.

**Second reader.** Checked that no maker can be forged, since the conductor is signed into the attempt.
