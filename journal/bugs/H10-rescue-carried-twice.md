# H10. On very narrow links a rescue is carried more than once

**Status:** open

**How it showed.** In the simulator at 250 kbit/s, a rescue of 19 MB that should take four minutes had not ended after ten on three seeds of nine, with up to 91 MB. At 500 kbit/s all six ended, one with 2.3 times the bytes.

**Cause.** Where it was traced, two leaders began at the same moment, before either's call had arrived, and both carried everything. A load that then takes over four minutes looks to the log like a handoff that stands still,
so it is drawn afresh and begins again. Each redraw doubles that time, so it should end, but no run was watched for so long.

**What was tried.** Fetching the papers beside the parts, and telling a partition of a lag before any task has begun. Both stay, and neither mended this. One of two leaders who have the same batches should give way in the middle of a part.

**Test.** `lab/tests/world.rs`, in `open_bugs`. The bound on a rescue's bytes is there, and no longer in the tests of [H4](H4-narrow-rescue.md), which had met it by the luck of their seed.
