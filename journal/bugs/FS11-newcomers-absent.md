# FS11. The log held live newcomers absent during a storm

**Status:** a cause is fixed. That it was the one at full size is inferred.

**Found by** both runs at full size.

**How it showed.** For a moment 21 to 25 of the 100 nodes that replaced the dead were absent, though alive. None had a seat, so the only harm was that the draw had fewer candidates.

**Cause.** A node had one contact on its way to the log at a time. Newcomers started just before the storm's registration opened, and so joined with the number of the one before. They answered only once the log had taken them in, behind some 700 other answers.
That is two waits for the log where others have one.

It did not show on one machine, whose log is quick: in two storms each among 96 and 224 processes, with 12 and 28 newcomers, no live node was seen absent. It shows every time in the simulator if a contact takes 17 s. We do not know how long one took at full size.

**Fix.** A node answers a new registration at once, with a higher serial than that of any contact that is on its way.

**Test.** `a_node_that_is_joining_as_a_registration_opens_answers_as_soon_as_any` in `lab/tests/world.rs`.

**Cost.** None was measured. A registration that is cut short can still find a fifth of the nodes absent until they are heard, by design.
