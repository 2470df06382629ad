# FS5. Standard questions stopped during a rescue

**Status:** the causes that the simulator showed are fixed. That they were those at full size is inferred.

**Found by** the second run at full size.

**How it showed.** From the storm's 12th minute no median by city was answered until the rescue had ended, though none needs the old batches.

**Causes.** Five were found by reading, and each repeats in the simulator. [The entry](../answers-in-a-rescue.md) has the numbers.

| Cause | Fix |
| --- | --- |
| Scans that waited for the rescue held every place of their lane | they are deferred, and wait in the queue |
| After three minutes a job scanned in every other partition | not while some partition is rescued |
| Batches with fewest holders went first. If an earlier handoff had moved the newest, those came last | what standard questions read goes first |
| So did an old batch with a withdrawn upload, which a job must subtract | the same, and without the rest of its load. With that, a question took 258 s of a rescue's 491 |
| A member that missed a new batch was not topped up until the rescue had ended | such top-ups go beside it |

**Tests.** `standard_questions_are_answered_during_a_rescue` in `lab/tests/world.rs`, and `ledger/tests/rules/deferring.rs`.

**Cost.** A new kind of entry, under rules 5. A deferred scan does its first round after the rescue, and not beside it.
