# M15. A process reported each liar only once

- **Status.** Fixed.
- **Found by.** A reading of the committees' protocols at 49f3c0c.
- **How it showed.** In the simulator of one committee, members who had caught a liar in one task reported nothing when it lied in the next. It was not run on processes.
- **Cause.** A worker passed a verdict on only if the node's bench had not yet named its culprit. The court drops evidence that [lapses](M12-old-keys-name-a-node.md) before the log has it, so as to bring newer, and never got any.
- **Wrong guess.** The reading had blamed a decree that drops the verdict. But a node starts afresh at a decree, and then takes up all the evidence on its disk.
- **Fix.** Each worker reports each culprit once. The court already ignores cases that are open or closed.
- **Test.** `a_liar_that_was_caught_in_an_earlier_task_is_reported_again` in `attacks/unnamed.rs`.
- **Cost.** One copy of a verdict in each task that catches a known liar.
