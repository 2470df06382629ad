# K36. Draws and handoffs can be stopped within the rules

**Status:** partly fixed

Groups whose caps add up to half a committee can raise the turnout and fall silent, and one group can keep every partition in handoffs. No fix has been tried for
either. The second is shown by `obstruction::open_bugs::a_group_cannot_call_for_one_handoff_after_another`, and the first has no test. One group alone can no longer do it (C14).
A handoff that was begun anew once no longer waits an epoch: see [L4](L4-K36-stuck-handoff.md).
