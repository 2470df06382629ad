# KP5. A wiped member reported only part of its loss

**Status:** fixed, by reading

**Found by.** CI, once: `the_petition_of_an_earlier_loss_is_refused_in_a_later_one`.

**How it showed.** Three of four members were wiped. `exclude --lost` gave up one batch, and the next job was refused, since other trips had one holder too.

**Cause,** inferred from the batches that were given up. A member with an empty disk reported all the batches of its first recent state. That may be a snapshot from before the last upload. Its audit reported the rest later, after the petition was begun.

**Fix.** It first catches up with the log's tip, by a mark.

**Test.** That test, unchanged. None fails every time without the fix.

**Cost.** One mark for each wiped seat.
