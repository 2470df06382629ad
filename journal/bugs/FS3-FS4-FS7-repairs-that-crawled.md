# FS3, FS4, FS7. Rescues crawled, and top-ups waited behind them

**Status:** the causes that were found are fixed. That run's logs are gone, so which of them it met is not known, and it has not been run again.

**Found by** [the second run at full size](../full-size-second-run.md). [LM1 to LM4](LM1-LM4-slowness-taken-for-lying.md) were the first causes. These came from a simulated storm, and from reading its logs.

| | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| FS4 | Beside two members that pause, uploads and jobs, a rescue took 164 s where its bytes need 20 | The window of parts closed whenever they took long, and a member that missed one call had loads carried again | The window follows memory and lag, and pauses are waited out |
| FS4 | After a sender died, each part of a rescue began 5 s late | Calls ended early only once 2t+1 had agreed, and a rescue has fewer senders | Silent senders are not called while the rest are enough |
| FS4 | With more lanes, two parts stood still for 100 and 250 s | A sender that a plan left out kept its place in the line for memory until that lapsed. Such places used up the leader's 32, and its calls went unanswered. By reading, each lapse also marks the leader as a waster, which has a quarter of the memory, and a rescue among 22 leaves six senders out of every plan | A repair's senders keep no place |
| FS3, FS7 | In a rescue, a member that missed a new batch got it only when the bulk had come, and standard questions stopped for 255 s | Only a member that lacked nothing else had its top-up go ahead. Top-ups of different batches also waited for each other | Small repairs have their own track |
| FS5 | Questions waited 170 to 345 s, for the whole rescue | The few batches that they read beside the summary could be last in a route that was fixed for minutes | Those go first, or on that track |

[Mending a storm](../mending-a-storm.md) has the options, each gain and the costs.

**Tests.** In `lab/tests/world.rs`, `a_handoff_keeps_the_lines_busy_while_members_pause` took 41 s before, where it allows 30. `standard_questions_are_answered_during_a_rescue` has the last two rows, and `repairer/window.rs` the window.
The second and third rows have no test of their own. The stale places were seen in a trace, as senders that never answered.
