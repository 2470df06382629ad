# Q8. A job stood still on an idle network, after one member's restarts

**Status:** fixed

**Found by.** The check of the promises, in `make check-liars-2`.

**How it showed.** `make check-liars-2` failed progress on 8aac65f, once. Two committees had the same four nodes. One was a `twin`, and was restarted honest. All four had summed a job's round 7, and
318 s later none had concluded it, though the processors were idle. The restarted member was going through earlier rounds again, and waited 144 s in each of the first two. No answer was wrong.

**Cause.** There were two, and neither was the twin.

1. Of the other three, one had been named for an earlier lie, and mended. A named member could not conduct at all, and is hardly waited for at a roll call. Whoever is left out of a result has the task done again
   by conducting it, and nobody else knows that it lacks one. So a named member that missed one total never came to the round's conclusion, nor could it catch up after a restart. The logs have no line for a missed total, so
   that this happened in round 7 is inferred. In the simulator it stops the job for good.
2. A conductor that chooses inputs which it lacks passes its turn, and pauses for 8 s. It asked for no tick, so if its fellows were done and silent it slept for the 64 s that stand for "nothing is due", and only then began the pause.
   A restarted member makes such a choice when its call overtakes its fellows' copies of the input that it has just had made. Twice 72 s is 144 s. The simulator of one task hid this, since it kept a worker's earlier deadlines too.

**Fix.** Members who want no result themselves, or are named too, answer a named member's call. It still has no turn, and nobody defers to it. It can do nothing that a liar who has not been named could not.
A conductor that passes its turn asks for a tick at the end of its pause. The simulator of one task keeps only the latest deadline, as a node does.

**Test.** `a_named_member_that_was_left_out_gets_a_result_of_its_own` in `attacks/conductors.rs`, and `and_it_chooses_again_as_soon_as_its_pause_is_over` in `attacks/holdings.rs`. Both fail without the fix.
In `world --scenario stragglers`, one member restarts amid each job and another then stays away. A job never ended in 11 of 24 seeds, all among the 15 with a mended member. Now none takes 20 s, and none of 130 other seeds takes 25.
`liars-2` then passed with its own seed. It had passed before too, so that says little.

**Cost.** A named liar can again have finished tasks done over, within the ration that every conductor has.

**Second reader.** Looked for anything that a named conductor gains over an unnamed liar, and ran 18 seeds with liars that go on conducting after they are named. Found that two named members that both lacked
a result did not answer each other. They now do, and `two_named_members_that_were_left_out_answer_each_other_when_both_are_needed` fails without that.
