# AV1. The median driver is wrong after the boundary has moved back

**Status:** fixed

**Found by.** A test of the archive, on real nodes.

**How it showed.** Rows were retired, and figures were made. Two members crashed and a third lost its disk, so the log moved the boundary back. The median driver was then 2,455 for 2,425, and `verify` accepted it.

**Cause.** Figures that are made after a retirement leave out the driver's retired uploads. A job passes over them only because those are retired. Moving the boundary back undid that, and kept the figures.

**Fix.** Under rules 5 all figures go when the boundary moves back. The switch drops all those of a partition whose boundary ever has, since the state does not say when each was made.
`ledger/src/upheaval.rs` now decides for every kind of derived batch and every event: see [the decision](../what-ends-a-derived-batch.md).

**Test.** `rules::derived::figures`, and `world::drawn_questions_take_every_shortcut_and_are_answered_exactly_and_promptly_whatever_comes_between`.

**Cost.** The figures are made again, and jobs divide meanwhile. A wrong answer that was published stays in the log.
